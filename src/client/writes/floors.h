// What one write tells its head so that it takes effect once, however often it is sent. It has no
// I/O. docs/reference/protocol.md explains the fields.
//
// Invariant: an attempt that may have happened has a floor of at least first_floor(), and a later
// attempt at the same process and term has no lower floor than it.
#pragma once

#include "wire/messages.h"
#include "wire/recent_writes.h"

namespace leasehold::client {

class Floors {
 public:
  Term term() const { return term_; }
  Version floor() const { return floor_; }
  Version first_floor() const { return first_floor_; }
  uint64_t incarnation() const { return incarnation_; }
  Term first_term() const { return first_term_; }
  // Whether an attempt may have happened, and a version that it would be above.
  bool in_doubt() const { return first_floor_ != 0; }
  Version lowest() const { return std::max(first_floor_, first_version(first_term_)); }

  void enter(Term term) {
    if (std::exchange(term_, term) != term) least_floor_ = doubtful_floor_ = 0;
  }

  // The ticks are an estimate, and may be ahead. A retry then waits for the node to reach the floor
  // of the attempt before it, or its fence would not stop that one.
  void begin_attempt(uint64_t incarnation, uint64_t ticks) {
    if (std::exchange(incarnation_, incarnation) != incarnation) doubtful_floor_ = 0;
    floor_ = std::max({first_version(term_) + ticks, least_floor_, doubtful_floor_});
  }

  void may_have_happened() {
    // An estimate for an earlier process may have been above this floor.
    if (first_floor_ == 0 || floor_ < first_floor_) first_floor_ = floor_;
    doubtful_floor_ = floor_;
  }

  // If no other attempt is in doubt, the write has that version or none. A head may have given it
  // in a later term than the floor's, which the next head's log may not reach back to.
  void on_unsure(Version version) {
    if (!in_doubt()) first_term_ = static_cast<Term>(version >> kTermShift);
  }

  void none_happened() { first_floor_ = 0; }

  // Gives the floor that a node had asked for before in this term, or 0.
  Version on_stale(Version wanted) { return std::exchange(least_floor_, wanted); }

  // Its floors come from the client's map, which may have been long out of date. This says whether
  // the write, whose call is that old, is newer than they made it seem.
  bool on_too_old(const wire::RecentWrites& recent, Duration age) {
    if (recent.term <= first_term_ || first_version(recent.term) <= first_floor_ ||
        !recent.covers(age))
      return false;
    first_term_ = recent.term;
    return true;
  }

 private:
  Term term_ = 0;
  Term first_term_ = 0;
  Version floor_ = 0;
  Version least_floor_ = 0;
  Version first_floor_ = 0;
  // The floor of the last attempt that may still arrive, and the process that it was sent to.
  Version doubtful_floor_ = 0;
  uint64_t incarnation_ = 0;
};

}  // namespace leasehold::client
