// A task on a thread of its own, which does some work whenever that is due.
#pragma once

#include "rpc/executor.h"

namespace leasehold::client {

class Background {
 public:
  // `work` must say with wake_by() when it is next due.
  explicit Background(std::function<void()> work) : work_(std::move(work)) {}
  ~Background() { stop(); }

  Result<> start();  // It fails if the process can have no more threads.
  bool stop();       // Gives whether it had started.
  void wake_by(Time when);
  void spawn(std::function<void()> task) { executor_.start(std::move(task)); }  // From `work`.

 private:
  void run();

  const std::function<void()> work_;
  Mutex mutex_;
  Time next_ ABSL_GUARDED_BY(mutex_) = kNever;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::shared_ptr<rpc::Task> task_ ABSL_GUARDED_BY(mutex_);
  rpc::Executor executor_;
};

}  // namespace leasehold::client
