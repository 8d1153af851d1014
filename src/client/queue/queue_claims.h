// The taker's side of its leases on items. They go to whichever node heads an item's partition now.
//
// Invariant: the last word that this process sends of an item that it hands back is that it does.
#pragma once

#include <absl/functional/function_ref.h>

#include <exception>

#include "base/clock.h"
#include "base/mutex.h"
#include "client/core/router.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

class Call;
class Claims;

// A renewal or a hand-back that is on its way.
struct Word {
  std::shared_ptr<Claims> claims;
  size_t number;
  wire::Held lease;
  Duration ttl;
  bool overtakes;  // A renewal of the same claim may arrive after it.
};
// By the head that each is for, which is null where none is up, in the order of their coming.
using Words = std::vector<std::pair<Endpoint*, std::vector<Word>>>;

// Those of one take, numbered as they were granted.
class Claims : public std::enable_shared_from_this<Claims> {
 public:
  enum class State : uint8_t {
    kHeld,
    kReturning,
    kReturned,
    kDone,
    kOver,  // It was in a share, and its head has said that it is no longer live.
  };

  explicit Claims(std::string_view queue) : queue_(queue) {}
  const std::string& queue() const { return queue_; }

  // Gives the number of a lease that began at `since` or later.
  size_t add(const wire::Held& lease, Duration ttl, Time since);
  // Has that number stand for a later lease on the same item.
  void replace(size_t number, const wire::Held& lease, Duration ttl, Time since);
  State state(size_t number) const;
  Version version(size_t number) const { return lease(number).item.version; }
  wire::Held lease(size_t number) const;
  wire::Held share(size_t number);  // Gives the lease, which is `shared` from then on.
  // For a forked child, which may have inherited the lock held.
  wire::Held inherited(size_t number) const ABSL_NO_THREAD_SAFETY_ANALYSIS;
  void mark_ended(size_t number, State state);  // As done, or as returned.
  void mark_returning(size_t number, wire::Return why);
  void mark_returning(wire::Return why);  // Every item that is still held.
  void forget_held();                     // Leaves them to expire.
  bool holds_any() const;

  // The take ended short of `at_least`, and done() has not been called.
  std::atomic<bool> untried{false};
  std::atomic<bool> detached{false};  // See Batch::detach().
  // The exceptions that its taker was already dealing with, which say nothing of these items.
  int uncaught_at_take = 0;
  std::exception_ptr handled_at_take;

  // Adds the hand-backs to `words`.
  void collect_returns(const Routes& routes, Words& words);
  // These add the renewals which say that the take still waits, or no longer does.
  void collect_waiting(const Routes& routes, Words& words);
  void collect_ending(const Routes& routes, Words& words);
  std::vector<size_t> waiting() const;  // Those whose head may not have heard the latter.
  // Adds what is due for the heads that are not `busy`. Gives when the rest is due for those.
  Time collect_due(const Routes& routes, Time now, absl::FunctionRef<bool(Endpoint*)> busy,
                   Words& words);
  // Gives when the claim is next due. `ttl` is empty if the word may not have arrived.
  Time settle(const Word& word, Time sent, std::optional<Duration> ttl, wire::Standing standing);

  static Time renewal_time(Time since, Duration ttl);

 private:
  struct Claim {
    wire::Held lease;
    Duration ttl;
    Time due;
    State state = State::kHeld;
    int renewing = 0;             // So many renewals are on their way.
    bool waiting = false;         // As far as its head may know.
    Time failing_since = kNever;  // To hand it back.
  };

  static void mark_returning(Claim& claim, wire::Return why);
  void collect(size_t number, Endpoint* head, Words& words) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string queue_;
  mutable Mutex mutex_;
  std::vector<Claim> claims_ ABSL_GUARDED_BY(mutex_);
};

struct Told {
  bool all_heard = true;
  Time next_due = kNever;
};
// Sends them, side by side, and settles each. The other copies are told of the hand-backs too.
Told tell_heads(Call& call, const Words& words);

}  // namespace leasehold::client
