// The holders of a layer were in sync, so they differ only in the writes that were in flight. But a
// node that has come back on a snapshot of its segment lacks more, and may not know it. The one
// that has taken the highest version has all that was acknowledged, so only it speaks for the
// layer.
#include "base/probe.h"
#include "control/draft.h"

namespace leasehold::control {
namespace {

std::optional<Version> last_version(const Draft& draft, const Copy& holder, PartitionId id) {
  const Member& member = draft.map.members[holder.member];
  const Presence* node = draft.presence(member);
  if (!member.up || node == nullptr) return std::nullopt;
  const auto found =
      std::ranges::lower_bound(node->last_versions, id, {}, &PartitionVersion::partition);
  if (found == node->last_versions.end() || found->partition != id) return std::nullopt;
  return found->version;
}

}  // namespace

void set_aside_outdated_holders(Draft& draft) {
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    for (Layer& layer : partition.dormant) {
      Version highest = 0;
      for (const Copy& holder : layer)
        highest = std::max(highest, last_version(draft, holder, id).value_or(0));
      for (const Copy& holder : Layer(layer)) {
        if (last_version(draft, holder, id).value_or(highest) == highest) continue;
        LH_PROBE("control.outdated_holder_set_aside");
        std::erase(layer, holder);
        set_aside(partition, holder);
        draft.new_term(id);
      }
    }
  }
}

}  // namespace leasehold::control
