// Decides when the reads of a call count: as it returns, or once aio.call has been awaited.
#pragma once

#include "call_scope.h"

namespace leasehold::python {

// Of the aio.call that this thread works for, or null.
CallScope* current_scope();

// The last step of a call that returns values. It raises instead if Ctrl-C or a cancellation has
// come, and otherwise has the reads counted, as in count_for().
nanobind::object hand_over(nanobind::object result, HeldReads reads);
// Its first part. True if the function that this thread works for has taken the reads.
bool leave_to_function(nanobind::handle result, HeldReads& reads);
// For values that the program can reach already.
void count_or_hold(nanobind::object results, HeldReads reads);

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

// While it lasts, the client hears at once if the aio.call that this thread works for is cancelled.
// Its later writes then cannot be overtaken by those of this thread's call.
class Cancellable {
 public:
  Cancellable();
  Cancellable(const Cancellable&) = delete;
  Cancellable& operator=(const Cancellable&) = delete;
  ~Cancellable() { rpc::this_thread.cancelled = outer_; }

 private:
  const rpc::Cancelled* outer_ = rpc::this_thread.cancelled;
};

// While it lasts, this thread's calls do not hear that its function has been cancelled.
class Uncancellable {
 public:
  Uncancellable();
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable();

 private:
  CallScope* scope_;
};

// For ClientOptions::interrupted: runs signal handlers, and looks for a cancellation.
bool interrupted();

void bind_hand_over(nanobind::module_& module);

}  // namespace leasehold::python
