// The writes that were sent, and then interrupted or given up. Any thread may use it.
//
// Invariant: such a write never lands on top of a later write of its key by this client. The later
// one first has the key's head fence it off. Time alone ends none, since its bytes may be on a slow
// link for any length of it.
#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "rpc/endpoint.h"
#include "rpc/executor.h"

namespace leasehold::client {

// A write's last attempt.
struct SentWrite {
  wire::Recall fence(std::string_view key, Term term, const rpc::Endpoint& head) const {
    return {key, term, id, 0, head.incarnation() == incarnation ? floor : 0};
  }

  uint64_t id = 0;
  Version floor = 0;
  uint64_t incarnation = 0;  // Of the process that it went to.
};

class AbandonedWrites {
 public:
  struct Write {
    std::string key;
    SentWrite sent;
  };

  // It is old from `until`, and the janitor then fences it off.
  void add(std::string_view key, const SentWrite& sent, Time until, Time now);
  // Each is given again after a while, unless it has been fenced off by then.
  std::vector<Write> take_old(Time now);
  std::vector<SentWrite> writes_of(std::string_view key) const;
  std::vector<std::string> keys_with(std::string_view prefix) const;
  void note_fenced(std::string_view key, uint64_t id);
  bool empty() const { return keys_ == 0; }

 private:
  struct OfKey {
    std::vector<SentWrite> sent;
    Time until{0};
  };

  mutable Mutex mutex_;
  std::map<std::string, OfKey, std::less<>> by_key_ ABSL_GUARDED_BY(mutex_);
  Time looked_at_ ABSL_GUARDED_BY(mutex_){0};
  std::atomic<size_t> keys_{0};
};

class Core;

// Starts a task that fences off the writes that have grown old, if there are any. Gives when to
// call it again.
Time fence_old_writes(Core& core, rpc::Executor& executor);

}  // namespace leasehold::client
