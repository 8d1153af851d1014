// Lets one item on a node go over its queue's limit. Unfinished items may have filled the limit,
// and then nothing else would ever make room.
//
// Invariant: the overdraft passes to another item only once its holder has gone, or takers have it
// and want more, or its writers have been quiet for the patience. The last doubles the patience, so
// writers that are only slow pass it on a logarithmic number of times.
#pragma once

#include "queue/allowances.h"

namespace leasehold::queue {

class Overdraft {
 public:
  static constexpr Duration kFirstPatience = 1s;

  Overdraft(Assemblies& assemblies, const Allowances& allowances)
      : assemblies_(assemblies), allowances_(allowances) {}

  bool is_held_by(AssemblyId item) const { return holder_ == item && state() == State::kGrowing; }
  // Unless its writers have said how many parts it has, it counts as growing until it goes.
  std::optional<AssemblyId> holder_with_readers() const;
  // `takers_starve` says that they have every finished item, and that the limit has room for more.
  // Beside a holder with readers, it says that one has that and wants more.
  bool is_free(bool takers_starve, Time now) const;
  void pass_to(AssemblyId item, bool takers_starve);
  // The queue is within its limit, with the holder's bytes.
  void note_repaid();

 private:
  enum class State : uint8_t { kFree, kGrowing, kFinished };

  State state() const;

  Assemblies& assemblies_;
  const Allowances& allowances_;
  std::optional<AssemblyId> holder_;
  Duration patience_ = kFirstPatience;
};

}  // namespace leasehold::queue
