// The jobs that share a store. An object is a job's by the prefix of its key, so nothing is stored.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "store/object.h"

namespace leasehold::store {

// An object costs its bytes, or its part of the table if that is more. So a job that keeps within
// its share of memory has no more than that share of the slots and records.
class Prices {
 public:
  explicit Prices(const segment::Geometry& geometry)
      : of_slot_(divide_up(geometry.memory, geometry.slots * segment::kShards)),
        record_per_slot_(geometry.heap_bytes / geometry.slots) {}

  uint16_t slots(std::string_view key, uint32_t reads) const {
    const uint64_t record = key.size() + sizeof(Terms) +
                            Ledger::size_for(Description{.terms{.reads = reads}}.ledger_capacity());
    return record <= record_per_slot_ ? 1 : divide_up(record, record_per_slot_);
  }
  uint64_t cost(uint64_t size, uint16_t slots) const {
    return std::max(footprint(size), slots * of_slot_);
  }
  // A job's part of each shard.
  uint64_t slots_in_shard(uint64_t share) const { return share / of_slot_ / segment::kShards; }

 private:
  uint64_t of_slot_;
  uint64_t record_per_slot_;
};

struct Owner {
  std::string prefix;
  uint64_t share = 0;
  Account* account = nullptr;
};
// Sorted by prefix, and no prefix begins with another.
using Owners = std::vector<Owner>;

Account* account_of(const Owners& owners, std::string_view key);

// An account lasts as long as the store, and may later serve another job.
class Accounts {
 public:
  // Gives each owner its account, and says whether the prefixes have changed. Smaller shares come
  // first, and those that do not fit in `room` beside them are overcommitted.
  bool assign(Owners& owners, uint64_t room);
  uint32_t edition() const { return edition_; }  // Rises when the prefixes change.

  // Gives the next to lose objects, of those that have some to evict: one that is over its share,
  // then an overcommitted one, and then the one that holds the most.
  Account* review();
  // What that last gave, unless it was within a share that is there for it.
  Account* unsheltered() const { return unsheltered_.load(); }
  // Its share is the room that no job has a right to.
  Account& commons() { return commons_; }
  // What could be evicted of the jobs that are not overcommitted.
  uint64_t sheltered_bytes() const;

  alignas(kCacheLine) std::atomic<bool> stirred{false};  // See Account.

 private:
  alignas(kCacheLine) std::atomic<Account*> unsheltered_{nullptr};
  Account commons_{1, stirred};
  std::atomic<uint32_t> edition_{0};
  mutable Mutex mutex_;  // No other is taken under it.
  Owners owners_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<Account>> all_ ABSL_GUARDED_BY(mutex_);
  std::deque<Account*> spare_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::store
