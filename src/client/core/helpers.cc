#include "client/core/helpers.h"

#include <condition_variable>

#include "base/error.h"

namespace leasehold::client {

Result<> run_helpers(Call& call, size_t count, absl::FunctionRef<bool(Call&)> step, size_t copiers,
                     const std::function<bool()>& meanwhile) {
  const std::span<rpc::Executor> threads =
      copiers > 0 ? std::span(call.core().part<HelperThreads>().copiers).first(copiers)
                  : std::span(&call.core().part<HelperThreads>().helpers, 1);
  for (rpc::Executor& thread : threads) LH_TRY(thread.prepare());
  rpc::Task* const caller = rpc::Task::current();
  std::mutex mutex;
  std::condition_variable ended;
  size_t running = count;
  const auto help = [&] {
    const rpc::OwnSteps own_steps;
    for (bool more = true; more && !rpc::Task::current()->interrupted();) {
      Call own(call.core());
      more = step(own);
    }
    const std::lock_guard lock(mutex);
    if (--running == 0) caller != nullptr ? caller->unpark() : ended.notify_one();
  };
  std::vector<std::shared_ptr<rpc::Task>> helpers(count);
  for (size_t i = 0; i < count; ++i)
    helpers[i] =
        threads[i % threads.size()].start(help, rpc::Task::kBusy, rpc::this_thread.cancelled);
  const auto await_end = [&] {
    if (caller != nullptr) rpc::sleep(20ms);
    std::unique_lock lock(mutex);
    return ended.wait_for(lock, caller != nullptr ? 0ms : 20ms, [&] { return running == 0; });
  };
  bool interrupted = false;
  for (bool going = true; !await_end();) {
    if (!going) continue;
    if (const rpc::CallersCode callers; meanwhile) going = meanwhile();
    interrupted = call.interrupted(boot_time());
    going = going && !interrupted;
    if (going) continue;
    if (call.core().inherited()) break;  // A signal handler has forked, and they are the parent's.
    for (const auto& helper : helpers) helper->interrupt();
  }
  // The helpers may have heard of a cancellation first.
  if (rpc::is_cancelled() && !std::exchange(interrupted, true)) call.interrupted(boot_time());
  if (interrupted) return Error{Errc::kInterrupted, "interrupted"};
  call.progressed(boot_time());
  return {};
}

Sideline::Sideline(Core& core, std::function<void()> work) : core_(core) {
  ended_ = !core.part<HelperThreads>().helpers.prepare().ok();
  if (ended_) return;
  task_ = core.part<HelperThreads>().helpers.start([this, work = std::move(work)] {
    const rpc::OwnSteps own_steps;
    work();
    ended_ = true;
  });
}

Sideline::~Sideline() {
  if (core_.inherited() || ended_) return;
  task_->interrupt();
  while (!ended_) rpc::sleep(1ms);
}

Result<> Sideline::await() const {
  for (Call call(core_); !ended_; rpc::sleep(1ms)) {
    if (call.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
  }
  return {};
}

}  // namespace leasehold::client
