// The keys that a client's tasks, and other callers that can be cancelled, are writing. Any thread
// may use it.
//
// A call takes a while to notice that it was interrupted, and only then are its writes among the
// AbandonedWrites. A later write of such a key waits for that.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/mutex.h"
#include "leasehold/client.h"
#include "rpc/executor.h"

namespace leasehold::client {

class TaskWrites {
 public:
  // Lists the keys for as long as it lasts, if this caller can be cancelled.
  class Listed {
   public:
    Listed(TaskWrites& writes, Keys keys);
    Listed(const Listed&) = delete;
    Listed& operator=(const Listed&) = delete;
    ~Listed();

   private:
    TaskWrites& writes_;
    const rpc::Cancelled* writer_ = rpc::this_thread.cancelled;
    Keys keys_;
  };

  // These return once no interrupted call is writing those keys, or any with that prefix.
  void await_interrupted(Keys keys) const;
  void await_interrupted(std::string_view prefix) const;

 private:
  struct Write {
    std::string_view key;
    const rpc::Cancelled* writer;
  };
  // By the key's hash, so that listing one allocates nothing.
  using ByKey = absl::flat_hash_map<uint64_t, absl::InlinedVector<Write, 1>>;

  void await(absl::FunctionRef<bool(const ByKey&)> has_interrupted) const;

  mutable Mutex mutex_;
  ByKey by_key_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> empty_{true};
};

}  // namespace leasehold::client
