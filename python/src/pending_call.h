// A call that a coroutine awaits. It runs as a task of its client's executor, which never takes the
// GIL: what needs Python is done on the event loop's thread, when a mailbox wakes that.
#pragma once

#include <absl/functional/function_ref.h>
#include <nanobind/nanobind.h>

#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/forks.h"
#include "client/core/belief.h"
#include "inner_call.h"
#include "leasehold/client.h"
#include "rpc/executor.h"

namespace leasehold::python {

// Has a callback run with the GIL. False if it raised, or was not run, which ends the call.
using WithGil = absl::FunctionRef<bool(absl::FunctionRef<void()>)>;

// About what it takes to wake the executor and then the event loop. Each polls for the other so
// long.
inline constexpr Duration kTwoWakeUps = 80us;

// The thread that runs one client's awaited calls, in the process that made it.
struct Engine {
  static std::shared_ptr<Engine> make(const Client& client);
  bool inherited() const { return forks != forks_so_far(); }

  const Client client;  // It outlives the executor, which may be holding its connections.
  const uint64_t forks = forks_so_far();
  rpc::Executor executor{kTwoWakeUps};
};

class Mailbox;

struct CameLate : std::exception {};

class PendingCall {
 public:
  // An operation of operation.h, whatever its type.
  class Steps {
   public:
    virtual ~Steps() = default;
    virtual void run(const Client& client, WithGil with_gil) = 0;
    virtual nanobind::object finish() = 0;  // Null if it is to run again.
  };

  PendingCall(std::shared_ptr<Engine> engine, std::unique_ptr<Steps> steps)
      : engine_(std::move(engine)), steps_(std::move(steps)) {}
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  // `number` is posted to the mailbox whenever poll() has something to do.
  void start(std::shared_ptr<Mailbox> mailbox, uint64_t number, rpc::Task::Kind kind);
  // Runs the callback that the task is waiting for, if any. True once the task has ended.
  bool poll();
  // The same, for a loop that awaits no other call. It first gives a quick task time to end.
  bool poll_briefly();
  void cancel();
  // Once the task has ended, one of these lets go of the arguments. But if finish() raises
  // CameLate, the call is to be started again.
  nanobind::object finish();
  void discard();

 private:
  bool ask_loop(absl::FunctionRef<void()> callback);
  bool watch_for_news();

  std::shared_ptr<Engine> engine_;
  std::unique_ptr<Steps> steps_;
  const client::Belief belief_{engine_->client};
  std::shared_ptr<rpc::Task> task_;
  std::exception_ptr raised_;  // By a callback.
  InnerCall as_inner_call_;
  std::shared_ptr<Mailbox> mailbox_;
  uint64_t number_ = 0;

  std::mutex mutex_;
  std::condition_variable has_ended_;
  const absl::FunctionRef<void()>* callback_ = nullptr;
  std::atomic<bool> watched_{false};  // By poll_briefly(). The task clears it in place of posting.
  bool cancelled_ = false;
  bool ended_ = false;
};

void bind_pending_call(nanobind::module_& module);

}  // namespace leasehold::python
