// What clients asked and were told, and the check that each key's story could have happened. It
// knows nothing of the system but what the promises say.
//
// A key is linearizable if its calls have an order, within their times, in which a single register
// would give the same answers. A call with no answer takes effect once, at any later time, or
// never. A value may read as missing only with an excuse from before the answer, and must then stay
// missing, unless an operator goes back to older copies. The newest value on those may then return.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "world.h"

namespace leasehold::sim {

struct Call {
  enum class Kind : uint8_t { kPut, kRemove, kGet };
  enum class Answer : uint8_t {
    kNone,
    kYes,      // Stored, removed or found.
    kNo,       // The key was there for an if-absent put, or missing for the others.
    kRefused,  // Nothing was done.
  };

  Kind kind = Kind::kGet;
  Answer answer = Answer::kNone;
  Time began{0};
  Time ended = kNever;
  uint64_t value = 0;  // Names the bytes. Each put has its own.
  Version version = 0;
  Retention retention;
  bool if_absent = false;
  bool found_full = false;

  std::string text() const;
};

struct AcknowledgedRead {
  Version version = 0;
  Time at{0};
};

// An operator's choice of older copies.
struct Reversion {
  Time at;
  Version first_after;  // A put with this version, or a higher one, was stored since.
  // The key's newest version on the copies that remained, and any newer that one had only staged.
  std::set<Version> survivors;
};

struct KeyHistory {
  std::deque<Call> calls;
  std::multimap<Version, Time> evictions;  // On any copy.
  // When each call began that gave a program the value or a lease, unless its node heard in time
  // that the lease was given back.
  std::multimap<Version, Time> had;
  std::multimap<Version, Time> verified_reads;  // When each lease's count first came to a node.
  // As programs saw them: when each get that hit began, or a lease that was read whole was
  // released with the answer true.
  std::multimap<Version, Time> whole_reads;
  // The same for those that could not be told whether they had counted. They are not in the above.
  std::multimap<Version, Time> unconfirmed_reads;
  std::map<uint64_t, AcknowledgedRead> acknowledged_reads;  // By the id of the count.
  std::vector<Time> losses;                                 // Counted ones, of the key's partition.
  std::vector<Reversion> reversions;  // Those at which an operator chose the older copies.

  // Whether an operator had by then undone version `lost`, which no copy had, and `older` was left.
  // They may be attempts of one put: a head that is cut off cannot tell if its own was
  // acknowledged.
  bool went_back(Version lost, Version older, Time by) const;
};

struct History {
  std::map<std::string, KeyHistory, std::less<>> keys;
  bool never_full = false;
  Duration clock_jumps{0};  // The sum of all forward steps, by which a ttl may end early.
};

// Reports the first broken promise to `world`.
void check(const History& history, World& world);

}  // namespace leasehold::sim
