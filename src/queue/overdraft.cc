#include "queue/overdraft.h"

#include "base/probe.h"

namespace leasehold::queue {

Overdraft::State Overdraft::state() const {
  if (!holder_) return State::kFree;
  if (allowances_.has(*holder_)) return State::kGrowing;
  const Assembly* assembly = assemblies_.find(*holder_);
  return assembly != nullptr && assembly->led && !assembly->grows() ? State::kFinished
                                                                    : State::kFree;
}

bool Overdraft::is_free(bool takers_starve, Time now) const {
  switch (state()) {
    case State::kGrowing:
      return now - patience_ >= allowances_.quiet_since(*holder_);
    case State::kFinished:
      return takers_starve;
    case State::kFree:
      break;
  }
  return true;
}

void Overdraft::pass_to(AssemblyId item) {
  LH_PROBE("queue.overdraft");
  if (state() == State::kGrowing) {
    LH_PROBE("queue.overdraft_of_a_quiet_item");
    patience_ *= 2;
  } else {
    patience_ = std::max(patience_ / 2, kFirstPatience);
  }
  holder_ = item;
}

void Overdraft::note_repaid() {
  if (state() != State::kGrowing) holder_.reset();
}

}  // namespace leasehold::queue
