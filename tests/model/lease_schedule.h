// Runs a lease design through a random schedule, beside an oracle that keeps a record for each
// holder. The oracle knows true time and shares no code with any design. A seed replays a schedule.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "lease/folded_lease.h"
#include "lease/token.h"

namespace leasehold::model {

inline constexpr uint32_t kSlots = 4;

// A node's leases on kSlots objects. Each call is one critical section.
class Design {
 public:
  virtual ~Design() = default;

  // `arrived` is what the node's clock said before the request waited for the lock.
  virtual lease::Token grant(uint32_t slot, Time arrived) = 0;
  virtual void release(const lease::Token& token) = 0;
  virtual bool held(uint32_t slot) = 0;

  // Only the real design meets the faults that need these.
  virtual std::optional<lease::Token> renew(const lease::Token& /*old*/) { return std::nullopt; }
  virtual void reuse(uint32_t /*slot*/) {}
  virtual void restart() {}
};

using DesignMaker = std::function<std::unique_ptr<Design>(const Clock&, lease::Timing)>;

// Each number is the share of reads that meet the fault.
struct Faults {
  double duplicate = 0;  // The release arrives again.
  double stall = 0;      // The grant stalls at one step, for up to two TTLs.
  double lock_wait = 0;  // The same, but only between its arrival and the lock.
  double leak = 0;       // The reader never releases.
  double reorder = 0;    // The release is overtaken by later ones.
  double late = 0;       // The release arrives about when the lease ends, or long after.
  double damage = 0;     // A copy of the token with one bit flipped arrives during the read.
  double renew = 0;      // The reader renews, perhaps too late.
  double reuse = 0;      // A free slot is given to a new object.
  double restart = 0;    // The node restarts, and inherits its expiries.
  bool clock_steps = false;
  bool one_crash_on_busy_object = false;
};

// Each string describes the first violation of its kind, or is empty.
struct Verdict {
  std::string freed_early;    // Free, while some holder was within TTL + skew/2 of its request.
  std::string held_late;      // Held, with every holder released or TTL + skew past its grant.
  std::string wrong_renewal;  // A live token was refused, or a dead one accepted.
  bool free_at_end = false;
  uint64_t grants = 0;
  Duration longest_hold{0};  // The oldest that an object's newest holder got while it was held.
};

Verdict run_schedule(const DesignMaker& make, lease::Timing timing, const Faults& faults,
                     uint64_t seed);

}  // namespace leasehold::model
