// Stores whose puts go to a queue, from which takers get them without knowing their keys.
#pragma once

#include "bench/store.h"

namespace leasehold::bench {

struct Taken {
  Bytes value;  // Valid until the next take.
  // When it was put, in microseconds since 1970. A store that cannot say, or an item that has been
  // delivered before, has none.
  std::optional<uint64_t> put_at;
  bool abandon = false;              // Set by the caller: it never says that this is done.
  Outcome outcome = Outcome::kDone;  // After finish(), kMiss if another taker was first.
};

class QueueStore : public Store {
 public:
  void read(std::span<ReadOp> ops) final {
    for (ReadOp& op : ops) op.outcome = Outcome::kMiss;
  }
  virtual std::span<Taken> take(size_t count, Duration wait) = 0;
  // Says that the items of the last take are done.
  virtual void finish() = 0;
  // Empties the queue, and gives how many items it had.
  virtual uint64_t clear() = 0;
};

uint64_t wall_microseconds();

// The queue of the setting `queue`. A peer's taker keeps to one shard, which `taker` chooses.
std::unique_ptr<QueueStore> open_queue(const Settings& settings, size_t taker = 0);

}  // namespace leasehold::bench
