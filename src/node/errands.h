// A few threads for requests that may block, such as an operator's, so that no control thread does.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace leasehold::node {

class Errands {
 public:
  Errands() {
    for (std::jthread& thread : threads_)
      thread = std::jthread([this](const std::stop_token& stop) { work(stop); });
  }

  // False if too many wait already.
  bool run(std::function<void()> errand) {
    const std::lock_guard lock(mutex_);
    if (queue_.size() >= kMaxQueued) return false;
    queue_.push_back(std::move(errand));
    changed_.notify_one();
    return true;
  }

  void stop() { threads_.clear(); }

 private:
  static constexpr size_t kMaxQueued = 2048;

  void work(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [this] { return !queue_.empty(); }) &&
           !stop.stop_requested()) {
      const std::function<void()> errand = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      errand();
      lock.lock();
    }
  }

  std::mutex mutex_;  // Guards the queue.
  std::condition_variable_any changed_;
  std::deque<std::function<void()>> queue_;
  std::vector<std::jthread> threads_{3};
};

}  // namespace leasehold::node
