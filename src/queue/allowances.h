// The room that a head has set aside for each unfinished item, under its queue's limit.
//
// Invariant: an item's allowance covers its stored parts and those that are admitted and on their
// way, and is at least its reserved size. The rest is in memory only, so under a new head the next
// part of each item asks again. An item with readers keeps its rank until it goes.
#pragma once

#include "queue/assemblies.h"
#include "queue/reservations.h"

namespace leasehold::queue {

class Allowances {
 public:
  // Some parts of one item, that a writer is about to put.
  struct Parts {
    AssemblyId item;
    uint32_t wanted = 0;
    std::vector<wire::PartSize> sizes;
  };
  // What they would add to their item's allowance.
  struct Need {
    uint64_t for_these = 0;
    uint64_t for_all = 0;  // Were each missing part as large as these.
  };

  Allowances(Assemblies& assemblies, const Reservations& reservations)
      : assemblies_(assemblies), reservations_(reservations) {}

  // Nothing if their put would store nothing: they are repeats, or will be refused.
  std::optional<Need> need_of(const Parts& parts) const;
  // It rises in the order in which items were begun. Nothing for one that has not been.
  std::optional<uint64_t> rank_of(AssemblyId item);

  void admit(uint64_t admission, const Parts& parts, uint64_t more);
  void end(uint64_t admission, AssemblyId item, Time now);
  void follow(AssemblyId item);  // Call when its stored parts or reservations have changed.
  void keep_only(const Heads& heads);

  bool has(AssemblyId item) const { return all_.contains(item); }
  // When its last put ended, or kNever while one is under way. It must have an allowance.
  Time quiet_since(AssemblyId item) const;
  uint64_t bytes_of(AssemblyId item) const { return has(item) ? all_.at(item).bytes : 0; }
  uint64_t unused() const { return unused_; }

 private:
  struct Allowance {
    uint64_t rank = 0;
    uint64_t bytes = 0;
    uint64_t unused = 0;                                     // Of those.
    std::map<uint64_t, std::vector<wire::PartSize>> coming;  // By admission.
    Time last_put{0};
  };

  Allowance& open(AssemblyId item);

  Assemblies& assemblies_;
  const Reservations& reservations_;
  std::map<AssemblyId, Allowance> all_;
  uint64_t unused_ = 0;
  uint64_t ranks_ = 0;
};

}  // namespace leasehold::queue
