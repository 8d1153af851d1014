// The places that writers have reserved for one queue's items on one node. Each is an empty kept
// object in its item's partition, so this is an index of the store, in memory only.
//
// Invariant: an item counts as reserved from when a reservation is stored until the item is
// finished or has ended, or its reservations have left the store. Only the head
// knows when one was last renewed, so a new head gives each a whole lease.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "base/clock.h"
#include "queue/heads.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class Reservations {
 public:
  using AssemblyId = wire::AssemblyId;
  // Of an item's reservations that count.
  struct Summary {
    uint64_t size = 0;
    uint64_t lowest_step = wire::kNoStep;
    uint64_t highest_step = 0;
    std::string_view name;
  };

  // `until` is kNever unless this node heads it. It is `spent` if its item is finished already.
  void add(const wire::ReservationKey& key, Time until, bool spent);
  void remove(const wire::ReservationKey& key);
  // All of the item's, if `id` is 0. Gives whether it has found a live one.
  bool renew(AssemblyId item, uint64_t id, Time until);
  // A writer waits for a larger one until then. That ends when one is added.
  void note_outgrown(AssemblyId item, Time until);
  void spend(AssemblyId item);  // It is finished, or has ended.
  // Gives the items that it has begun or ceased to head.
  std::vector<AssemblyId> set_led(const Heads& heads, Time until);
  // The keys that should leave the store. Each is given again later, if it has not.
  std::vector<std::pair<PartitionId, std::string>> take_ended(Time now);

  // The rest is of the partitions that this node heads.
  std::optional<Summary> of(AssemblyId item) const;
  bool has_live(AssemblyId item, uint64_t other_than) const;
  uint64_t items() const { return by_step_.size(); }
  uint64_t items_but(absl::FunctionRef<bool(AssemblyId)> is_left_out) const;
  // It leaves out the outgrown too.
  uint64_t lowest_step(Time now, absl::FunctionRef<bool(AssemblyId)> is_left_out) const;
  std::vector<AssemblyId> wholly_below(uint64_t step) const;

  bool empty() const { return all_.empty(); }

 private:
  enum class State : uint8_t {
    kLive,
    kLapsed,  // It counts until it is removed, since the next head would take it for live.
    kSpent,
  };
  struct Entry {
    std::string key;
    std::string name;
    uint64_t step;
    uint64_t size;
    State state;
    Time due;  // For its removal, or kNever on a copy.
    Time outgrown_until{0};

    bool counts() const { return due != kNever && state != State::kSpent; }
  };
  using Name = std::pair<AssemblyId, uint64_t>;

  // Every change goes through this, which keeps the indexes.
  template <typename Work>
  void change(AssemblyId item, Work work);
  void index(AssemblyId item, bool in);

  std::map<AssemblyId, std::map<uint64_t, Entry>> all_;
  absl::btree_set<std::pair<uint64_t, AssemblyId>> by_step_;  // Each item once, by its lowest.
  absl::btree_set<std::pair<Time, Name>> by_due_;
};

}  // namespace leasehold::queue
