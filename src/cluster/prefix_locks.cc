#include "cluster/prefix_locks.h"

namespace leasehold::cluster {
namespace {

using enum wire::LockPrefix::Use;

constexpr size_t kMostPrefixLocks = 1024;
constexpr size_t kMostLocksOfAJob = 128;
constexpr size_t kMostWholePartsInAReport = 32;

}  // namespace

void PrefixLocks::keep_in(segment::Memory& memory) {
  const Lock lock(mutex_);
  std::vector<wire::LockRecord> found;
  if (!wire::decode(memo_.emplace(memory, segment::Memo::Topic::kPrefixLocks).text(), found))
    return;
  for (wire::LockRecord& each : found) {
    Held& held = all_.emplace_back(Held{std::move(each)});
    if (held.ended) end(held);
  }
}

std::list<PrefixLocks::Held>::iterator PrefixLocks::find(std::string_view prefix, uint64_t id) {
  return std::ranges::find_if(
      all_, [&](const Held& each) { return each.id == id && each.prefix == prefix; });
}

std::vector<wire::ReportLock> PrefixLocks::unfinished_before(uint32_t epoch) const {
  const Lock lock(mutex_);
  std::vector<wire::ReportLock> reports;
  for (const Held& each : all_) {
    if (each.unfinished && each.epoch < epoch) reports.push_back({.work = each});
    if (!each.was_whole()) continue;
    for (wire::ReportLock& report : reports) {
      std::vector<wire::LockRecord>& parts = report.made_whole;
      if (!each.prefix.starts_with(report.work.prefix)) continue;
      std::erase_if(parts, [&](const auto& part) { return part.prefix.starts_with(each.prefix); });
      if (parts.size() == kMostWholePartsInAReport) parts.erase(parts.begin());
      parts.push_back(each);
    }
  }
  return reports;
}

void PrefixLocks::take_on(const wire::ReportLock& report, Time now) {
  const Lock lock(mutex_);
  const wire::LockRecord& work = report.work;
  if (find(work.prefix, work.id) != all_.end() || !make_room(work.asker, now)) return;
  insert(work);
  for (const wire::LockRecord& part : report.made_whole) {
    if (const auto known = find(part.prefix, part.id); known != all_.end()) all_.erase(known);
    if (make_room(part.asker, now)) insert(part);
  }
  keep();
}

void PrefixLocks::insert(const wire::LockRecord& record) {
  const auto is_later = [&](const Held& each) { return each.epoch > record.epoch; };
  Held& held = *all_.insert(std::ranges::find_if(all_, is_later), Held{record});
  if (held.ended) end(held);
}

// A finished removal matters only as a part of something unfinished.
void PrefixLocks::keep() {
  std::vector<wire::LockRecord> kept;
  std::vector<std::string_view> torn;
  for (const Held& each : all_) {
    const auto is_around = [&](std::string_view wider) { return each.prefix.starts_with(wider); };
    if (each.use == kLoad || each.unfinished || std::ranges::any_of(torn, is_around))
      kept.push_back(each);
    if (each.unfinished) torn.push_back(each.prefix);
  }
  if (memo_) memo_->replace(wire::encode(kept));
}

PrefixLocks::Answer PrefixLocks::apply(const wire::LockPrefix& request, Time now, uint64_t asker,
                                       uint32_t members, uint32_t epoch) {
  const Lock lock(mutex_);
  const auto own = find(request.prefix, request.id);
  const bool is_new = own == all_.end();
  if (is_new && request.has_lapsed) return {.rival_lasts = wire::kLockNotRecalled};
  if (!is_new && own->ended) return {wire::Status::kLeaseInvalid};
  const auto is_rival = [&](const Held& each) {
    if (request.ends || each.ended || each.id == request.id) return false;
    if (request.use == kRemove) return each.use == kLoad && each.prefix.starts_with(request.prefix);
    return each.tears(request.prefix);
  };
  // A removal waits for nothing.
  for (const Held& each : all_) {
    if (request.use == kLoad && is_rival(each) && now < each.expiry)
      return {.rival_lasts = each.expiry - now};
  }
  if (is_new && !make_room(asker, now)) return {wire::Status::kBusy};
  bool is_news = is_new || request.ends;
  for (Held& each : all_) {
    if (!is_rival(each)) continue;
    end(each);
    is_news = true;
  }
  Held& held = is_new ? all_.emplace_back(Held{
                            {std::string(request.prefix), request.id, request.use, asker, epoch}})
                      : *own;
  held.expiry = now + wire::kPrefixLockTtl;
  held.era = request.era;
  if (request.unmarked && (!held.unfinished || request.reached != 0)) {
    const uint32_t told = std::max(request.reached != 0 ? request.reached : members, 1U);
    is_news |= !std::exchange(held.unfinished, true);
    is_news |= std::exchange(held.members, told) != told;
  }
  held.unfinished &= !(request.ends && request.is_whole);
  if (request.ends) end(held);
  if (request.ends && request.is_whole) note_whole(held, now);
  if (is_news) keep();
  return {};
}

// Those that a save or a late write may ask about are remembered longest.
bool PrefixLocks::make_room(uint64_t asker, Time now) {
  const auto count = static_cast<size_t>(std::ranges::count(all_, asker, &Held::asker));
  if (count < (asker == 0 ? kMostPrefixLocks : kMostLocksOfAJob)) return true;
  const auto over = std::ranges::min_element(all_, {}, [&](const Held& each) {
    return std::tuple(each.asker != asker, now < each.expiry, each.use == kLoad || each.unfinished);
  });
  if (now < over->expiry) return false;
  all_.erase(over);
  return true;
}

void PrefixLocks::end(Held& held) {
  held.ended = true;
  held.expiry = Time(0);
  if (held.use == kLoad || held.unfinished)
    may_have_ended_[wire::load_of(held.id) % may_have_ended_.size()] = true;
}

void PrefixLocks::note_whole(const Held& done, Time now) {
  for (Held& each : all_) {
    if (!each.prefix.starts_with(done.prefix) || (each.use == kLoad && now < each.expiry)) continue;
    each.unfinished = false;
    each.expiry = Time(0);
  }
}

void PrefixLocks::forget_askers(uint32_t edition, absl::FunctionRef<bool(uint64_t)> has_gone) {
  const Lock lock(mutex_);
  if (std::exchange(edition_, edition) == edition) return;
  all_.remove_if([&](const Held& each) { return each.asker != 0 && has_gone(each.asker); });
}

bool PrefixLocks::is_held(std::string_view prefix, uint64_t id) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(all_, [&](const Held& each) {
    return each.id == id && each.prefix == prefix && each.use == kLoad && !each.ended;
  });
}

