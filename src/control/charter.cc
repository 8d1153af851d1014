#include "control/charter.h"

namespace leasehold::control {

Transaction grant_charter(const Keys& keys, uint64_t etcd) {
  return {.guards = {{keys.head()}}, .writes = {{keys.charter(), wire::encode(etcd)}}};
}

bool is_charter_for(const Entry& entry, uint64_t etcd) { return entry.value == wire::encode(etcd); }

std::vector<std::string> members_among(const std::vector<Entry>& nodes) {
  std::vector<std::string> addresses;
  for (const Presence& node : decode_all<Presence>(nodes)) {
    if (node.cluster != 0 && !node.stopped) addresses.push_back(node.member.address);
  }
  return addresses;
}

}  // namespace leasehold::control
