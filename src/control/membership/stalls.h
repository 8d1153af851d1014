// Tells whether this process is being kept from running, by how late its timer wakes. A long queue
// of work does not make a timer late, so the busiest node of an overloaded cluster is not taken for
// a slow one. See journal/cluster/slow-nodes.md.
#pragma once

#include "control/membership/debt.h"

namespace leasehold::control {

enum class Pace : uint8_t {
  kSteady,
  kUneven,    // It has been losing over a quarter of its time.
  kStalling,  // Over half.
};

class Stalls {
 public:
  // A sleep of kTick has lasted that much longer.
  void note(Duration overslept);
  Pace pace() const;

 private:
  Debt uneven_;  // Each is the time lost beyond an allowance for each tick.
  Debt stalling_;
};

}  // namespace leasehold::control
