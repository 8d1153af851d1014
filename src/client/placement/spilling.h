// The bounds that a process gives its placed puts. A node that is past them refuses the put, and
// the writer then asks a few chains how they stand. The bounds follow those, so where all are alike
// a put stays on its host, and asks nobody. Any thread may use it.
#pragma once

#include <span>
#include <string_view>

#include "base/outlook.h"
#include "base/units.h"
#include "client/placement/avoided.h"

namespace leasehold::client {

// What a chain has said of itself.
struct Standing {
  NodeSet nodes;
  Outlook outlook;       // The worst of its nodes that answered.
  bool is_whole = true;  // All of them did.
  bool is_home = false;  // The writer would use it, were all alike.
  size_t scope = 0;      // See wire::NodeOutlook.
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
  // It holds for every prefix that begins with that many of the same bytes.
  size_t scope = std::string_view::npos;
  // Of the map whose chains it stands for. It has none if it left out some that were avoided.
  std::optional<uint32_t> epoch = 0;
  bool found_alike = false;  // A chain had turned a put away, and no other was better.
};

class Spilling {
 public:
  // While its puts leave their host, a process compares the chains again at most this often.
  static constexpr Duration kRecheck = 200ms;

  // Each job has room of its own on a node, and each host has homes of its own. Chains that
  // are alike for a large value may differ for a smaller one.
  struct Aim {
    uint64_t whole_mib() const { return size / kMiB; }

    std::string_view prefix;
    std::string_view host;
    uint64_t size = 0;
    uint32_t epoch = 0;  // Of the map.
    bool single = false;
  };

  // The last comparison, with bounds that are stricter the longer ago that was.
  Comparison last(const Aim& aim, Time now) const;
  // True for one caller, once it is time to compare again.
  bool take_recheck(const Aim& aim, Time now);
  void note(const Aim& aim, Comparison comparison, Duration took = 0s);

 private:
  struct Entry {
    bool has_room_of(const Aim& aim) const {
      return aim.prefix.substr(0, comparison.scope) == start && aim.host == host &&
             aim.single == single;
    }
    bool is_for(const Aim& aim) const { return has_room_of(aim) && whole_mib <= aim.whole_mib(); }

    std::string start;
    std::string host;
    uint64_t whole_mib;
    Comparison comparison;
    Time recheck_at = kNever;
    bool single = false;
  };

  mutable Mutex mutex_;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // The newest is first.
};

}  // namespace leasehold::client
