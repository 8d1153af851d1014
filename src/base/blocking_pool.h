// Threads for work that may block. It begins with one, and adds another only when all are busy.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "base/mutex.h"

namespace leasehold {

class BlockingPool {
 public:
  BlockingPool(const char* name, size_t most_threads);
  BlockingPool(const BlockingPool&) = delete;
  BlockingPool& operator=(const BlockingPool&) = delete;
  ~BlockingPool() { stop(); }

  void run(std::function<void()> work);
  size_t waiting();
  // Waits for the work that has begun. No other ever does.
  void stop();

 private:
  void serve();
  std::function<void()> next();  // Empty once it is time to stop.

  const char* const name_;
  Mutex mutex_;
  std::condition_variable_any changed_;
  size_t most_threads_ ABSL_GUARDED_BY(mutex_);
  size_t busy_ ABSL_GUARDED_BY(mutex_) = 0;
  bool stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<std::function<void()>> queue_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold
