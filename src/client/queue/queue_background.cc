#include "client/queue/queue_background.h"

#include "base/error.h"

namespace leasehold::client {

Result<> Background::start() {
  const Lock lock(mutex_);
  if (task_) return {};
  LH_TRY(executor_.prepare());
  task_ = executor_.start([this] { run(); });
  return {};
}

bool Background::stop() {
  {
    const Lock lock(mutex_);
    if (std::exchange(stopping_, true) || !task_) return false;
  }
  executor_.stop();
  return true;
}

void Background::wake_by(Time when) {
  const Lock lock(mutex_);
  if (when >= next_ || stopping_) return;
  next_ = when;
  task_->unpark();
}

void Background::run() {
  mutex_.lock();
  while (!stopping_) {
    const Time until = next_;
    const bool is_due = boot_time() >= until;
    if (is_due) next_ = kNever;
    mutex_.unlock();
    is_due ? work_() : rpc::Task::current()->park(until);
    mutex_.lock();
  }
  mutex_.unlock();
}

}  // namespace leasehold::client
