#include "cluster/load_rooms.h"

#include "cluster/prefix_locks.h"

namespace leasehold::cluster {
namespace {

int64_t held_by(const store::Account& job) {
  return static_cast<int64_t>(job.used - job.sum(&store::Account::Part::evictable));
}

}  // namespace

int64_t LoadRooms::open(Resource resource, const store::Shard& shard, const JobTable& jobs) const {
  if (resource.first == Unit::kBytes) return static_cast<int64_t>(replica_.store().vacancy());
  if (resource.first == Unit::kSlots) return shard.vacancy().slots;
  if (resource.first == Unit::kRecordBytes) return shard.vacancy().record_bytes;
  const JobRecord* job = jobs.with_nonce(resource.second);
  return job == nullptr ? 0 : static_cast<int64_t>(jobs.account_of(*job).open());
}

// A job keeps no more from others by a promise than it could by putting.
int64_t LoadRooms::most_for(const store::Account& job, Unit unit, const store::Shard& shard) const {
  if (unit == Unit::kShare) return INT64_MAX;
  if (unit == Unit::kBytes) return static_cast<int64_t>(job.open());
  const store::TableRoom room = shard.vacancy(&job);
  const auto slots = static_cast<int64_t>(job.open() / replica_.store().prices().cost(0, 1));
  const segment::Geometry& table = shard.table().geometry();
  const auto record = static_cast<int64_t>(table.heap_bytes / table.slots);
  return std::max<int64_t>(unit == Unit::kSlots ? std::min(room.slots, slots)
                                                : std::min(room.record_bytes, slots * record),
                           0);
}

int64_t LoadRooms::needed(Resource resource, const store::Shard& shard,
                          const JobTable& jobs) const {
  absl::flat_hash_map<uint64_t, int64_t> by_asker;
  for (const auto& [load, made] : promises_) {
    if (const auto found = made.needed.find(resource); found != made.needed.end())
      by_asker[made.asker] += found->second;
  }
  int64_t sum = by_asker[0];
  for (const auto& [asker, amount] : by_asker) {
    if (const JobRecord* job = jobs.with_nonce(asker))
      sum += std::min(amount, most_for(jobs.account_of(*job), resource.first, shard));
  }
  return sum;
}

int64_t LoadRooms::spare(Resource resource, int64_t open, int64_t needed) {
  return std::max(std::min(spare_[resource], open), open - ticketed_[resource] - needed);
}

// An account has costs, and a tiny object costs more than the bytes that it would free.
void LoadRooms::open_debts(const JobTable& jobs) {
  const uint64_t least_cost = replica_.store().prices().cost(0, 1);
  debts_.clear();
  for (const JobRecord& job : jobs.records) {
    const auto touches = [&](const auto& each) { return overlap(each.second.prefix, job.prefix); };
    const store::Account& account = jobs.account_of(job);
    if (std::ranges::any_of(promises_, touches) || replica_.store().is_counting(account)) continue;
    const auto unsure =
        static_cast<int64_t>(account.sum(&store::Account::Part::objects) * least_cost);
    debts_[job.nonce][{Unit::kBytes, 0}] = std::max<int64_t>(held_by(account) - unsure, 0);
  }
}

// It comes before each spare(), which could else count the same room as open, and later as freed.
void LoadRooms::refund(const JobTable& jobs, const store::Shard& shard) {
  const segment::Geometry& table = shard.table().geometry();
  for (const JobRecord& job : jobs.records) {
    const store::Account& account = jobs.account_of(job);
    const auto debts = debts_.find(job.nonce);
    if (debts == debts_.end() || account.unsaved > 0) continue;
    const store::Account::Part& part = account.parts[shard.number()];
    const uint64_t priced = (part.kept + part.leased) / replica_.store().prices().cost(0, 1);
    const uint64_t record_bytes =
        std::max(priced, part.objects.load()) * (table.heap_bytes / table.slots);
    const std::array<std::pair<Resource, int64_t>, 3> held_at_most{
        {{{Unit::kBytes, 0}, held_by(account)},
         {{Unit::kSlots, shard.number()}, static_cast<int64_t>(part.objects)},
         {{Unit::kRecordBytes, shard.number()}, static_cast<int64_t>(record_bytes)}}};
    for (const auto& [resource, held] : held_at_most) {
      int64_t& debt = debts->second[resource];
      const int64_t freed = std::max<int64_t>(debt - held - ticketed_[resource], 0);
      debt -= freed;
      spare_[resource] += freed;
    }
  }
}

bool LoadRooms::promise(const wire::PromiseRoom& request, uint64_t asker) {
  constexpr int64_t kMost = int64_t{1} << 48;  // So that no sum overflows.
  const std::shared_ptr<const JobTable> jobs = jobs_.current();
  store::Guard guard(replica_.store());
  bool fits = true;
  const auto set = [&](Resource resource, uint32_t in_shard, int64_t wanted, int64_t freed) {
    if (!fits) return;
    const store::Shard& shard = guard.lock(in_shard);
    const Lock lock(mutex_);
    any_ = true;
    Promise& made = promises_[wire::load_of(request.id)];
    if (made.needed.empty()) {
      made.prefix = request.prefix;
      open_debts(*jobs);
    }
    made.asker = asker;
    made.expiry = replica_.clock().now() + wire::kPrefixLockTtl;
    refund(*jobs, shard);
    wanted = std::clamp<int64_t>(wanted, 0, kMost);
    const int64_t had = made.needed[resource] + std::clamp<int64_t>(freed, 0, kMost);
    const int64_t left =
        spare(resource, open(resource, shard, *jobs), needed(resource, shard, *jobs)) -
        std::max<int64_t>(wanted - had, 0);
    fits = request.has_begun || wanted <= had || left >= 0;
    if (!fits) return;
    spare_[resource] = std::max<int64_t>(left, 0);
    made.needed[resource] = wanted;
  };
  const wire::Space& wanted = request.needed;
  wire::Space freed = wanted;
  freed.merge(wanted, std::minus());
  freed.merge(request.freed, std::plus());
  set({Unit::kBytes, 0}, 0, wanted.bytes, freed.bytes);
  for (uint32_t i = 0; i < std::min<size_t>(wanted.shards.size(), store::kShards); ++i) {
    set({Unit::kSlots, i}, i, wanted.shards[i].slots, freed.shards[i].slots);
    set({Unit::kRecordBytes, i}, i, wanted.shards[i].record_bytes, freed.shards[i].record_bytes);
  }
  for (size_t i = 0; i < wanted.jobs.size(); ++i) {
    const JobRecord* job = job_of(jobs->records, wanted.jobs[i].prefix);
    if (job != nullptr && (asker == 0 || asker == job->nonce))
      set({Unit::kShare, job->nonce}, 0, wanted.jobs[i].bytes, freed.jobs[i].bytes);
  }
  if (!fits) end(request.id);
  return fits;
}

void LoadRooms::end(uint64_t load) {
  const Lock lock(mutex_);
  promises_.erase(wire::load_of(load));
  any_ = !promises_.empty();
}

void LoadRooms::expire() {
  if (!any_) return;
  const Lock lock(mutex_);
  const Time now = replica_.clock().now();
  absl::erase_if(promises_, [now](const auto& each) { return now >= each.second.expiry; });
  any_ = !promises_.empty();
}

bool LoadRooms::covers(uint64_t write) {
  if (!any_) return false;
  const Lock lock(mutex_);
  return promises_.contains(wire::load_of(write));
}

auto LoadRooms::cost_of(const Locked& at, const Put& put, const JobTable& jobs) const -> Amounts {
  Amounts cost;
  cost[{Unit::kBytes, 0}] = static_cast<int64_t>(store::footprint(put.size));
  if (!at.shard.readable(at.find(put.key))) {
    const store::Description entry{
        .key = put.key.text, .flags = store::kHasTerms, .terms = {.reads = put.reads}};
    cost[{Unit::kSlots, at.shard.number()}] = 1;
    cost[{Unit::kRecordBytes, at.shard.number()}] =
        static_cast<int64_t>(store::record_size(entry, put.size, 1));
  }
  if (const JobRecord* job = job_of(jobs.records, put.key.text)) {
    const store::Prices& prices = replica_.store().prices();
    cost[{Unit::kShare, job->nonce}] =
        static_cast<int64_t>(prices.cost(put.size, prices.slots(put.key.text, put.reads)));
  }
  return cost;
}

bool LoadRooms::admit(const Locked& at, const Put& put, Ticket* ticket) {
  const std::shared_ptr<const JobTable> jobs = jobs_.current();
  const Amounts cost = cost_of(at, put, *jobs);
  {
    const Lock lock(mutex_);
    if (promises_.contains(wire::load_of(put.id))) return true;
    refund(*jobs, at.shard);
    Amounts left;
    for (const auto& [resource, amount] : cost) {
      const bool is_reserved =
          put.has_bytes && (resource.first == Unit::kBytes || resource.first == Unit::kShare);
      const int64_t there = open(resource, at.shard, *jobs) + (is_reserved ? amount : 0);
      const int64_t promised = needed(resource, at.shard, *jobs);
      left[resource] = spare(resource, there, promised) - amount;
      if (left[resource] < 0 && promised > 0 && amount > 0) return false;
    }
    if (ticket == nullptr) return true;
    const JobRecord* job = job_of(jobs->records, put.key.text);
    const auto debts = debts_.find(job == nullptr ? 0 : job->nonce);
    for (const auto& [resource, amount] : cost) {
      spare_[resource] = left[resource];
      ticketed_[resource] += amount;
      if (debts != debts_.end()) debts->second[resource] += amount;
    }
  }
  *ticket = Ticket(this, [cost](LoadRooms* self) {
    const Lock lock(self->mutex_);
    for (const auto& [resource, amount] : cost) self->ticketed_[resource] -= amount;
  });
  return true;
}

}  // namespace leasehold::cluster
