// What a client has learnt that bears on which copy to ask, and for how long. Any thread may use
// it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "base/mutex.h"
#include "wire/messages.h"
#include "wire/partition_map.h"

namespace leasehold::client {

// The newest `reads` object that a client has leased under a key.
struct Counted {
  Version consumed() const { return reads_left == 0 ? version : 0; }

  NodeId node = 0;
  Version version = 0;
  uint32_t reads_left = 0;  // At most.
};

class CopyChoice {
 public:
  // How long a copy may be silent before another is asked instead. It follows the slowest replies
  // of recent rounds, so a cluster that is busy all over is not sent its requests twice.
  Duration hedge_after() const {
    return std::max(kLeastHedge, kMargin * slowest_.load(std::memory_order_relaxed));
  }
  void note_round(Duration slowest_reply) {
    const Duration usual = slowest_.load(std::memory_order_relaxed);
    const Duration step = slowest_reply - usual;
    slowest_.store(usual + step / (step > 0s ? kRise : kDecay), std::memory_order_relaxed);
  }

  // The copy that has counted a client's read hears of it first, so the key's next read goes there.
  // That is remembered for a few seconds, by when the other copies have heard or the map has
  // changed. That copy may be leaving or slow, though, so the client also counts down for itself.
  // Gives how many reads are left, at most.
  uint32_t note_granted(uint64_t hash, NodeId node, const wire::Grant& grant, Time now);
  // It counts down from what note_granted() gave, which cannot include this read. A later grant
  // may, if the lease was also released by its token, and counting twice would free the object
  // early.
  void note_read(uint64_t hash, NodeId node, const wire::Grant& grant, uint32_t left_at_grant,
                 Time now);
  std::optional<Counted> counted(uint64_t hash, Time now);

 private:
  static constexpr Duration kLeastHedge = 10ms;
  static constexpr int kMargin = 4;
  static constexpr int kRise = 2;
  static constexpr int kDecay = 64;

  void age(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Counted& update(uint64_t hash, NodeId node, const wire::Grant& grant, Time now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // A new client has yet to connect.
  std::atomic<Duration> slowest_{25ms};
  std::atomic<bool> has_counted_{false};
  Mutex mutex_;
  absl::flat_hash_map<uint64_t, Counted> newer_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, Counted> older_ ABSL_GUARDED_BY(mutex_);
  Time aged_at_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::client
