// Spreads the items of one call over a few threads, which begin them in order.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/forks.h"
#include "rpc/thread.h"
#include "weights/delta/codec.h"

namespace leasehold::weights::delta {

class Workers {
 public:
  using Work = std::function<void(size_t item, Codec& codec)>;

  // `bytes` is how many the items have in all.
  Workers(size_t items, uint64_t bytes, Work work);
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers();  // Waits for those that have begun.

  // Works too, until the first `least` items are done. Gives how many in a row are.
  size_t await(size_t least);

 private:
  // A forked child leaks this, since the threads are its parent's.
  struct Crew {
    std::mutex mutex;
    std::condition_variable progress;
    std::deque<rpc::Thread> threads;
  };

  bool work_on_next(Codec& codec);

  const Work work_;
  const size_t items_;
  const uint64_t forks_ = forks_so_far();
  std::vector<bool> done_;
  std::atomic<size_t> next_{0};
  std::atomic<size_t> done_in_a_row_{0};
  Codec codec_;
  std::unique_ptr<Crew> crew_ = std::make_unique<Crew>();
};

}  // namespace leasehold::weights::delta
