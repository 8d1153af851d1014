#include "queue_history.h"

#include "wire/item_key.h"

namespace leasehold::sim {
namespace {

// A loss of its own key's partition may take a receipt with it, as well as the item.
bool met_a_loss(const ItemHistory& item, const History& keys) {
  return std::any_of(item.keys.begin(), item.keys.end(),
                     [&](const std::string& key) { return !keys.keys.at(key).losses.empty(); });
}

bool has_a_silent_standby(const ItemHistory& item) {
  const auto is_standby = [](const Handout& each) {
    return wire::ItemKey::parse(each.key)->standby;
  };
  return std::ranges::any_of(item.handouts, [&](const Handout& later) {
    return is_standby(later) && !later.redelivered &&
           std::ranges::any_of(item.handouts, [&](const Handout& earlier) {
             return !is_standby(earlier) && !earlier.unread && earlier.got < later.asked;
           });
  });
}

const char* broken_by(const Handout& earlier, const Handout& later, const History& keys) {
  if (earlier.key != later.key) return "was delivered under two keys";
  if (earlier.unread || earlier.got > later.asked) return nullptr;
  if (!later.redelivered) return "was delivered again, and did not say so";
  if (!later.unread && later.asked > earlier.shared && later.got < earlier.share_worked)
    return "was fetched by a share after another taker had it";
  // A forward step of a node's clock ends its leases early.
  if (later.got + keys.clock_jumps < earlier.held_until) return "had two takers at once";
  return nullptr;
}

const char* broken_by(const ItemHistory& item, const History& keys) {
  if (item.put == Call::Answer::kRefused && !item.handouts.empty())
    return "was refused, and yet delivered";
  if (has_a_silent_standby(item)) return "was delivered again as a standby, which did not say so";
  if (met_a_loss(item, keys)) return nullptr;
  if (item.dones.size() > 1) return "was done twice";
  if (item.put == Call::Answer::kYes && item.dones.empty() && !item.done_in_doubt && !item.stale &&
      !item.still_stored)
    return "was acknowledged, and lost";
  for (size_t i = 0; i < item.handouts.size(); ++i) {
    if (!item.dones.empty() && item.handouts[i].asked > item.dones[0])
      return "was delivered after it was done";
    // Any taker that has had it may have finished it.
    if (item.handouts[i].share_ended < item.handouts[i].held_until - keys.clock_jumps &&
        item.handouts.size() == 1 && !item.stale)
      return "had a share that ended before its lease";
    for (size_t earlier = 0; earlier < i; ++earlier) {
      if (const char* what = broken_by(item.handouts[earlier], item.handouts[i], keys)) return what;
    }
  }
  return nullptr;
}

}  // namespace

void check(const QueueHistory& items, const History& keys, World& world) {
  for (const auto& [value, item] : items) {
    if (const char* what = broken_by(item, keys)) world.violate("queue: item {} {}", value, what);
  }
}

}  // namespace leasehold::sim
