// Other nodes' objects, held for the readers on this host.
//
// Invariant: at most one client at a time has the claim to fetch a given mirror.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/replica.h"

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

 private:
  // A client is fetching a mirror. That ends with its connection, or when its bytes stop coming.
  struct Claim {
    std::weak_ptr<Outlet> outlet;
    Time until;
  };
  using Claims = absl::flat_hash_map<uint64_t, Claim>;

  Replica& replica_;
  std::array<Claims, store::kShards> claims_;  // Each under its shard's lock.
};

}  // namespace leasehold::cluster
