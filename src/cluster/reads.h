// Lookups and leases. Read leases are local to the node that grants them. Other copies hear of them
// only as hints, so that they do not take a popular object for an unread one.
#pragma once

#include "cluster/earmarks.h"
#include "cluster/holders.h"
#include "cluster/types.h"
#include "lease/token.h"

namespace leasehold::cluster {

// Fills in where the bytes are and how to check them: all of a grant but its lease.
void describe_for_reader(const store::Shard& shard, store::Object object, wire::Grant& grant);

class Reads {
 public:
  // For kAbsent and kBusy, `version` is what the reply says with it. See wire::Search.
  struct Answer {
    Status status;
    Version version = 0;
  };

  Reads(Replica& replica, Earmarks& earmarks, const lease::TokenSigner::Secret& secret)
      : holders(replica.store().options().timing.span(), replica.clock().now()),
        replica_(replica),
        earmarks_(earmarks),
        signer_(secret) {}

  // The grant's token is still to be signed.
  Answer lookup(Context& context, const wire::Lookup& request, uint64_t hash, wire::Grant& grant);
  // False while a put needs the object as a victim.
  bool grant_lease(const Locked& at, store::Object object, wire::Grant& grant) const;
  // Grants `count` more leases like the one just `granted`, with the sequence numbers after its
  // own. The lock must have been held since.
  void grant_more(Context& context, const Key& key, const wire::TokenBytes& granted,
                  uint32_t count);
  // Also counts the lease, of an object of `size` bytes, against that account of `holders`.
  void sign(wire::TokenBytes& bytes, uint16_t account, uint64_t size);
  std::optional<lease::Token> open(const wire::TokenBytes& bytes);
  // Releases tokens of one slot, generation and holder, and says whether they were its last
  // holders.
  bool release(Context& context, std::span<const lease::Token> tokens);
  // It says the same.
  bool count(Context& context, const wire::Count& request, Waiter waiter);
  void claim(Context& context, const lease::Token& token, const wire::Release& request);
  Status renew(Context& context, wire::TokenBytes& token, uint16_t account);
  Answer contains(Context& context, const wire::Contains& request);
  Status concede(Context& context, const wire::Concede& request);
  void watch(Context& context, const wire::Watch& request, Waiter waiter);

  uint64_t foreign_tokens() const { return foreign_tokens_; }
  uint64_t damaged_tokens() const { return damaged_tokens_; }

  Holders holders;

 private:
  wire::TokenBytes token_for(const store::Shard& shard, store::Object object,
                             uint64_t sequence) const;

  Replica& replica_;
  Earmarks& earmarks_;
  lease::TokenSigner signer_;
  std::atomic<uint64_t> foreign_tokens_{0};
  std::atomic<uint64_t> damaged_tokens_{0};
};

}  // namespace leasehold::cluster
