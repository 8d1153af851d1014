// The bounds that a process gives its placed puts. A node that is past them refuses the put, and
// the writer then asks a few chains how they stand. The bounds follow those, so where all are alike
// a put stays on its host, and asks nobody. Any thread may use it.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "base/outlook.h"
#include "client/placement/avoided.h"

namespace leasehold::client {

// What a chain has said of itself.
struct Standing {
  NodeSet nodes;
  Outlook outlook;       // The worst of its nodes that answered.
  bool is_whole = true;  // All of them did.
  bool is_home = false;  // The writer would use it, were all alike.
};

struct Comparison {
  // `slow_until` is that of the last comparison.
  static Comparison of(std::span<const Standing> chains, Time now, Time slow_until = Time::min());

  Spill bounds = Spill::at_any_risk();
  // If a home was past the bounds, the chains that were within them.
  std::vector<NodeSet> better;
  Time made_at = Time::min();
  // A slow home looks idle as soon as it has been left, and each try of it costs a whole wait.
  Time slow_until = Time::min();
};

class Spilling {
 public:
  // While its puts leave their host, a process compares the chains again at most this often.
  static constexpr Duration kRecheck = 200ms;

  // The last comparison, with bounds that are stricter the longer ago that was.
  Comparison last(std::string_view prefix, Time now) const;
  // True for one caller, once it is time to compare again.
  bool take_recheck(std::string_view prefix, Time now);
  void note(std::string_view prefix, Comparison comparison, Duration took = 0s);

 private:
  // Each job has room of its own on a node. A prefix's first part stands for its job.
  struct Job {
    std::optional<uint64_t> name;
    Comparison comparison;
    Time recheck_at = kNever;
  };

  mutable Mutex mutex_;
  std::array<Job, 16> jobs_ ABSL_GUARDED_BY(mutex_);  // By the hash.
};

}  // namespace leasehold::client
