#include "cluster/prefix_locks.h"

#include "wire/marker.h"

namespace leasehold::cluster {
namespace {

using enum wire::LockAnswer::Standing;
using enum wire::LockPrefix::Use;

constexpr size_t kMostPrefixLocks = 1024;
constexpr size_t kMostLocksOfAJob = 128;
constexpr Duration kPatienceWithALoader = 30s;

// The put of a marker has an ordinary id, but its key names its lock. This is 0 for any other
// write.
uint64_t lock_marked_by(std::string_view key, uint64_t write) {
  if (!is_marker_key(key) || (write & wire::kLoadsBit) != 0) return 0;
  const std::optional<wire::Marker> marker = wire::Marker::in(key);
  return marker && marker->kind != wire::Marker::Kind::kWhole ? marker->work : 0;
}

}  // namespace

void PrefixLocks::keep_in(segment::Memory& memory, Time now) {
  const Lock lock(mutex_);
  std::vector<wire::LockRecord> found;
  if (!wire::decode(memo_.emplace(memory, segment::Memo::Topic::kPrefixLocks).text(), found))
    return;
  for (wire::LockRecord& each : found) {
    Held& held = all_.emplace_back(Held{std::move(each)});
    if (held.use == kLoad && !held.ended) held.given_up_at = now + wire::kPrefixLockTtl;
  }
}

std::list<PrefixLocks::Held>::iterator PrefixLocks::find(std::string_view prefix, uint64_t id) {
  return std::ranges::find_if(
      all_, [&](const Held& each) { return each.id == id && each.prefix == prefix; });
}

// A finished removal matters only as a part of something unfinished that has no marker.
void PrefixLocks::keep() {
  std::vector<wire::LockRecord> kept;
  std::vector<std::string_view> torn;
  for (const Held& each : all_) {
    const auto is_around = [&](std::string_view wider) { return each.prefix.starts_with(wider); };
    if (each.use == kLoad || each.unfinished || std::ranges::any_of(torn, is_around))
      kept.push_back(each);
    if (each.stands_for_a_marker()) torn.push_back(each.prefix);
  }
  if (memo_) memo_->replace(wire::encode(kept));
}

PrefixLocks::Answer PrefixLocks::apply(const wire::LockPrefix& request, Time now, uint64_t asker) {
  const Lock lock(mutex_);
  const auto own = find(request.prefix, request.id);
  const bool is_new = own == all_.end();
  const auto is_rival = [&](const Held& each) {
    if (request.ends || each.ended || each.id == request.id) return false;
    if (request.use == kRemove) return each.use == kLoad && each.prefix.starts_with(request.prefix);
    return each.tears(request.prefix);
  };
  Duration rival_lasts{0};
  for (const Held& each : all_) {
    // A removal waits for nothing.
    if (request.use == kLoad && is_rival(each))
      rival_lasts = std::max(rival_lasts, each.expiry - now);
  }
  if (is_new && request.has_lapsed) return {{kNotRecalled, rival_lasts}};
  if (is_new && request.renews && !request.ends) {
    const uint64_t last = last_work_over(request.prefix);
    if (last != request.outlasts) return {{.standing = kMayBeLate, .last_work = last}};
  }
  if (!is_new && own->ended) return {{}, wire::Status::kLeaseInvalid};
  if (rival_lasts > 0s) return {{kBlocked, rival_lasts}};
  if (is_new && !make_room(asker, now)) {
    const bool waits_its_turn = request.use == kRemove && !request.ends;
    return waits_its_turn ? Answer{{kBlocked, wire::kPrefixLockTtl}}
                          : Answer{{}, wire::Status::kBusy};
  }
  bool is_news = is_new || request.ends;
  // A load does not wait for the removal of a part of its prefix, but must not meet its writes.
  const auto is_overruled = [&](const Held& each) {
    return is_new && !request.ends && request.use == kLoad && !each.ended && each.use == kRemove &&
           each.prefix.starts_with(request.prefix);
  };
  for (Held& each : all_) {
    if (!is_rival(each) && !is_overruled(each)) continue;
    each.end();
    is_news = true;
  }
  Held& held =
      is_new
          ? all_.emplace_back(Held{{std::string(request.prefix), request.id, request.use, asker}})
          : *own;
  held.expiry = now + wire::kPrefixLockTtl;
  held.given_up_at = request.use == kLoad ? now + kPatienceWithALoader : held.expiry;
  held.era = request.era;
  held.unfinished = request.use == kRemove && !(request.ends && request.is_whole);
  if (request.ends) held.end();
  if (request.ends && request.is_whole) note_whole(held, now);
  if (is_news) keep();
  return {{request.use == kRemove && recalls_load_within(request.prefix) ? kFollowsALoad : kHeld}};
}

uint64_t PrefixLocks::last_work_over(std::string_view prefix) const {
  uint64_t last = wire::kNoEarlierWork;
  for (const Held& each : all_) {
    if (each.tears(prefix)) last = each.id;
  }
  return last;
}

// Those that a save or a late write may ask about are remembered longest.
bool PrefixLocks::make_room(uint64_t asker, Time now) {
  const auto count = static_cast<size_t>(std::ranges::count(all_, asker, &Held::asker));
  if (count < (asker == 0 ? kMostPrefixLocks : kMostLocksOfAJob)) return true;
  const auto over = std::ranges::min_element(all_, {}, [&](const Held& each) {
    return std::tuple(each.asker != asker, now < each.expiry, each.era != 0,
                      each.use == kLoad || each.unfinished);
  });
  if (now < over->expiry) return false;
  all_.erase(over);
  return true;
}

void PrefixLocks::note_whole(const Held& done, Time now) {
  for (Held& each : all_) {
    if (!each.prefix.starts_with(done.prefix) || (each.use == kLoad && now < each.expiry)) continue;
    if (each.stands_for_a_marker()) each.unfinished = false;
    each.expiry = each.given_up_at = Time(0);
  }
}

void PrefixLocks::forget_askers(uint32_t edition, absl::FunctionRef<bool(uint64_t)> has_gone) {
  const Lock lock(mutex_);
  if (std::exchange(edition_, edition) == edition) return;
  all_.remove_if([&](const Held& each) { return each.asker != 0 && has_gone(each.asker); });
}

void PrefixLocks::note_last_absence(uint32_t epoch, Time now) {
  const Lock lock(mutex_);
  if (std::exchange(last_absence_, epoch) == epoch) return;
  for (Held& each : all_) each.given_up_at = std::min(each.given_up_at, now + wire::kPrefixLockTtl);
}

bool PrefixLocks::is_held(std::string_view prefix, uint64_t id) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(all_, [&](const Held& each) {
    return each.id == id && each.prefix == prefix && each.use == kLoad && !each.ended;
  });
}

