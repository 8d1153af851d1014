// The room that is promised to loads, in the node's memory, its table and its jobs' shares.
//
// Invariant: another put that eviction cannot undo either leaves open all that the loads still
// need, or is paid for out of what was spare beside them. So it never gets what a load frees by
// removing its prefix, and yet need not wait for that removal. What a job that no load touches
// has freed meanwhile is spare again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/jobs.h"
#include "wire/load_messages.h"

namespace leasehold::cluster {

class LoadRooms {
  enum class Unit : uint8_t { kBytes, kSlots, kRecordBytes, kShare };
  using Resource = std::pair<Unit, uint64_t>;  // With a shard's number or a job's nonce.
  using Amounts = absl::flat_hash_map<Resource, int64_t>;

 public:
  static constexpr const char* kRefusal = "no room: what is left is promised to a load";

  struct Put {
    uint64_t id = 0;
    Key key;
    uint64_t size = 0;
    uint32_t reads = 0;
    bool has_bytes = false;  // It has reserved them.
  };
  // While it is held, the put's room counts as taken.
  using Ticket = std::shared_ptr<void>;

  LoadRooms(Replica& replica, const Jobs& jobs) : replica_(replica), jobs_(jobs) {}

  // False if the room is not there. `asker` is a job's nonce, or 0. No shard may be locked.
  bool promise(const wire::PromiseRoom& request, uint64_t asker);
  void end(uint64_t load);
  void expire();

  bool any() const { return any_; }
  bool covers(uint64_t write);
  // With no `ticket`, it only asks.
  bool admit(const Locked& at, const Put& put, Ticket* ticket = nullptr);

 private:
  struct Promise {
    std::string prefix;
    uint64_t asker = 0;
    Time expiry{0};
    Amounts needed;
  };

  // The shard is the resource's, if that has one.
  int64_t open(Resource resource, const store::Shard& shard, const JobTable& jobs) const;
  int64_t needed(Resource resource, const store::Shard& shard, const JobTable& jobs) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  int64_t most_for(const store::Account& job, Unit unit, const store::Shard& shard) const;
  int64_t spare(Resource resource, int64_t open, int64_t needed)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void refund(const JobTable& jobs, const store::Shard& shard)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void open_debts(const JobTable& jobs) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Amounts cost_of(const Locked& at, const Put& put, const JobTable& jobs) const;

  Replica& replica_;
  const Jobs& jobs_;
  std::atomic<bool> any_{false};
  Mutex mutex_;  // No shard is locked under it.
  absl::flat_hash_map<uint64_t, Promise> promises_ ABSL_GUARDED_BY(mutex_);  // By wire::load_of().
  Amounts spare_ ABSL_GUARDED_BY(mutex_);
  Amounts ticketed_ ABSL_GUARDED_BY(mutex_);
  // By job: at least so much is counted as its own, and so not as spare.
  absl::flat_hash_map<uint64_t, Amounts> debts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
