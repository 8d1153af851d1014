// The tokens that the program has asked for. To release one is to release its lease, which counts a
// whole read and spares open views. Any thread may use this.
//
// Invariant: each token that was shown names its lease through all renewals. When a lease on a
// `reads` object has gone, its tokens still tell of its count, until kRemembered others do.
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

  struct Released {
    std::optional<ReadOutcome> outcome;  // Nothing if the lease is not known here.
    bool is_done = false;                // Otherwise the token is yet to be sent to its node.
  };

  void add(const wire::TokenBytes& token, Holding& holding);
  // As their holding is destroyed. `fate` is null if it was never read.
  void retire(std::span<const wire::TokenBytes> tokens, bool is_counted,
              const std::shared_ptr<Counts::Fate>& fate);
  Released release(const wire::TokenBytes& token);

 private:
  Mutex mutex_;  // A holding's lock may be taken under it.
  absl::flat_hash_map<wire::TokenBytes, Holding*> holdings_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<wire::TokenBytes, std::shared_ptr<Counts::Fate>> retired_
      ABSL_GUARDED_BY(mutex_);
  std::deque<wire::TokenBytes> oldest_first_ ABSL_GUARDED_BY(mutex_);  // Those of `retired_`.
};

}  // namespace leasehold::client
