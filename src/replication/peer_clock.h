// How far another process's uptime is ahead of this one's, so that the end of a ttl can be given on
// the receiver's clock, and gains nothing from the time that its value takes to get there.
//
// Invariant: a lead is never too low at the moment when it was asked for. It is too high by the
// time that the question took to arrive, so the quickest of a few is kept.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/key.h"
#include "base/mutex.h"

namespace leasehold::replication {

// Any thread may use it. Its times are this process's uptime, unless they say otherwise.
class PeerClock {
 public:
  // No other request to a peer has an id this low.
  static constexpr bool is_question(uint32_t id) { return id > 0 && id < kAllPartitions; }

  // Nothing unless it has been measured since then. Clocks drift, so an earlier measurement than a
  // value's put might end its ttl too soon.
  std::optional<Duration> lead(Time measured_since) const;
  // The id for the next question of a measurement, or 0 if the last may yet be answered.
  uint32_t ask(Time now, uint64_t link);
  void take_answer(uint32_t id, Time now, Time peers_uptime);

 private:
  struct Sample {
    Time asked_at{0};
    Duration lead{0};
  };
  struct Measurement {
    Sample best;
    Time first_answered_at{0};
    int answers = 0;
  };

  mutable Mutex mutex_;
  std::optional<Sample> measured_ ABSL_GUARDED_BY(mutex_);
  Measurement next_ ABSL_GUARDED_BY(mutex_);
  uint32_t id_ ABSL_GUARDED_BY(mutex_) = 0;
  Time asked_at_ ABSL_GUARDED_BY(mutex_){0};
  std::optional<uint64_t> asked_on_ ABSL_GUARDED_BY(mutex_);  // That link, until it is answered.
};

}  // namespace leasehold::replication