bool PrefixLocks::fences(std::string_view key, uint64_t write) const {
  if (write == 0 || !may_have_ended_[wire::load_of(write) % may_have_ended_.size()]) return false;
  const Lock lock(mutex_);
  return std::ranges::any_of(all_, [&](const Held& each) {
    return wire::load_of(each.id) == wire::load_of(write) && each.ended &&
           key.starts_with(each.prefix);
  });
}

bool PrefixLocks::recalls_load_within(std::string_view prefix) const {
  const Lock lock(mutex_);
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

uint32_t PrefixLocks::unfinished_among(std::string_view prefix, wire::LockPrefix::Use use) const {
  const Lock lock(mutex_);
  uint32_t members = 0;
  for (const Held& each : all_) {
    if (each.was_whole() && prefix.starts_with(each.prefix)) members = 0;
    if (each.unfinished && each.use == use && each.tears(prefix)) members = each.members;
  }
  return members;
}

bool PrefixLocks::is_changing(std::string_view prefix, Time now) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(
      all_, [&](const Held& each) { return now < each.expiry && each.tears(prefix); });
}

bool PrefixLocks::Held::was_whole() const { return use == kLoad ? era != 0 : ended && !unfinished; }

// A job removes parts of its prefix in its ordinary work.
bool PrefixLocks::Held::tears(std::string_view saved) const {
  return use == kLoad ? overlap(prefix, saved) : saved.starts_with(prefix);
}

}  // namespace leasehold::cluster
