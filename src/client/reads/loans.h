// Unread leases whose reads any lookup of their client may have. Any thread may use this.
//
// Invariant: a loan ends only when no other read can come of it. So no lookup that has passed it is
// under way, and each lease granted meanwhile has ended unread.
#pragma once

#include <absl/container/btree_map.h>

#include "client/reads/own_leases.h"

namespace leasehold::client {

class Loans {
 public:
  // A lookup keeps one for each loan that it has passed, until its own end.
  using Pass = std::shared_ptr<const void>;

  void lend(const Holding& lease);
  bool is_taken(const Holding& lease);   // By a lease that is held, or was read.
  bool take_back(const Holding& lease);  // False if it must stay lent.

  // Gives how many a lookup may pass in that process of a node.
  uint32_t pass(uint64_t hash, Version version, uint64_t incarnation, std::vector<Pass>& passes);
  void note_grant(const Holding& lease);
  void note_end(const Holding& lease);  // As it is destroyed.

 private:
  struct Loan {
    bool is_taken() const;

    const Holding* lease = nullptr;
    std::vector<const Holding*> takers;
    bool was_read = false;
    Pass pass = std::make_shared<char>();
  };
  using ByHash = absl::btree_multimap<uint64_t, Loan>;

  ByHash::iterator find(const Holding& lease) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void for_each_on(uint64_t hash, Version version, absl::FunctionRef<void(Loan&)> visit);

  Mutex mutex_;  // A holding's lock may be taken under it.
  ByHash loans_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> size_{0};
};

}  // namespace leasehold::client
