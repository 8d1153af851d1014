#include "save/overwrite_room.h"

#include "base/error.h"
#include "save/budget.h"

namespace leasehold::save {
namespace {

Error prefix_was_taken() {
  return {Errc::kUnavailable, "the prefix of the values is being loaded or removed"};
}

}  // namespace

Result<size_t> OverwriteRoom::claim(std::span<const Step> steps) {
  Result<Census> census = Census::take(core_, name_);
  LH_TRY(census);
  std::vector<wire::Space> left;
  for (const NodeRoom& node : census->rooms) left.push_back(node.sure);
  std::vector<wire::Space> least = left;
  std::vector<wire::Space> without_frees = left;
  const auto for_each_copy = [&](const Entries& entries, auto use) {
    for (const Entry& entry : entries) {
      const PartitionId id = census->routes->map.partition_of(hash_key(entry.key));
      for (const Copy& copy : census->routes->partition(id).chain) use(entry, id, copy.member);
    }
  };
  Entries added;
  for (const Step& step : steps) {
    bool fits = true;
    for_each_copy(step.added, [&](const Entry& entry, PartitionId id, uint16_t member) {
      fits &= add_to_room(left[member], census->rooms[member], entry, id, -1);
      add_to_room(without_frees[member], census->rooms[member], entry, id, -1);
      least[member].merge(left[member], std::ranges::min);
    });
    if (!fits) return static_cast<size_t>(&step - steps.data());
    for_each_copy(step.freed, [&](const Entry& entry, PartitionId id, uint16_t member) {
      add_to_room(left[member], census->rooms[member], entry, id, 1);
    });
    added.insert(added.end(), step.added.begin(), step.added.end());
  }
  // Only what is freed before the steps' peak makes up for what they add.
  for (size_t member = 0; member < least.size(); ++member) {
    NodeRoom& node = census->rooms[member];
    node.removable = least[member];
    node.removable.merge(without_frees[member], std::minus());
    node.sure.merge(node.removable, std::plus());
  }
  LH_TRY(take_lock());
  const Result<> obtained = room_.obtain(*std::move(census), {added});
  if (obtained.ok()) return steps.size();
  return obtained.error().code == Errc::kLeaseInvalid ? prefix_was_taken() : obtained.error();
}

Result<> OverwriteRoom::take_lock() {
  if (renewals_) return {};
  const Result<bool> taken = lock_.take();
  LH_TRY(taken);
  if (!*taken) return prefix_was_taken();
  renewals_.emplace(core_, [this] { room_.renew_with(lock_); });
  return {};
}

std::vector<Maybe<Version>> OverwriteRoom::put_many(std::span<const PutItem> items) {
  std::vector<Maybe<Version>> results = lock_.put(items);
  for (Maybe<Version>& result : results) {
    if (!result.ok() && result.error().code == Errc::kLeaseInvalid) result = prefix_was_taken();
  }
  return results;
}

}  // namespace leasehold::save
