// The ready tickets of one lane, as the takes that need certain parts see them. It has a Matcher of
// its own beside it, so takers of one reader that need different parts never wake each other.
//
// Invariant: a ticket is listed once, as fit or as lacking, and only if it is ready and due.
#pragma once

#include <absl/container/btree_map.h>

#include "queue/matcher.h"
#include "queue/order.h"
#include "queue/progress.h"

namespace leasehold::queue {

class Selection {
 public:
  using Steps = absl::btree_set<std::pair<uint64_t, ItemId>>;

  explicit Selection(wire::ReaderName name) : name_(std::move(name)) {}
  const wire::ReaderName& name() const { return name_; }

  void add(ItemId id, const Item& ticket, const Assembly& item);
  void remove(ItemId id);
  bool is_fit(ItemId id) const;
  // What a take fetches. For an item that lacks all of those, it is whatever the item has.
  std::vector<const Assembly::Part*> parts_of(const Assembly& item) const;

  // These are of the fit ones.
  Supply supply(Time now) const;
  std::optional<ItemId> first(const wire::Take& request) const;
  std::vector<uint64_t> lowest_steps(size_t most) const;

  const Steps& lacking() const { return lacking_; }
  std::vector<ItemId> below(uint64_t step, size_t& budget) const;  // Fit or not.

 private:
  struct Entry {
    Order::Place place;
    uint64_t step;
  };

  const wire::ReaderName name_;
  absl::btree_map<ItemId, Entry> entries_;
  absl::btree_set<Order::Place> by_age_;
  absl::btree_set<std::pair<uint64_t, Order::Place>> by_step_;
  Steps lacking_;
};

}  // namespace leasehold::queue
