// Steps that every item of a partition must take, as when this node becomes its head. Adding a step
// costs the same however many items there are. Each item takes it when it is next used, or when a
// sweep reaches it.
//
// Invariant: an item takes each step once, in order, and before anything else looks at it. It takes
// none that was added before it came.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "base/key.h"

namespace leasehold::queue {

// The items that are gone through at one time, under a lock. That takes a few milliseconds.
inline constexpr size_t kSlice = 8192;

// Each item keeps one, which counts the steps of its partition that it has behind it.
using StepsTaken = uint32_t;

template <typename Step>
class Arrears {
 public:
  void add(PartitionId partition, Step step) {
    pending_[partition].steps.push_back(std::move(step));
    ++added_[partition];
  }

  bool empty() const { return pending_.empty(); }
  StepsTaken for_a_new_item(PartitionId partition) const {
    return pending_.contains(partition) ? added_.at(partition) : 0;
  }
  // That some item has yet to take.
  std::span<Step> pending_in(PartitionId partition) {
    const auto found = pending_.find(partition);
    return found == pending_.end() ? std::span<Step>() : found->second.steps;
  }
  // Gives an item's steps, and counts them as taken.
  std::span<const Step> take(PartitionId partition, StepsTaken& taken) {
    const std::span<const Step> steps = pending_in(partition);
    if (steps.empty()) return {};
    const StepsTaken added = added_.at(partition);
    return steps.last(std::min<size_t>(added - std::exchange(taken, added), steps.size()));
  }

  bool any(auto test) const {
    return std::ranges::any_of(
        pending_, [&](const auto& each) { return std::ranges::any_of(each.second.steps, test); });
  }
  void each_partition(auto visit) const {
    for (const auto& [partition, pending] : pending_) visit(partition);
  }

  // Goes through at most `budget` entries of `items`, whose keys are a partition and a number.
  // `visit` is given each, and may erase it from a std::map. After each partition's share of them,
  // `finish` is given the steps that this pass is for. New steps wait for the next pass.
  template <typename Items>
  void sweep(Items& items, size_t& budget, auto visit, auto finish) {
    while (budget > 0 && !pending_.empty()) {
      auto& [partition, pending] = *pending_.begin();
      if (pending.in_pass == 0) pending.in_pass = pending.steps.size();
      auto next = items.lower_bound({partition, pending.cursor});
      const auto is_over = [&, id = partition] {
        return next == items.end() || next->first.partition != id;
      };
      for (; budget > 0 && !is_over(); --budget) visit(*next++);
      finish(std::span<const Step>(pending.steps).first(pending.in_pass));
      if (!is_over()) {
        const auto [same, number] = next->first;
        pending.cursor = number;
        return;
      }
      pending.steps.erase(pending.steps.begin(), pending.steps.begin() + pending.in_pass);
      pending.in_pass = pending.cursor = 0;
      if (pending.steps.empty()) pending_.erase(pending_.begin());
    }
  }

 private:
  struct Pending {
    std::vector<Step> steps;
    size_t in_pass = 0;  // So many of them, or 0 between passes.
    uint64_t cursor = 0;
  };

  std::map<PartitionId, Pending> pending_;
  absl::btree_map<PartitionId, StepsTaken> added_;
};

// The partitions that those have entries in.
template <typename Items>
std::vector<PartitionId> partitions_of(const Items& items) {
  std::vector<PartitionId> all;
  for (auto entry = items.begin(); entry != items.end();
       entry = items.upper_bound({all.back(), UINT64_MAX}))
    all.push_back(entry->first.partition);
  return all;
}

}  // namespace leasehold::queue
