// The taker's side of its leases on items. They go to whichever node heads an item's partition now.
//
// Invariant: the last word that this process sends of an item that it hands back is that it does.
#pragma once

#include <map>

#include "base/clock.h"
#include "base/mutex.h"
#include "client/router.h"
#include "rpc/executor.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

class Call;
class Core;

// Those of one batch.
class Claims {
 public:
  enum class State : uint8_t { kHeld, kReturning, kReturned, kDone };

  Claims(std::string_view queue, Duration ttl) : queue_(queue), ttl_(ttl) {}

  void add(const wire::Held& lease);
  State state(size_t index) const;
  void mark_done(size_t index);
  void mark_returning(bool unread);  // Every item that is still held.
  void forget(State state);          // Leaves those in that state to expire.

  // Hands back what is to be and, with `renew`, renews the rest. False if any is still to do.
  bool send(Call& call, bool renew);
  bool holds_any() const;
  Duration ttl() const { return ttl_; }

 private:
  struct Claim {
    wire::Held lease;
    State state = State::kHeld;
  };

  const std::string queue_;
  const Duration ttl_;
  mutable Mutex mutex_;
  std::vector<Claim> claims_ ABSL_GUARDED_BY(mutex_);
  bool renewing_ ABSL_GUARDED_BY(mutex_) = false;
};

// A background task, started by the first take that gets anything.
class Renewer {
 public:
  explicit Renewer(Core& core) : core_(core) {}
  // Makes a last, brief attempt to hand things back.
  ~Renewer();

  // Renews the claims from `due` on, and hands back those that are marked, until none is left.
  void keep(const std::shared_ptr<Claims>& claims, Time due);
  void drop(const std::shared_ptr<Claims>& claims);
  // Tells the node that the reply to that take will not be read.
  void abandon(Endpoint& node, std::string_view queue, uint64_t claim);

 private:
  struct Kept {
    uint64_t number;  // They are renewed in this order.
    Time due;
    Time failing_since = kNever;
  };
  struct Abandoned {
    Endpoint* node;
    std::string queue;
    uint64_t claim;
    int attempts = 0;
  };

  void wake_by(Time when) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run();
  void renew_due(Time by);
  void send_abandoned();

  Core& core_;
  Mutex mutex_;

  std::map<std::shared_ptr<Claims>, Kept> kept_ ABSL_GUARDED_BY(mutex_);
  std::vector<Abandoned> abandoned_ ABSL_GUARDED_BY(mutex_);
  Time next_ ABSL_GUARDED_BY(mutex_) = kNever;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t batches_ ABSL_GUARDED_BY(mutex_) = 0;
  std::shared_ptr<rpc::Task> task_ ABSL_GUARDED_BY(mutex_);
  rpc::Executor executor_;
};

}  // namespace leasehold::client
