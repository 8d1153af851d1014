// What a put that waits for room asks of the puts that come after it: to leave it whatever is freed
// while it waits. They may use the room that was there before, which was too little for it. So a
// put that nothing makes room for holds up nobody, and one that can be served is not starved.
//
// Only what is in its way counts. If it would not fit beside the `keep` objects alone, it claims
// only their room, and only from other `keep` puts. Likewise for `reads` objects, leases and
// writes.
//
// While kept objects that are older than it shut it out, it claims only the room that those free.
#pragma once

#include "store/store.h"

namespace leasehold::cluster {

// What stops memory from being reused, from the most lasting to the least.
enum class Obstacle : uint8_t { kKeep, kReads, kLease, kWrite };
inline constexpr size_t kObstacles = 4;

// The most lasting one that a put may become.
constexpr Obstacle obstacle_of(const Retention& retention) {
  return retention.keep && retention.reads == 0 ? Obstacle::kKeep
         : retention.reads > 0                  ? Obstacle::kReads
                                                : Obstacle::kLease;
}

// For each obstacle, the memory that neither it nor a more lasting one holds.
using OpenRoom = std::array<uint64_t, kObstacles>;
OpenRoom open_room(const store::Store& store);

class RoomClaim {
 public:
  RoomClaim(uint64_t size, store::Store& store, const OpenRoom& open)
      : size_(size),
        watch_(std::make_unique<store::Newcomers::Watch>(store.newcomers())),
        open_(open),
        open_at_first_(open_) {}

  // Call whenever room may have been freed, and before allows().
  void update(const OpenRoom& open, Time now);
  // Whether a later put may take that much.
  bool allows(uint64_t size, Obstacle becomes, Time now);
  size_t obstacle() const;  // The most lasting one that is in its way.

 private:
  // Takes a lock that kept puts share, and a step for each claim before this one.
  OpenRoom open_but_for_newcomers() const;

  uint64_t size_;
  std::unique_ptr<store::Newcomers::Watch> watch_;
  OpenRoom open_;
  OpenRoom open_at_first_;
  uint64_t claimed_ = 0;
  int64_t gain_ = 0;  // What has been freed since it came, less what has been taken.
  int64_t best_gain_ = 0;
  // Later puts that come and go also free room. If holding them back brings no new best gain, they
  // were not what stood in the way, and they get that room again. Each such trial is longer, and so
  // is the rest after it.
  Duration trial_ = 100ms;
  Time trial_ends_ = kNever;
  Time rests_until_{0};
  uint64_t let_pass_ = 0;  // Since the last trial.
};

}  // namespace leasehold::cluster
