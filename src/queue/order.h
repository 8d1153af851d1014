// The order of one queue's items on one node. It knows nothing of their leases.
//
// Invariant: an item that is not idle is in the one line that its state names. Held items are in
// order of the end of their hold, and all others of their arrival.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "queue/item.h"

namespace leasehold::queue {

class Order {
 public:
  // Nothing else changes an item's `state` or `held_until`.
  void move(ItemId id, Item& item, Item::State state, Time held_until = {});

  size_t count(Item::State state) const { return line(state).size(); }
  // The front of that line, unless its time is after `by`.
  std::optional<ItemId> first(Item::State state, Time by = kNever) const;
  Duration longest_wait(Time now) const;  // Of the ready items.

  // Ready and held items are in order of their steps too, but only once a taker has wanted that.
  // If this gives true, that has just begun, and each item must then be ranked.
  bool order_by_step();
  void rank(ItemId id, const Item& item);
  void set_step(ItemId id, Item& item, uint64_t step);
  std::optional<ItemId> lowest_step(uint64_t at_most) const;
  std::vector<uint64_t> lowest_steps(size_t most) const;
  // The lowest step, under `below`, of a held item that passes the test. Otherwise `below`.
  uint64_t lowest_held_step(uint64_t below, absl::FunctionRef<bool(ItemId)> test) const;
  void each(Item::State state, absl::FunctionRef<void(ItemId)> visit) const;

  // While it is watched, it lists the items that have moved or changed. See Selection.
  void watch(bool on) { on ? void(changed_.emplace()) : changed_.reset(); }
  void note_change(ItemId id) {
    if (changed_) changed_->push_back(id);
  }
  std::vector<ItemId> take_changes() { return std::exchange(changed_.value(), {}); }

  // Items that a restart finds all have one time, and versions then give their order.
  struct Place {
    Time time;
    Version version;
    PartitionId partition;
    auto operator<=>(const Place&) const = default;
  };

 private:
  using Line = absl::btree_set<Place>;
  using Ranking = absl::btree_set<std::pair<uint64_t, Place>>;

  static Place place_of(ItemId id, const Item& item);
  Ranking* ranking(Item::State state);  // Null if none is kept.
  Line& line(Item::State state) { return lines_[static_cast<size_t>(state)]; }
  const Line& line(Item::State state) const { return lines_[static_cast<size_t>(state)]; }

  std::array<Line, static_cast<size_t>(Item::State::kAside) + 1> lines_;
  std::optional<Ranking> by_step_;
  Ranking held_by_step_;  // It is kept only beside `by_step_`.
  std::optional<std::vector<ItemId>> changed_;
};

}  // namespace leasehold::queue
