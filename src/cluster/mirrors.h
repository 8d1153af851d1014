// Other nodes' objects, held for the readers on this host.
//
// Invariant: at most one client at a time has the claim to fetch a given mirror, and a node
// is only ever sent to the mirror of one that enlisted before it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/types.h"

namespace leasehold::cluster {

// A mirror is stored under its key and version together, apart from the partitions.
std::string mirror_key(std::string_view key, Version version);

class Mirrors {
 public:
  explicit Mirrors(Replica& replica) : replica_(replica) {}

  // The first client to miss gets kAbsent, and with it the claim. The rest get kBusy.
  wire::Status find(const Locked& at, const Key& key, const std::weak_ptr<Outlet>& asker,
                    store::Object& object);
  bool claimed(const Locked& at, const Key& key) const {
    return claims_[at.shard.number()].contains(key.hash);
  }
  // Call while a mirror's bytes arrive, so that no one else fetches it meanwhile.
  void extend_claim(Context& context, const Upload& upload);
  // Stores a mirror, or gives up the claim to fetch it.
  void finish(Context& context, Upload upload);
  // Places a node in the tree of those that fetch one version. For this node, it renews the claim.
  wire::Feeder enlist(Context& context, const wire::Enlist& request);

 private:
  // A client is fetching a mirror. That ends with its connection, or when its bytes stop coming.
  struct Claim {
    std::weak_ptr<Outlet> outlet;
    Time until;
  };
  using Claims = absl::flat_hash_map<uint64_t, Claim>;
  // The nodes that are fetching a version, in the order in which they said so.
  struct Roster {
    std::vector<NodeId> nodes;
    Time until;
  };
  using Rosters = absl::flat_hash_map<uint64_t, Roster>;

  static wire::Feeder place(Rosters& rosters, uint64_t hash, NodeId node, Time now);

  Replica& replica_;
  std::array<Claims, store::kShards> claims_;    // Each under its shard's lock.
  std::array<Rosters, store::kShards> rosters_;  // Likewise.
};

}  // namespace leasehold::cluster
