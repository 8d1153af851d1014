// What a process remembers in order to choose where its writes go, and where its takers wait: on
// its own host if that has a node, and away from what has lately been silent or full. Nothing in
// this folder has I/O. Any thread may use it.
#pragma once

#include "client/placement/chains.h"
#include "client/placement/fresh_keys.h"
#include "client/placement/patience.h"
#include "client/placement/spilling.h"

namespace leasehold::client {

// For each member, whether it may hold a share of a limit. Only heads are given items, and the few
// partitions of a replica set's tail would grow too large to repair.
std::vector<bool> may_hold_a_share(const Routes& routes);

class Placement {
 public:
  using Members = MemberList;

  Placement(uint64_t salt, std::string host) : salt_(salt), host_(std::move(host)) {}

  // They are worked out once for each map.
  std::shared_ptr<const Chains> chains(const std::shared_ptr<const Routes>& routes,
                                       bool single = false) const;

  Members nearest_first(const Routes& routes) const;  // Those that are up.
  // The same, for a writer. The first changes from turn to turn.
  Members homes(const Routes& routes) const;
  // The same for a queue with a limit, but the first `holders` are the same for every client.
  Members homes_within_limit(const Routes& routes, std::string_view queue, size_t holders) const;

  void avoid(const NodeSet& nodes, Duration time, uint64_t size = 0);
  // For a request that has failed. One that was interrupted or refused says nothing of its node.
  void avoid_if_silent(NodeId node, const Error& failure);
  bool avoids(NodeId node) const { return avoided.has({node}, boot_time()); }
  bool avoids_any() const { return avoided.any(boot_time()); }

  // How long a queue's put of that size may go unanswered before it is made elsewhere, while the
  // cluster is calm. Each flow adds its allowance for lateness.
  Duration silence_timeout(uint64_t bytes) const;
  void note_put(uint64_t bytes) { bytes_put_.fetch_add(bytes, std::memory_order_relaxed); }

  // What one take leaves to the next.
  struct Taker {
    // A take that follows an empty one keeps its place in line, or short waits would never win.
    Time waiting_since{0};
    NodeId supplier = 0;  // Of the last items that were offered to it while it waited.
  };
  Taker begin_take(std::string_view queue, Time now) const;
  void end_take(std::string_view queue, Taker taker, bool empty, Time now);
  // Writers stay with a node for a while. So of those that are equally near, it is the supplier.
  std::optional<uint16_t> where_to_wait(const Routes& routes, NodeId supplier,
                                        uint64_t random) const;

  Avoided avoided;
  Avoided slow_for_weights;  // A publish saturates links, and so finds chains late that are well.
  FreshKeys fresh_keys;
  Patience patience;
  Spilling spilling;

 private:
  struct LastTake {
    uint64_t queue = 0;  // The hash of its name.
    Taker taker;
    Time place_kept_until{0};
  };

  // It rises with the bytes put, so that a writer with no node of its own fills none.
  uint64_t turn(const Routes& routes) const;
  // Says whether any is near.
  bool prefer(const Routes& routes, std::span<uint16_t> members, uint64_t turn) const;

  const uint64_t salt_;
  const std::string host_;
  std::atomic<uint64_t> bytes_put_{0};
  mutable Mutex mutex_;
  mutable std::array<std::shared_ptr<const Chains>, 2> chains_ ABSL_GUARDED_BY(mutex_);
  std::array<LastTake, 16> last_takes_ ABSL_GUARDED_BY(mutex_);  // By the hash.
};

}  // namespace leasehold::client
