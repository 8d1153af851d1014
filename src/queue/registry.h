// Every queue's state on this node. It follows the store and the map, and sends nothing itself.
//
// Invariant: locks are taken in the order of a shard's, a queue's, and `mutex_`. Work on one queue
// has only that queue's lock, and takes `mutex_` briefly for the time and for what it must tell
// other nodes. A new map, and whatever else changes several queues, has all the locks.
#pragma once

#include <absl/functional/function_ref.h>

#include "queue/briefings.h"
#include "queue/copies.h"
#include "queue/directory.h"
#include "queue/loose_counts.h"
#include "queue/outbox.h"
#include "queue/settled_versions.h"
#include "queue/succession.h"

namespace leasehold::queue {

inline constexpr const char* kCatchingUp = "the node is still going through a long queue";

class Registry {
 public:
  using Queue = QueueState;
  // What is left to do once the lock has been given up.
  struct Due {
    std::vector<Message> messages;
    std::vector<Handout> handouts;
    // Each of these is with its queue.
    std::vector<std::pair<std::string, Matcher::Resumed>> takers;
    std::vector<std::pair<std::string, ItemId>> unsaved;
  };

  explicit Registry(const Clock& clock, size_t slice = kSlice)
      : slice_(slice), clock_(clock), started_(clock.now()) {}

  // Call once the store is open. An earlier process's leases last no longer than `longest_lease`.
  // Where it was of an earlier release, their takers can no longer be heard.
  void attach(Briefings::Flags flags, SavedCounts counts, Duration longest_lease, bool upgraded);
  void tell_jobs_by(Directory::JobOf job_of);
  // An item has come into the store, or is leaving it.
  void add(const wire::ItemKey& key, ItemId id, store::Object object, Time segment_now);
  void remove(const wire::ItemKey& key, ItemId id, bool ttl_ended);
  void add_part(const wire::PartKey& key, store::Object object);
  void remove_part(const wire::PartKey& key, store::Object object);
  void note_reservation(const wire::ReservationKey& key, bool live, bool spent);
  std::vector<std::pair<PartitionId, std::string>> take_ended_reservations();
  // Its ttl has ended, that long ago. Gives whether this node may yet have to leave the receipt.
  bool note_expired(const wire::PartKey& key, store::Object object, Duration overdue);
  void note_receipt(const wire::ItemKey& seal, PartitionId partition, store::Object object,
                    bool live);
  // The keys with that prefix where a seal or a receipt may yet be put.
  std::vector<std::string> seals_to_come(PartitionId partition, std::string_view prefix);
  bool has_assemblies_under(std::string_view prefix);
  void add_states(PartitionId partition, std::string_view prefix,
                  std::vector<store::ItemState>& states);
  void end_waits(std::string_view prefix);
  void keep_limits_in(segment::Memory& memory);  // Call once the store is open.
  void note_limit(std::string_view name, uint64_t limit);
  std::vector<wire::QueueLimit> limits_under(std::string_view prefix);
  std::vector<std::pair<std::string, std::vector<AssemblyId>>> take_changed_assemblies();
  // Writes the item's count of deliveries, and its claim, to the store.
  void save(std::string_view queue, ItemId id, const store::Shard& shard);
  // Gives the heads by that map.
  Heads adopt(const PartitionMap& map, const Member& self, Duration lease_time);
  void note_settled(SettledVersions settled);
  // Call after a map and at each tick. `must_wait` may lock shards.
  void send_briefings(absl::FunctionRef<bool(const wire::Briefed&)> must_wait);
  wire::Heard inherit(const wire::Handover& handover);
  void on_handover_reply(uint32_t id, wire::Heard heard);
  // True if some queue is still catching up, so that the next tick should come soon.
  bool tick();
  size_t slice() const { return slice_; }

  // Calls `work` with the queue and the time. False if the queue is new and there are too many.
  template <typename Work>
  bool with(std::string_view name, Work work) {
    const Directory::One own(queues_, name, Add::kIfFew);
    Queue* const queue = own.get();
    if (queue == nullptr) return false;
    work(*queue, queue->used_at = read_clock());
    post(name, *queue, queue->used_at);
    return true;
  }
  // Offers what is ready to the takers of the queue, and to those of its readers.
  void dispatch(std::string_view name);
  // Whether it has ever had a part of an item with readers.
  bool has_seen_readers() const { return has_seen_readers_.load(std::memory_order_relaxed); }
  // It is due once the copies know of its leases, so that they hold if this node then fails. If
  // one is late, it is due without its items.
  void send(Handout handout);
  // Takes its items back, as if they had not been picked.
  void recall(Handout& handout);
  std::vector<std::pair<NodeId, Duration>> awaited();
  // Gives whether this node heads all of the request's items, and all that are under its claims.
  bool hold(const wire::Hold& request, Duration lease_time);
  std::vector<wire::Standing> standings(const wire::Hold& request);
  std::optional<Due> take_due();
  std::map<std::string, QueueStats, std::less<>> stats();
  Result<wire::Inspection> inspect(const wire::Inspect& request);

