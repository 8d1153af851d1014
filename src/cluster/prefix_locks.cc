#include "cluster/prefix_locks.h"

namespace leasehold::cluster {
namespace {

using enum wire::LockPrefix::Use;

constexpr size_t kMostPrefixLocks = 1024;

}  // namespace

PrefixLocks::Answer PrefixLocks::apply(const wire::LockPrefix& request, Time now) {
  const Lock lock(mutex_);
  const auto own = std::ranges::find_if(all_, [&](const Held& each) {
    return each.id == request.id && each.prefix == request.prefix;
  });
  const bool is_new = own == all_.end();
  if (!is_new && own->use == kEnded) return {wire::Status::kLeaseInvalid};
  const auto is_rival = [&](const Held& each) {
    return request.use == kLoad && each.use == kLoad && each.id != request.id &&
           overlap(each.prefix, request.prefix);
  };
  for (const Held& each : all_) {
    if (is_rival(each) && now < each.expiry) return {.rival_lasts = each.expiry - now};
  }
  if (is_new && all_.size() == kMostPrefixLocks) {
    // Those of loads are remembered longest.
    const auto over = std::ranges::min_element(all_, {}, [&](const Held& each) {
      return std::pair(now < each.expiry, each.era != 0 || each.unmarked);
    });
    if (now < over->expiry) return {wire::Status::kBusy};
    all_.erase(over);
  }
  for (Held& each : all_) {
    if (is_rival(each)) each.use = kEnded;
    if (each.expiry <= now && each.prefix.starts_with(request.prefix) &&
        (request.use == kRemove || request.era != 0))
      each.unmarked = false;
  }
  Held& held = is_new ? all_.emplace_back() : *own;
  held = {std::string(request.prefix),
          request.id,
          request.use,
          request.use == kEnded ? Time(0) : now + wire::kPrefixLockTtl,
          request.era,
          request.era == 0 && (held.unmarked || request.unmarked)};
  return {};
}

uint64_t PrefixLocks::era_of_last_load(std::string_view prefix) const {
  const Lock lock(mutex_);
  uint64_t era = 0;
  for (const Held& each : all_) {
    if (each.era != 0 && overlap(each.prefix, prefix)) era = each.era;
  }
  return era;
}

bool PrefixLocks::has_unfinished_load(std::string_view prefix) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(
      all_, [&](const Held& each) { return each.unmarked && overlap(each.prefix, prefix); });
}

bool PrefixLocks::is_changing(std::string_view prefix, Time now) const {
  const Lock lock(mutex_);
  return std::ranges::any_of(all_, [&](const Held& each) {
    return now < each.expiry &&
           (each.use == kLoad ? overlap(each.prefix, prefix) : prefix.starts_with(each.prefix));
  });
}

}  // namespace leasehold::cluster
