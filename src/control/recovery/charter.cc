#include "control/recovery/charter.h"

#include "base/error.h"

namespace leasehold::control {
namespace {

// It stays the same while it is registered, since it may hold the editor's seat.
uint64_t choose_founder(const std::vector<Presence>& nodes, uint64_t current) {
  uint64_t founder = 0;
  for (const Presence& node : nodes) {
    if (node.stopped) continue;
    if (node.member.incarnation == current) return current;
    const auto suits = [&](const Presence& other) {
      return !other.stopped && other.copies == node.copies;
    };
    if (founder == 0 && std::ranges::count_if(nodes, suits) >= node.copies)
      founder = node.member.incarnation;
  }
  return founder;
}

}  // namespace

Charter charter_in(const Entry& entry, uint64_t etcd) {
  Charter charter;
  return wire::decode(entry.value, charter) && charter.etcd == etcd ? charter : Charter{};
}

// A founder whose first map did not arrive needs another charter, so one is written each second.
Result<std::optional<Transaction>> Grantor::renew(const Charter& stored,
                                                  const std::vector<Entry>& nodes, uint64_t etcd,
                                                  Time now) {
  if (last_read_ && now - *last_read_ > longest_break_) {
    return fail(Errc::kInvalidArgument,
                "etcd was out of reach just as the cluster was being founded, and has no map now. "
                "If the cluster has never served, run `leasehold init` again");
  }
  const Charter charter{etcd, id_, choose_founder(decode_all<Presence>(nodes), stored.founder)};
  if (last_read_ || charter.founder != 0) last_read_ = now;
  if (stored.grantor == id_ && stored.founder == charter.founder &&
      (charter.founder == 0 || now < next_renewal_))
    return std::optional<Transaction>();
  next_renewal_ = now + 2 * kSettleTime;
  return std::optional(Transaction{.guards = {{keys_.head()}},
                                   .writes = {{keys_.charter(), wire::encode(charter)}}});
}

std::vector<std::string> members_among(const std::vector<Entry>& nodes) {
  std::vector<std::string> addresses;
  for (const Presence& node : decode_all<Presence>(nodes)) {
    if (node.cluster != 0 && !node.stopped) addresses.push_back(node.member.address);
  }
  return addresses;
}

}  // namespace leasehold::control
