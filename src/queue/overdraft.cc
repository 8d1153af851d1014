#include "queue/overdraft.h"

#include "base/probe.h"

namespace leasehold::queue {

Overdraft::State Overdraft::state() const {
  if (!holder_) return State::kFree;
  const Assembly* assembly = assemblies_.find(*holder_);
  if (allowances_.has(*holder_) && (assembly == nullptr || !assembly->is_written()))
    return State::kGrowing;
  return assembly != nullptr && assembly->led && !assembly->grows() ? State::kFinished
                                                                    : State::kFree;
}

std::optional<AssemblyId> Overdraft::holder_with_readers() const {
  const Assembly* assembly = holder_ ? assemblies_.find(*holder_) : nullptr;
  return assembly != nullptr && assembly->is_open() && assembly->complete() ? holder_
                                                                            : std::nullopt;
}

bool Overdraft::is_free(bool takers_starve, Time now) const {
  if (takers_starve && holder_with_readers()) return true;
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

void Overdraft::pass_to(AssemblyId item, bool takers_starve) {
  LH_PROBE("queue.overdraft");
  if (state() == State::kGrowing && !(takers_starve && holder_with_readers())) {
    LH_PROBE("queue.overdraft_of_a_quiet_item");
    patience_ *= 2;
  } else {
    patience_ = std::max(patience_ / 2, kFirstPatience);
  }
  holder_ = item;
}

void Overdraft::note_repaid() {
  if (state() != State::kGrowing || holder_with_readers()) holder_.reset();
}

}  // namespace leasehold::queue
