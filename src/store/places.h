// Where a shard's objects wait: in an eviction queue, on a timer, or on neither.
//
// Invariant: an object is on at most one list, and only an object that can be evicted right now is
// in a queue. So the evictor never meets a leased or kept object, and never scans.
//
// A job's objects have a queue of their own in place of those two, but count in their occupancy.
//
// No seal covers a slot's place or links, so each is checked before it is acted on.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/prefetch.h"
#include "store/accounts.h"
#include "store/newcomers.h"
#include "store/piece_sizes.h"
#include "store/table.h"

namespace leasehold::store {

// When an object was queued, in steps of 65 microseconds.
using QueueTime = int64_t;
inline constexpr int kQueueTimeShift = 16;
constexpr QueueTime full_queue_time(Time now) { return now.count() >> kQueueTimeShift; }
// The part of it that a slot holds, which wraps after three days.
constexpr uint32_t queue_time(Time now) { return static_cast<uint32_t>(full_queue_time(now)); }

// Written under the shard's lock, and read without it by the evictor and by statistics.
struct alignas(kCacheLine) Occupancy {
  std::array<std::atomic<uint64_t>, kPlaces - 1> bytes{};
  std::array<std::atomic<uint32_t>, kQueues> objects{};
  std::array<std::atomic<QueueTime>, kQueues> oldest{};  // Of each queue's front.
  std::atomic<int64_t> queued_pieces{0};  // The extents of the objects in both queues.
};
static_assert(sizeof(Occupancy) == kCacheLine);

class Places {
 public:
  // Timers ring up to `tick` late.
  Places(const Table& table, Duration tick, Newcomers* newcomers = nullptr, uint32_t shard = 0);

  // Moves an object to the back of a queue, or to another place with a timer unless kNever.
  void move(Object object, Place place, Time wake, Time now);

  // Makes an object count against that job, or with null against none. It keeps its age.
  void set_owner(Object object, Account* owner, Charge charge = {});
  bool is_owned(Object object) const {
    return object.id() < owned_.size() && owned_[object.id()].tenant != 0;
  }
  uint64_t cost_of(Object owned) const {
    return prices_.cost(owned.size(), owned_[owned.id()].slots);
  }

  void note_unsaved(Object owned);  // See Account.
  void pin(Object object, bool pinned);
  // The plain objects of no job that are pinned. It needs no lock.
  uint64_t victim_bytes_in_transit() const { return in_transit_.load(std::memory_order_relaxed); }
  // For a change to the size of its record.
  auto resize(Object object, const auto& change) {
    check(object);
    const int64_t live = object.state() == State::kLive ? 1 : 0;
    note_live(object, -live);
    account(object, -1);
    const auto result = change();
    note_live(object, live);
    account(object, 1);
    return result;
  }
  // Exits unless its place, its pin and the timer of its lease are as they were left.
  void check(Object object) const;

  // Makes the object at the back of a queue older.
  void backdate(Object object, QueueTime age);

  void prefetch_note(uint32_t id) const {
    prefetch_to_write(offset_by(notes_.data(), id * sizeof(Note)));
    if (id < owned_.size()) prefetch_to_write(&owned_[id]);
  }
  void prefetch_back(Place queue) const {
    const uint32_t link = queues_[static_cast<size_t>(queue)].links.previous;
    if (link < kHead) prefetch_to_write(&table_.at(link - 1).slot());
    if (last_owned_ != 0) prefetch_to_write(&table_.at(last_owned_ - 1).slot());
  }
  // Starts fetching the slots that leaving its list will write.
  void prefetch_neighbours(Object object) const { prefetch_neighbours(object.slot().links); }
  void prefetch_neighbours(Links links) const {  // It needs no lock.
    for (const uint32_t link : {links.previous, links.next}) {
      if (link - 1 < kHead - 1) prefetch_to_write(&table_.at(link - 1).slot());
    }
  }

