// The threads that answer requests. httplib's own pool hangs or aborts if one of them cannot start.
#pragma once

#include <httplib.h>

#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

namespace leasehold::metrics {

class Pool final : public httplib::TaskQueue {
 public:
  using Job = std::function<void()>;
  // Later versions of httplib want a bool.
  using Queued = decltype(std::declval<TaskQueue>().enqueue(Job()));

  explicit Pool(size_t threads);  // Throws std::system_error if one cannot start.

  Queued enqueue(Job job) override;
  void shutdown() override { threads_.clear(); }  // The jobs that are queued are run first.

 private:
  void serve(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<Job> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace leasehold::metrics
