// The leases on `reads` objects whose tokens the program has asked for. To release one by its token
// is a read, if it has been read whole. Any thread may use this.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "base/mutex.h"
#include "wire/messages.h"

namespace leasehold::client {

class Holding;

class ShownTokens {
 public:
  void add(Holding& holding);
  void remove(Holding& holding);
  std::shared_ptr<Holding> holding_of(const wire::TokenBytes& token);

 private:
  Mutex mutex_;  // A holding's lock may be taken under it.
  absl::flat_hash_set<Holding*> holdings_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