  Object front(Place queue) const;
  Object front(const Account& owner) const;
  // Of the job that is furthest beyond its part of the shard's slots.
  Object front_of_greediest_job() const;
  // How many more slots the job can have, by the Prices, and still leave each other job its part.
  int64_t slots_left_to(const Account& owner, const Owners& all) const;
  TableRoom evictable() const { return evictable_; }
  TableRoom evictable(const Account& owner) const {
    return owner.number < tenants_.size() ? tenants_[owner.number].evictable : TableRoom{};
  }
  void note_live(Object object, int64_t sign);
  // The live objects that are in no queue, each with the whole ledger that a new copy would give
  // it.
  TableRoom held() const { return held_; }
  // The next in its list, if its link is sound. That is checked only once it moves.
  Object behind(Object object) const {
    const uint32_t id = object.slot().links.next - 1;
    return id < notes_.size() ? table_.at(id) : Object{};
  }
  QueueTime queued_at(Object object) const {
    return QueueTime{notes_[object.id()].wraps} << 32 | object.slot().queued;
  }
  Object due(Time now);  // An object whose timer has rung. The caller must move it.
  uint64_t leased_bytes_waking_before(Time time) const;
  size_t timers() const { return timers_.size() + (newest_ != 0 ? 1 : 0); }
  const Prices& prices() const { return prices_; }
  const Occupancy& occupancy() const { return occupancy_; }
  const PieceSizes& queued_sizes() const { return queued_sizes_; }

 private:
  // Lists are rings through a head. A link is 0, a slot's id plus one, or kHead plus a head's
  // index.
  static constexpr uint32_t kHead = 1U << 31;

  struct Head {
    Links links;
    uint64_t leased_bytes = 0;
    Time rings{0};
  };

  struct Note {
    int16_t wraps = 0;  // In a queue, the rest of its QueueTime.
    uint16_t sum = 0;
  };

  using Backdated = absl::btree_set<std::pair<QueueTime, uint32_t>>;

  // A job's part of this shard.
  struct Tenant {
    Account* account = nullptr;
    uint32_t list = 0;
    uint64_t slots = 0;  // These two go by the Prices.
    uint64_t queued_slots = 0;
    TableRoom evictable;
    Backdated backdated;
  };
  struct Owned {
    uint16_t tenant = 0;     // The account's number, or 0.
   uint16_t slots : 15 = 0;  // See Prices.
    uint16_t unsaved : 1 = 0;
  };

  Tenant* tenant_of(Object object) {
    return is_owned(object) ? &tenants_[owned_[object.id()].tenant] : nullptr;
  }
  Backdated& backdated_of(Object queued) {
    return is_owned(queued) ? tenant_of(queued)->backdated : backdated_[queued.slot().place];
  }
  Object front(uint32_t first_link, const Backdated& backdated) const;
  void own(Object object, Account& owner, Charge charge);
  void disown(Object object);
  void account_to_owner(Object object, int64_t sign, uint64_t record);
  void append(Object object, uint32_t list);
  uint32_t queue_list(Object object, Place queue) {
    return is_owned(object) ? tenant_of(object)->list : static_cast<uint32_t>(queue);
  }

  Head& head(uint32_t index) {
    return index < kQueues    ? queues_[index]
           : index == newest_ ? queues_[kQueues]
                              : timer_heads_[index - kQueues];
  }
  Links& links(uint32_t link);
  bool leads_somewhere(uint32_t link) const;
  [[noreturn]] void exit_for_links(Object object) const;
  Note& note_of(Object object);
  uint32_t new_head();
  void file_newest();
  uint32_t timer_for(Time wake);
  void drop_timer_if_empty(uint32_t list);
  void set_queued_at(Object object, QueueTime time);
  void account(Object object, int64_t sign);
  void note_transit(Object object, int64_t sign);
  void unlink(Object object, uint32_t next_list);
  void note_front_of_queue(Object queued);

  Occupancy occupancy_;
  PieceSizes queued_sizes_;
  std::array<Head, kQueues + 1> queues_;  // The last is that of the timer that most leases join.
  TableRoom evictable_;
  TableRoom held_;
  std::atomic<uint64_t> in_transit_{0};
  alignas(kCacheLine) const Table& table_;  // From here on, it seldom changes.
  Duration tick_;
  Newcomers* newcomers_;
  uint32_t newest_ = 0;      // That timer's list, or 0.
  uint32_t last_owned_ = 0;  // A link to the last object that joined a job's queue.
  Time none_filed_after_{0};
  Time none_rings_before_ = kNever;
  std::vector<Note> notes_;   // For each slot.
  std::vector<Owned> owned_;  // Likewise, once the shard has held a job's object.
  // The rest of each queue: objects that joined it out of order, by their times.
  std::array<Backdated, kQueues> backdated_;
  std::vector<Head> timer_heads_;
  std::vector<uint32_t> spare_heads_;
  absl::btree_map<Time, uint32_t> timers_;  // All but the newest. None is empty.
  std::vector<Tenant> tenants_;             // By their accounts' numbers.
  Prices prices_{table_.geometry()};
  uint32_t shard_;
};

}  // namespace leasehold::store
