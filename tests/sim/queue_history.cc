#include "queue_history.h"

namespace leasehold::sim {
namespace {

// A loss of its own key's partition may take a receipt with it, as well as the item.
bool met_a_loss(const ItemHistory& item, const History& keys) {
  return std::any_of(item.keys.begin(), item.keys.end(),
                     [&](const std::string& key) { return !keys.keys.at(key).losses.empty(); });
}

// Leases go with a process that is taken for dead. It may have had this one from an earlier head.
bool met_a_failover(const Handout& earlier, const Handout& later, const Memberships& up) {
  if (earlier.head == later.head && earlier.epoch == later.epoch) return false;
  if (up.empty()) return earlier.head != later.head;
  std::set<uint64_t> seen{earlier.head};
  auto each = up.upper_bound(earlier.asked);
  if (each != up.begin()) --each;
  for (; each != up.end() && each->first <= later.got; ++each) {
    if (!std::ranges::includes(each->second, seen)) return true;
    seen = each->second;
  }
  return false;
}

const char* broken_by(const Handout& earlier, const Handout& later, const History& keys,
                      const Memberships& up) {
  if (earlier.key != later.key) return "was delivered under two keys";
  if (earlier.unread || earlier.got > later.asked) return nullptr;
  if (!later.redelivered) return "was delivered again, and did not say so";
  // A forward step of a node's clock ends its leases early.
  if (later.got + keys.clock_jumps < earlier.held_until && !met_a_failover(earlier, later, up))
    return "had two takers at once";
  return nullptr;
}

const char* broken_by(const ItemHistory& item, const History& keys, const Memberships& up) {
  if (item.put == Call::Answer::kRefused && !item.handouts.empty())
    return "was refused, and yet delivered";
  if (met_a_loss(item, keys)) return nullptr;
  if (item.dones.size() > 1) return "was done twice";
  if (item.put == Call::Answer::kYes && item.dones.empty() && !item.done_in_doubt && !item.stale &&
      !item.still_stored)
    return "was acknowledged, and lost";
  for (size_t i = 0; i < item.handouts.size(); ++i) {
    if (!item.dones.empty() && item.handouts[i].asked > item.dones[0])
      return "was delivered after it was done";
    for (size_t earlier = 0; earlier < i; ++earlier) {
      if (const char* what = broken_by(item.handouts[earlier], item.handouts[i], keys, up))
        return what;
    }
  }
  return nullptr;
}

}  // namespace

void check(const QueueHistory& items, const History& keys, const Memberships& up, World& world) {
  for (const auto& [value, item] : items) {
    if (const char* what = broken_by(item, keys, up))
      world.violate("queue: item {} {}", value, what);
  }
}

}  // namespace leasehold::sim
