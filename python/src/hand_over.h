// Decides when the reads of a call count: as it returns, or once aio.call has been awaited.
#pragma once

#include "call_scope.h"

namespace leasehold::python {

// Of the aio.call that this thread works for, or null.
CallScope* current_scope();

// The last step of a call that returns values. It raises instead if Ctrl-C or a cancellation has
// come, and otherwise has the reads counted as soon as the values have arrived.
void hand_over(HeldReads reads);
// For values that have arrived already.
void count_or_hold(HeldReads reads);

// The first step of a call, so that it sees the effect of this thread's earlier reads. It raises
// if a cancellation has come.
void begin_call();
// The same for a write, which must find gone what this thread has used up.
void begin_call(const Client& client, const Discarded& discarded);

// For an awaited call that is beginning. If this thread works for an aio.call, its cancellation
// runs `stop`, or raises here if it has come.
void stop_with_outer_call(InnerCall& call, std::function<void()> stop);
// For one that has ended.
void raise_if_stopped(const InnerCall& call);

// The present asyncio task, or the one that this thread works for, or else the thread. A function
// that holds its reads is one reader, even with tasks of its own.
client::Reader reader_of_caller();
client::Reader reader_outside_tasks();

// While it lasts, the client hears at once if the aio.call that this thread works for is cancelled.
// Its later writes then cannot be overtaken by those of this thread's call. Its leases are the
// caller's.
class Cancellable {
 public:
  Cancellable();
  Cancellable(const Cancellable&) = delete;
  Cancellable& operator=(const Cancellable&) = delete;
  ~Cancellable() { rpc::this_thread.cancelled = outer_; }

 private:
  client::AsReader as_caller_{reader_of_caller()};
  const rpc::Cancelled* outer_ = rpc::this_thread.cancelled;
};

// For ClientOptions::interrupted: runs signal handlers, and looks for a cancellation.
bool interrupted();

void bind_hand_over(nanobind::module_& module);

}  // namespace leasehold::python