 private:
  using Add = Directory::Add;

  Time read_clock() ABSL_LOCKS_EXCLUDED(mutex_);
  // False if this node heads some item, and will not honour its lease.
  bool inherit(const wire::Handover& handover, const wire::PassedItems& its);
  void hear_words(const wire::Handover& handover);
  void tend_all();

  // These need the lock of the queue that they are about.
  void post(std::string_view name, Queue& queue, Time now) ABSL_SHARED_LOCKS_REQUIRED(queues_)
      ABSL_LOCKS_EXCLUDED(mutex_);
  void dispatch(Queue& queue, Time now) ABSL_SHARED_LOCKS_REQUIRED(queues_)
      ABSL_LOCKS_EXCLUDED(mutex_);
  bool renews_a_returned_share(Queue& queue, const wire::Held& held)
      ABSL_SHARED_LOCKS_REQUIRED(queues_) ABSL_LOCKS_EXCLUDED(mutex_);
  void collect_due(std::string_view name, Queue& queue, Time now)
      ABSL_SHARED_LOCKS_REQUIRED(queues_) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void take_back(Handout& handout, Queue* known, Time now) ABSL_SHARED_LOCKS_REQUIRED(queues_)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void tell_copies(std::string_view name, Queue& queue, Time now)
      ABSL_SHARED_LOCKS_REQUIRED(queues_) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_peer(NodeId node) const ABSL_SHARED_LOCKS_REQUIRED(queues_);
  Version stalled_below(PartitionId partition) const ABSL_SHARED_LOCKS_REQUIRED(queues_)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Time arrival_of(store::Object object, Time segment_now, Time now)
      ABSL_SHARED_LOCKS_REQUIRED(queues_) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void settle_handouts(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  // For the partition, and for one queue's items in it.
  void follow(const Heads::Change& change, const PartitionMap& map, Time leases_end, Time now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void follow(const Heads::Change& change, Queue& queue, Time leases_end, Time now, bool is_vouched)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void raise_counts(const wire::Resigned& word, Time now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void catch_up(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void brief_copies(PartitionId partition) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void set_stalled(const PartitionSet& changed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);
  void tend_handovers(Time now, PartitionSet stalls_changed = {})
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(queues_, mutex_);

  // False if some queue must hear of what has changed, which is for tend_all().
  bool tend_letters(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_overtaken(const wire::Handover& handover) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void send_word(NodeId to, wire::Resigned word, Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void sort_handouts(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void tell_of_loose_counts(PartitionId partition, Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void send_letters(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t slice_;
  Directory queues_;
  Heads heads_ ABSL_GUARDED_BY(queues_);
  bool has_map_ ABSL_GUARDED_BY(queues_) = false;  // Until then, items come from the segment.
  Duration lease_time_ ABSL_GUARDED_BY(queues_){0};

  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  const Time started_;
  Duration lead_over_segment_ ABSL_GUARDED_BY(mutex_){0};
  std::vector<wire::Briefed> unsent_briefings_ ABSL_GUARDED_BY(mutex_);
  // Some items of these partitions have steps to take, and may have more to tell other nodes. The
  // words and briefings, which say that all has been told, wait for that.
  PartitionSet in_arrears_ ABSL_GUARDED_BY(mutex_);
  bool is_behind_ ABSL_GUARDED_BY(mutex_) = false;
  // Each has the end of its `unsure_for` in that field.
  std::vector<std::pair<NodeId, wire::Resigned>> unsent_words_ ABSL_GUARDED_BY(mutex_);
  SettledVersions settled_ ABSL_GUARDED_BY(mutex_);
  Copies copies_ ABSL_GUARDED_BY(mutex_);
  std::optional<LooseCounts> loose_counts_ ABSL_GUARDED_BY(mutex_);
  PartitionSet unrecorded_ ABSL_GUARDED_BY(mutex_);  // They had items with no record at the start.
  std::optional<Briefings> briefings_ ABSL_GUARDED_BY(mutex_);
  Time inherited_until_ ABSL_GUARDED_BY(mutex_){0};
  Succession succession_ ABSL_GUARDED_BY(mutex_);
  Outbox outbox_ ABSL_GUARDED_BY(mutex_);
  size_t probes_ ABSL_GUARDED_BY(mutex_) = 0;
  wire::Handover heading_ ABSL_GUARDED_BY(mutex_);  // Of this node's letters, by its newest map.
  std::map<uint64_t, uint64_t> last_letters_
      ABSL_GUARDED_BY(mutex_);                            // By their senders' incarnations.
  std::vector<Handout> unheard_ ABSL_GUARDED_BY(mutex_);  // Their items have yet to be taken back.
  Due due_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_due_{false};
  std::atomic<bool> has_seen_readers_{false};
};

}  // namespace leasehold::queue