bool PrefixLocks::fences(std::string_view key, uint64_t write) const {
  if (const uint64_t marked = lock_marked_by(key, write)) write = marked;
  if ((write & wire::kLoadsBit) == 0) return false;
  const Lock lock(mutex_);
  const auto own = std::find_if(all_.rbegin(), all_.rend(), [&](const Held& each) {
    return wire::load_of(each.id) == wire::load_of(write) &&
           (key.starts_with(each.prefix) || is_marker_key(key));
  });
  return own != all_.rend() && own->ended;
}

bool PrefixLocks::doubts(std::string_view key, uint64_t write) const {
  if (const uint64_t marked = lock_marked_by(key, write)) {
    const Lock lock(mutex_);
    return std::ranges::any_of(
        all_, [&](const Held& each) { return each.id == marked && each.expiry == Time(0); });
  }
  if ((write & wire::kLoadsBit) == 0) return false;
  const Lock lock(mutex_);
  return std::ranges::none_of(
      all_, [&](const Held& each) { return wire::load_of(each.id) == wire::load_of(write); });
}

bool PrefixLocks::recalls_load_within(std::string_view prefix) const {
  return std::ranges::any_of(
      all_, [&](const Held& each) { return each.use == kLoad && each.prefix.starts_with(prefix); });
}

uint64_t PrefixLocks::era_of_last_load(std::string_view prefix) const {
  const Lock lock(mutex_);
  uint64_t era = 0;
  for (const Held& each : all_) {
    if (each.era != 0 && prefix.starts_with(each.prefix)) era = each.era;
  }
  return era;
}

std::vector<std::string> PrefixLocks::inherited_markers(std::string_view prefix) const {
  using Kind = wire::Marker::Kind;
  const Lock lock(mutex_);
  std::vector<std::string> keys;
  for (const Held& each : all_) {
    if (each.was_whole() && prefix.starts_with(each.prefix)) keys.clear();
    if (!each.stands_for_a_marker() || !each.tears(prefix)) continue;
    const Kind kind = each.use == kLoad ? Kind::kLoad : Kind::kRemoval;
    keys.push_back(wire::Marker::of(kind, each.prefix, each.id).key());
  }
  return keys;
}

bool PrefixLocks::is_changing(std::string_view prefix, Time now) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(
      all_, [&](const Held& each) { return now < each.expiry && each.tears(prefix); });
}

bool PrefixLocks::may_be_changing(std::string_view prefix, Time now) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(
      all_, [&](const Held& each) { return now < each.given_up_at && each.tears(prefix); });
}

bool PrefixLocks::is_being_removed(std::string_view prefix, Time now) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(all_, [&](const Held& each) {
    return each.use == kRemove && now < each.expiry && each.tears(prefix);
  });
}

void PrefixLocks::Held::end() {
  ended = true;
  expiry = given_up_at = Time(0);
}

bool PrefixLocks::Held::was_whole() const { return use == kLoad ? era != 0 : ended && !unfinished; }

// A job removes parts of its prefix in its ordinary work.
bool PrefixLocks::Held::tears(std::string_view saved) const {
  return use == kLoad ? overlap(prefix, saved) : saved.starts_with(prefix);
}

}  // namespace leasehold::cluster
