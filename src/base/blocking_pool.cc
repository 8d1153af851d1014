#include "base/blocking_pool.h"

#include <pthread.h>

namespace leasehold {

BlockingPool::BlockingPool(const char* name, size_t most_threads)
    : name_(name), most_threads_(most_threads) {
  threads_.emplace_back([this] { serve(); });
}

void BlockingPool::run(std::function<void()> work) {
  {
    const Lock lock(mutex_);
    if (stopped_) return;
    queue_.push_back(std::move(work));
    try {
      if (threads_.size() < std::min(busy_ + queue_.size(), most_threads_))
        threads_.emplace_back([this] { serve(); });
    } catch (const std::system_error&) {  // The process may have no more.
      most_threads_ = threads_.size();
    }
  }
  changed_.notify_one();
}

size_t BlockingPool::waiting() {
  const Lock lock(mutex_);
  return queue_.size();
}

void BlockingPool::stop() {
  std::vector<std::jthread> joined;
  const Lock lock(mutex_);
  stopped_ = true;
  joined.swap(threads_);
  changed_.notify_all();
}

void BlockingPool::serve() {
  pthread_setname_np(pthread_self(), name_);
  while (const std::function<void()> work = next()) {
    work();
    const Lock lock(mutex_);
    --busy_;
  }
}

std::function<void()> BlockingPool::next() {
  const Lock lock(mutex_);
  while (!stopped_ && queue_.empty()) changed_.wait(mutex_);
  if (stopped_) return nullptr;
  ++busy_;
  std::function<void()> work = std::move(queue_.front());
  queue_.pop_front();
  return work;
}

}  // namespace leasehold
