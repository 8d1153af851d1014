// The readers that handles have announced for their queues. A node that has no item of a queue
// cannot tell which readers the items elsewhere have, so it makes a writer with others ask them
// all.
//
// It is only a hint: one that is outdated costs a writer two rounds of questions.
#pragma once

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class AnnouncedReaders {
 public:
  void hear(const wire::Inspect& check) {
    const Lock lock(mutex_);
    if (check.announces_readers) by_queue_.erase(std::string(check.queue));
    if (check.readers.empty()) return;
    if (by_queue_.size() == kMostQueues) by_queue_.erase(by_queue_.begin());
    by_queue_.try_emplace(std::string(check.queue), hash_bytes(check.readers));
    has_had_any_.store(true, std::memory_order_relaxed);
  }

  bool differ(std::string_view queue, std::string_view readers) const {
    if (!has_had_any_.load(std::memory_order_relaxed)) return false;
    const Lock lock(mutex_);
    const auto known = by_queue_.find(queue);
    return known != by_queue_.end() && known->second != hash_bytes(readers);
  }

 private:
  static constexpr size_t kMostQueues = 4096;

  mutable Mutex mutex_;
  std::map<std::string, uint64_t, std::less<>> by_queue_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_had_any_{false};
};

}  // namespace leasehold::queue
