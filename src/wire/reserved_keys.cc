#include "wire/reserved_keys.h"

#include "base/error.h"
#include "base/single_keys.h"
#include "base/units.h"
#include "wire/item_key.h"

namespace leasehold::wire {
namespace {

constexpr std::string_view kClustersTag{"\xff\0leasehold-", 12};
static_assert(kNoteTag.starts_with(kClustersTag) && kMarkTag.starts_with(kClustersTag) &&
              kUnkeyedMarkTag.starts_with(kClustersTag) && kMarkerTag.starts_with(kClustersTag));

// A placed key has one copy too, but its tag ends it.
bool has_a_queues_single_tag(std::string_view key) {
  const std::string_view group = group_of(key);
  return single_partition_of(key, group) && group.end() + 1 != key.end();
}

bool is_a_queues(std::string_view key) {
  return key.find(kItemInfix) != std::string_view::npos &&
         (ItemKey::parse(key) || PartKey::parse(key) || ReservationKey::parse(key) ||
          has_a_queues_single_tag(key));
}

}  // namespace

Result<> check_not_reserved(std::string_view key) {
  if (key.starts_with(kClustersTag))
    return fail(Errc::kInvalidArgument, "'{}' has the form of a node's own key", printable(key));
  if (!is_a_queues(key)) return {};
  return fail(Errc::kInvalidArgument,
              "'{}' would be taken for a queue's key. To name a value after an item, replace the "
              "'{}' in the item's key",
              printable(key), kItemInfix);
}

}  // namespace leasehold::wire
