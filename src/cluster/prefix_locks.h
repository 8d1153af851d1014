// The prefixes that are being loaded or removed, as their clients have told this node.
//
// Invariant: no two loads of overlapping prefixes have a lock at once, nor a load and a removal of
// all of its prefix. A lock that has ended, or that another has taken over, is not renewed while it
// is remembered, and its writes are refused. What a save or a late write may ask about is in the
// segment before it is answered.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "base/mutex.h"
#include "segment/memo.h"
#include "wire/load_messages.h"

namespace leasehold::cluster {

inline bool overlap(std::string_view a, std::string_view b) {
  return a.starts_with(b) || b.starts_with(a);
}

class PrefixLocks {
 public:
  struct Answer : wire::LockAnswer {
    wire::Status status = wire::Status::kOk;
  };

  // Takes over what the last process knew, as locks that have lapsed. Call it first.
  void keep_in(segment::Memory& memory, Time now);
  // `asker` is the nonce of the prefix's job, or 0. Each has locks of its own.
  Answer apply(const wire::LockPrefix& request, Time now, uint64_t asker = 0);
  // It looks only if `edition` is another than last time.
  void forget_askers(uint32_t edition, absl::FunctionRef<bool(uint64_t)> has_gone);
  // `epoch` is that in which this node last went down or came up. It may have missed a load's end
  // then, so it gives loads only a lock's time to renew.
  void note_last_absence(uint32_t epoch, Time now);

  bool is_held(std::string_view prefix, uint64_t id) const;  // By a load.
  bool fences(std::string_view key, uint64_t write) const;   // Whether its lock has ended.
  // Whether the write must wait for word of its lock. One that this node has not heard of may have
  // ended elsewhere, and one that other work has outlasted may be a dead client's.
  bool doubts(std::string_view key, uint64_t write) const;
  // Whether a save of the prefix would have only a part of it.
  bool is_changing(std::string_view prefix, Time now) const;
  // The same, or a load of it has been silent for so short a time that it may only have stalled.
  bool may_be_changing(std::string_view prefix, Time now) const;
  bool is_being_removed(std::string_view prefix, Time now) const;  // All of it.
  // Earlier releases recorded unfinished work here, and stored no marker. These keys stand for it.
  std::vector<std::string> inherited_markers(std::string_view prefix) const;
  uint64_t era_of_last_load(std::string_view prefix) const;  // Of all of it, or else 0.

 private:
  struct Held : wire::LockRecord {
    void end();
    bool tears(std::string_view saved) const;
    bool was_whole() const;
    bool stands_for_a_marker() const { return unfinished && members > 0; }

    Time expiry{0};
    Time given_up_at{0};  // See may_be_changing().
  };

  std::list<Held>::iterator find(std::string_view prefix, uint64_t id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool recalls_load_within(std::string_view prefix) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  uint64_t last_work_over(std::string_view prefix) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool make_room(uint64_t asker, Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void keep() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void note_whole(const Held& done, Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  uint32_t edition_ ABSL_GUARDED_BY(mutex_) = 0;
  uint32_t last_absence_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<segment::Memo> memo_ ABSL_GUARDED_BY(mutex_);
  std::list<Held> all_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace leasehold::cluster
