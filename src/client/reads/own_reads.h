// Brings a client's counts to the heads.
//
// Invariant: whatever makes a read count returns only once the count is answered, on any thread and
// whatever interrupts it. Only a long outage ends the wait. Unless the count is given up, the
// janitor then goes on sending it, as does any later call that touches the key.
#pragma once

#include "client/core/call.h"
#include "client/reads/counts.h"

namespace leasehold::client {

// While one exists, this thread's gets do not wait out an outage with counts that no node can have
// taken. Those come too late, so that an event loop can await another get and run meanwhile.
class WillGetAgain {
 public:
  explicit WillGetAgain(bool will) : outer_(std::exchange(holds, will)) {}
  WillGetAgain(const WillGetAgain&) = delete;
  WillGetAgain& operator=(const WillGetAgain&) = delete;
  ~WillGetAgain() { holds = outer_; }

  static constinit thread_local bool holds;

 private:
  bool outer_;
};

// For counts that have just been added.
void await_counts(Core& core, const Counts::Tickets& tickets);
// For one that another thread has added, and may still be waiting for.
void await_fate(const Counts::Fate& fate);
// For new ones that nobody waits for.
void leave_counts_to_janitor(Core& core, const Counts::Tickets& tickets);
// await_counts() may be called from any destructor. A binding sets this once, to let go of its
// interpreter.
inline void (*around_awaiting_counts)(absl::FunctionRef<void()>) =
    [](absl::FunctionRef<void()> wait) { wait(); };

// Sends them until each is answered, or the call ends.
Result<> deliver_counts(Call& call, Counts::Tickets tickets);
// Starts a task for each batch of counts whose answers are overdue. Gives when to call it again.
Time resend_counts(Core& core, rpc::Executor& executor);
// Delivers all counts, as the client closes.
void deliver_last_counts(Core& core);
// The same for all the counts of those keys, which costs little if they have none. If it fails,
// Counts::has_any_for() tells which keys are affected.
Result<> settle_own_reads(Call& call, std::span<const uint64_t> hashes);

}  // namespace leasehold::client
