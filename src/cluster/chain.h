// Orders and replicates writes. A write is applied at the head, then at each copy in turn, and is
// acknowledged from the end back.
//
// Invariant: each copy has every write that a later copy has, at least staged. A copy answers no
// read of a key that it has staged or removed but not yet had acknowledged. So whichever copies
// survive, the first has all that any reader has seen, and sending its pending writes on in the
// new term settles them.
//
// A put is taken back only when a later copy refuses it and no reader can have seen it.
#pragma once

#include "cluster/replica.h"

namespace leasehold::cluster {

class Chain {
 public:
  explicit Chain(Replica& replica) : replica_(replica) {}

  void submit(const Locked& at, Upload upload);
  // Passes on some bytes of a put that has not been submitted yet. False if it does not.
  bool send_piece(const Locked& at, const Upload& upload, uint64_t offset,
                  std::span<const Bytes> bytes);
  // Has the head count one verified read. `id` names the read, so that it counts once.
  void count(const Locked& at, const Key& key, Version version, uint64_t id);
  // Asks the head about a value of an old copy, and drops it if it is out of date.
  void check(const Locked& at, store::Object value);
  // On the head, sends a value that is in doubt down the chain again, or else its lack of one.
  void confirm(const Locked& at, const Key& key);
  // For a key with no value here and nothing pending: whether this copy may say so yet. If not, it
  // takes the first step towards that.
  bool may_miss(const Locked& at, const Key& key);
  void on_reply(Context& context, const wire::Header& header, const wire::Outcome& outcome);
  // Sends again what needs it, and settles what has no one left to wait for.
  void pump(const Locked& at);

  uint64_t repair_bytes_in_flight() const { return repair_bytes_; }

 private:
  using Status = wire::Status;
  // Each step gives the final answer, or nothing if the operation goes on to the next node.
  using Verdict = std::optional<Status>;

  // chain_apply.cc: what an operation does on this node.
  Verdict admit(const Locked& at, const Upload& upload);
  Verdict apply(const Locked& at, Upload& upload, Pending& pending);
  Verdict check_retry(const Locked& at, Pending& pending, bool& repeated);
  Verdict repeat(const Locked& at, Pending& pending);
  Verdict apply_put(const Locked& at, Upload& upload, Pending& pending);
  Verdict without_room(const Locked& at, Pending& pending);
  static Verdict apply_remove(const Locked& at, Pending& pending);
  static Verdict apply_count(const Locked& at, Pending& pending);
  Verdict answer_check(const Locked& at, Pending& pending);
  static Verdict compare(const Locked& at, const Pending& pending);
  static Verdict pass_on_absence(const Locked& at, Pending& pending);
  static bool needs_no_tombstone(const Locked& at, const Pending& pending);
  static Verdict offer(const Locked& at, Pending& pending);

  // chain.cc: its passage between nodes.
  void start(const Locked& at, Upload upload);
  void send_on(const Locked& at, Pending& pending, bool in_pieces = false);
  void send(const Locked& at, const std::shared_ptr<Peer>& peer, wire::Write& write,
            Attempt& attempt, store::Object value, bool in_pieces = false);
  void settle(const Locked& at, size_t index, Status status);
  void finish(const Locked& at, Pending& pending, Status status);
  void finish_repair(const Locked& at, Pending& pending, Status status);
  void on_count_reply(const Locked& at, const wire::Header& header, Version fence);
  void pump_counts(const Locked& at);

  // chain_checks.cc: an old copy's questions to the head.
  void pump_checks(const Locked& at);
  static void on_check_reply(const Locked& at, const wire::Header& header, Version held);

  // chain_misses.cc: making a miss last.
  Verdict begin_miss(const Locked& at, Pending& pending);
  Status record_miss(const Locked& at, const Pending& pending);

  // chain_marks.cc: making the removal of a prefix last.
  bool admit_mark(const Locked& at, const Pending& pending);
  Verdict screen(const Locked& at, wire::Write& write);
  // Says whether the chain is now clear of all that the mark covers.
  bool clear_page(const Locked& at, KnownMark& known);

  Replica& replica_;
  std::atomic<uint64_t> repair_bytes_{0};
};

inline bool took_effect(wire::Status status) {
  return status == wire::Status::kOk || status == wire::Status::kAbsent ||
         status == wire::Status::kNoCopy;
}

inline bool refused(wire::Status status) {
  return status == wire::Status::kFull || status == wire::Status::kCopyFull ||
         status == wire::Status::kExists;
}

inline bool is_evictable(const Retention& retention) {
  return !retention.keep && retention.reads == 0;
}

// What one repair operation costs, for throttling.
inline uint64_t repair_cost(uint64_t size) { return size + 4 * kKiB; }

}  // namespace leasehold::cluster
