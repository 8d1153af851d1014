// How a store and its shards hold each job to its share.
#include "store/store.h"

namespace leasehold::store {
namespace {

// Of the memory, for the jobs whose objects go last. Mirrors and other keys need the rest.
constexpr double kShelteredShare = 0.9;
constexpr uint32_t kSlotsInAStep = 2048;
// Finding a job's oldest object reads every shard's part, so small victims go a few at a time.
// They may be younger than the oldest by one part in kJobLeeway, and take one in kAheadShare.
constexpr QueueTime kJobLeeway = 64;
constexpr uint64_t kAheadShare = 1024;
constexpr int kMostRaces = 64;

bool can_evict(const Account& account, uint64_t bytes) {
  for (const Account::Part& part : account.parts) {
    bytes -= std::min(bytes, part.evictable.load(std::memory_order_relaxed));
    if (bytes == 0) return true;
  }
  return false;
}

bool could_hold(const Account& account, uint64_t bytes) {
  const uint64_t share = account.share;
  const uint64_t wanted = bytes + account.promised;
  return wanted <= share || (account.unsaved == 0 && can_evict(account, wanted - share));
}

}  // namespace

void Store::set_owners(Owners& owners, double load, bool (*is_left_behind)(Object)) {
  const double room = static_cast<double>(capacity()) * kShelteredShare * load;
  if (!accounts_.assign(owners, static_cast<uint64_t>(room))) return;
  const auto shared = owners.empty() ? nullptr : std::make_shared<const Owners>(owners);
  for (uint32_t number = 0; number < kShards; ++number) {
    Guard guard(*this);
    Shard& shard = guard.lock(number);
    shard.owners_ = shared;
    shard.is_left_behind_ = is_left_behind;
    shard.sorting_.wanted = accounts_.edition();
    shard.sort_by_owner();
  }
}

bool Store::is_counting(const Account& account) const {
  return std::ranges::any_of(
      shards_, [&](const auto& shard) { return shard->sorting_.done < account.since; });
}

void Shard::sort_by_owner() {
  if (sorting_.done == sorting_.wanted) return;
  uint32_t& id = sorting_.slots_left;
  if (id == 0) {
    id = table_.slots_used();
    sorting_.begun = sorting_.wanted;
  }
  for (const uint32_t end = id - std::min(id, kSlotsInAStep); id > end;) {
    const Object object = table_.at(--id);
    if (object.is_vacant()) continue;
    mender_.check(object);
    if (object.holds_bytes()) find_owner_of_older(object);
  }
  if (id == 0) sorting_.done = sorting_.begun;
}

// An object whose owner has yet to be found must not go as one that has none.
Object Shard::front_of_no_job(Place queue) {
  for (;;) {
    const Object front = places_.front(queue);
    if (!front || sorting_.done == sorting_.wanted) return front;
    mender_.check(front);
    find_owner_of_older(front);
    if (!places_.is_owned(front)) return front;
  }
}

Account* Shard::account_for(Object object) const {
  return owners_ && !object.has(kMirror) ? account_of(*owners_, object.key()) : nullptr;
}

void Shard::find_owner_of_older(Object object) {
  Account* owner = account_for(object);
  const bool is_inherited = owner != nullptr && owner->since > sorting_.done &&
                            is_left_behind_ != nullptr && is_left_behind_(object);
  places_.set_owner(object, is_inherited ? nullptr : owner);
}

// The job must not evict, for what only a save still needs, other values that it needs.
void Shard::relieve_owner_of(Object unsaved) {
  Account& commons = *options_.commons;
  if (commons.used + places_.cost_of(unsaved) <= commons.share) {
    places_.set_owner(unsaved, &commons);
  } else {
    places_.note_unsaved(unsaved);
  }
}

bool Shard::crowds_other_jobs(std::string_view key, uint32_t reads) const {
  const Account* owner = owners_ ? account_of(*owners_, key) : nullptr;
  return owner != nullptr &&
         places_.slots_left_to(*owner, *owners_) < places_.prices().slots(key, reads);
}

Charge Store::charge(Account& account, uint64_t cost, uint64_t spare, uint64_t most_victims) {
  uint64_t used = account.used;
  for (int races = 0;;) {
    if (could_hold(account, used + cost + spare)) {
      if (account.used.compare_exchange_weak(used, used + cost)) break;
      continue;
    }
    const uint64_t before = std::exchange(used, account.used.load());
    if (used >= before || ++races == kMostRaces) return {};
  }
  Charge charge(account, cost);
  // Readers may have leased its victims meanwhile.
  if (!trim(account, cost, most_victims)) return {};
  return charge;
}

Charge Store::promise(Account& account, uint64_t cost, uint64_t spare) {
  for (int races = 0; races < kMostRaces; ++races) {
    const uint64_t used = account.used;
    if (could_hold(account, used + cost + spare)) return Charge::promise(account, cost);
    if (account.used >= used) break;
  }
  return {};
}

Charge Store::redeem(Account& account, Charge promise, uint64_t most_victims) {
  account.used += promise.bytes();
  Charge charge(account, promise.bytes());
  promise = {};
  if (!can_evict(account, account.excess()) || !trim(account, charge.bytes(), most_victims))
    return {};
  return charge;
}

bool Store::trim(Account& account, uint64_t most_bytes, uint64_t most_victims) {
  for (;;) {
    const uint64_t wanted = std::min(account.excess(), most_bytes);
    if (wanted > 0 && most_victims == 0) accounts_.review();  // A full node takes the rest first.
    if (wanted == 0 || most_victims == 0) return true;
    const Victims victims = evict_from(
        account, kNoFront, {most_victims, std::max(wanted, account.share / kAheadShare)});
    if (!victims) return account.excess() == 0;
    most_bytes -= std::min(most_bytes, victims.cost);
    most_victims -= victims.count;
  }
}

Victims Store::evict_from(Account& account, QueueTime before, const Demand& demand) {
  const auto oldest_of = [](const Account::Part& part) {
    return part.oldest.load(std::memory_order_relaxed);
  };
  for (int races = 0; races < kMostRaces; ++races) {
    const auto* part = std::ranges::min_element(account.parts, {}, oldest_of);
    const QueueTime oldest = oldest_of(*part);
    if (oldest == kNoFront && can_evict(account, 1)) continue;
    if (oldest >= before) break;
    const QueueTime age = std::max<QueueTime>(full_queue_time(clock_.now()) - oldest, 0);
    const EvictionLimits limits{
        oldest + age / kJobLeeway,
        static_cast<uint32_t>(std::min<uint64_t>(demand.victims, EvictionLimits::kMostVictims)),
        demand.bytes, demand.largest};
    const Victims victims = Guard(*this).lock(part - account.parts.data()).evict(account, limits);
    if (victims || victims.met_larger) return victims;
  }
  return {};
}

}  // namespace leasehold::store
