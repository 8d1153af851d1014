// Lookups and leases. Read leases are local to the node that grants them. Other copies hear of them
// only as hints, so that they do not take a popular object for an unread one.
#pragma once

#include "cluster/chain.h"
#include "cluster/mirrors.h"
#include "cluster/queries.h"
#include "lease/token.h"

namespace leasehold::cluster {

class Reads {
 public:
  using Status = wire::Status;

  Reads(Replica& replica, Chain& chain, const lease::TokenSigner::Secret& secret)
      : mirrors(replica),
        queries(replica, chain),
        replica_(replica),
        chain_(chain),
        signer_(secret) {}

  // The grant's token is still to be signed.
  Status lookup(Context& context, const wire::Lookup& request, uint64_t hash,
                const std::weak_ptr<Outlet>& asker, wire::Grant& grant);
  // Another lease like the one just `granted`. The lock must have been held since.
  wire::TokenBytes grant_again(Context& context, const Key& key, const wire::TokenBytes& granted);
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
  uint64_t foreign_tokens() const { return foreign_tokens_; }
  uint64_t damaged_tokens() const { return damaged_tokens_; }

  Mirrors mirrors;
  Queries queries;

 private:
  Status find(const Locked& at, const Key& key, store::Object& object);
  static void send_hint(const Locked& at, const Key& key, store::Object object, int8_t change);
  wire::TokenBytes grant_on(const Locked& at, const Key& key, store::Object object);
  wire::TokenBytes token_for(const store::Shard& shard, store::Object object,
                             uint64_t sequence) const;

  Replica& replica_;
  Chain& chain_;
  lease::TokenSigner signer_;
  std::atomic<uint64_t> foreign_tokens_{0};
  std::atomic<uint64_t> damaged_tokens_{0};
};

}  // namespace leasehold::cluster
