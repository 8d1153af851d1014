// The tokens of leases on `reads` objects that the program has asked for. To release one is a read,
// if its lease has been read whole. Any thread may use this.
//
// Invariant: each token that was shown names its lease through all renewals. When the lease has
// gone, its tokens still tell of a read that did not count, until kRemembered others do.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/mutex.h"
#include "client/reads/counts.h"
#include "wire/messages.h"

namespace leasehold::client {

class Holding;

class ShownTokens {
 public:
  static constexpr size_t kRemembered = 65536;

  void add(const wire::TokenBytes& token, Holding& holding);
  // As their holding is destroyed. `outcome` is null if it was never read.
  void retire(std::span<const wire::TokenBytes> tokens, const Counts::Outcome& outcome);
  // Counts the read of the lease that `token` names, if that is due, and says how it went.
  ReadOutcome count(const wire::TokenBytes& token);

 private:
  Mutex mutex_;  // A holding's lock may be taken under it.
  absl::flat_hash_map<wire::TokenBytes, Holding*> holdings_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<wire::TokenBytes, Counts::Outcome> uncounted_ ABSL_GUARDED_BY(mutex_);
  std::deque<wire::TokenBytes> oldest_first_ ABSL_GUARDED_BY(mutex_);  // Those of `uncounted_`.
};

}  // namespace leasehold::client
