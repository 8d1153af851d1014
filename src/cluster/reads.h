// Lookups and leases. Read leases are local to the node that grants them. Other copies hear of them
// only as hints, so that they do not take a popular object for an unread one.
#pragma once

#include "cluster/chain.h"
#include "lease/token.h"

namespace leasehold::cluster {

// A mirror is stored under its key and version together, apart from the partitions.
std::string mirror_key(std::string_view key, Version version);

class Reads {
 public:
  using Status = wire::Status;

  Reads(Replica& replica, Chain& chain, const lease::TokenSigner::Secret& secret)
      : replica_(replica), chain_(chain), signer_(secret) {}

  // The grant's token is still to be signed.
  Status lookup(Context& context, const wire::Lookup& request, uint64_t hash,
                const std::weak_ptr<Outlet>& asker, wire::Grant& grant);
  void sign(wire::TokenBytes& bytes) const;
  std::optional<lease::Token> open(const wire::TokenBytes& bytes);
  // Says whether that was the object's last holder.
  bool release(Context& context, const lease::Token& token, bool verified);
  Status renew(Context& context, wire::TokenBytes& token);
  Status contains(Context& context, std::string_view key);
  // What a reply of kAbsent says with it. See wire::Concede.
  Version absent_up_to(Context& context, std::string_view key);
  Status concede(Context& context, const wire::Concede& request);
  void watch(Context& context, const wire::Watch& request, Waiter waiter);
  Status list(Context& context, const wire::List& request, wire::Listing& listing);
  void take_hint(Context& context, const wire::Hint& hint);
  // Call while a mirror's bytes arrive, so that no one else fetches it meanwhile.
  void extend_claim(Context& context, const Upload& upload);
  // Stores a mirror, or gives up the claim to fetch it.
  void store_mirror(Context& context, Upload upload);

  uint64_t foreign_tokens() const { return foreign_tokens_; }
  uint64_t damaged_tokens() const { return damaged_tokens_; }

 private:
  // A client is fetching a mirror. That ends with its connection, or when its bytes stop coming.
  struct Claim {
    std::weak_ptr<Outlet> outlet;
    Time until;
  };
  using Claims = absl::flat_hash_map<uint64_t, Claim>;

  static Status find(const Locked& at, const Key& key, store::Object& object);
  Status find_mirror(const Locked& at, const Key& key, const std::weak_ptr<Outlet>& asker,
                     store::Object& object);
  static void send_hint(const Locked& at, const Key& key, store::Object object, int8_t change);
  wire::TokenBytes token_for(const store::Shard& shard, store::Object object,
                             uint64_t sequence) const;

  Replica& replica_;
  Chain& chain_;
  lease::TokenSigner signer_;
  std::array<Claims, store::kShards> claims_;  // Each under its shard's lock.
  std::atomic<uint64_t> foreign_tokens_{0};
  std::atomic<uint64_t> damaged_tokens_{0};
};

}  // namespace leasehold::cluster
