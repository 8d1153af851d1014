// A few threads for requests that may block, such as an operator's, so that no control thread does.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "base/mutex.h"

namespace leasehold::node {

class Errands {
 public:
  Errands() {
    for (std::jthread& thread : threads_)
      thread = std::jthread([this](const std::stop_token& stop) { work(stop); });
  }

  // False if too many wait already.
  bool run(std::function<void()> errand) {
    const Lock lock(mutex_);
    if (queue_.size() >= kMaxQueued) return false;
    queue_.push_back(std::move(errand));
    changed_.notify_one();
    return true;
  }

  void stop() { threads_.clear(); }

 private:
  static constexpr size_t kMaxQueued = 2048;

  void work(const std::stop_token& stop) {
    while (const std::function<void()> errand = next(stop)) errand();
  }

  // Empty once it is time to stop.
  std::function<void()> next(const std::stop_token& stop) {
    const Lock lock(mutex_);
    changed_.wait(mutex_, stop,
                  [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !queue_.empty(); });
    if (stop.stop_requested()) return nullptr;
    std::function<void()> errand = std::move(queue_.front());
    queue_.pop_front();
    return errand;
  }

  Mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::function<void()>> queue_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_{3};
};

}  // namespace leasehold::node
