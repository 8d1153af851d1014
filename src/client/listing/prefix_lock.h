// Tells nodes that a prefix is being loaded or removed, so that no save takes a part of it for the
// whole, and no two loads mix. It lasts while it is renewed, and until this object ends.
#pragma once

#include <map>
#include <set>

#include "client/writes/write.h"
#include "wire/load_messages.h"

namespace leasehold::client {

// A node's log of writes keeps only the low 52 bits of an id. So each lock's ids start from a point
// of their own, or a retry could pass for another lock's write of the same number.
uint64_t id_of_write(uint64_t lock, uint32_t number);

class PrefixLock {
 public:
  using Use = wire::LockPrefix::Use;
  static constexpr Duration kRenewEvery = wire::kPrefixLockTtl / 10;

  PrefixLock(Core& core, std::string_view prefix, Use use)
      : core_(core), request_{prefix, core.next_write_id() | wire::kLoadsBit, use} {}
  PrefixLock(const PrefixLock&) = delete;
  PrefixLock& operator=(const PrefixLock&) = delete;
  ~PrefixLock();

  // For a load. It waits for the lock of a dead one to run out, and is false if another load,
  // or a removal of its prefix, is alive.
  Result<bool> take();
  // Tells the nodes again, if that was last done so long ago. One that fails is passed over. False
  // once another has taken the lock. Any thread may call it.
  bool renew(Duration after = kRenewEvery);
  // Fails if it had passed to another when this was called.
  Result<> check();
  // Only a node that knows of the lock will refuse its late writes. This tells those that may not.
  // It waits while other removals have all the locks.
  void make_known_to(Call& call, std::vector<Endpoint*> nodes, Duration silence_timeout);
  bool is_known_to(const Endpoint& node) const;
  // For a removal: how many nodes, on first taking the lock, have said that a load may have stored
  // keys until then.
  uint32_t loads_met() const { return loads_met_; }
  void note_whole(uint64_t era = 0) {
    era_ = era;
    is_whole_ = true;
  }

  Use use() const { return request_.use; }
  uint64_t id() const { return request_.id; }
  // The nodes refuse such a write once the lock has ended or passed to another.
  uint64_t next_write_id();
  // It gives those ids. Before each attempt it renews the lock if that is due, and waits for the
  // nodes as a call with that `wait` would.
  Writer writer(Duration wait = {});
  // With that writer.
  std::vector<Maybe<Version>> put(std::span<const PutItem> items,
                                  std::span<const wire::Deliveries> deliveries = {});
  std::vector<Result<bool>> remove(Keys keys);

 private:
  struct LastWork {
    uint64_t id = 0;
    Time heard_at{0};
  };

  wire::LockPrefix request_for(const Endpoint& node, bool ends) const;
  std::vector<Endpoint*> nodes() const;
  bool has_lapsed() const;
  // Fails unless half of the nodes have lately said that the lock is still this load's.
  Result<> confirm(Duration wait);
  Result<> await_turn(Call& call, Duration silence_timeout);
  // Gives what is left of the longest lock that is in the way, or else any error.
  Result<Duration> tell(Call& call, std::span<Endpoint* const> nodes, bool ends = false,
                        Duration silence_timeout = 2 * kRenewEvery);

  Core& core_;
  const wire::LockPrefix request_;
  std::atomic<Time> renewed_at_{Time(0)};
  std::atomic<Time> confirmed_at_{Time(0)};  // It is 0 until a load has taken the lock.
  std::atomic<Time> vouched_at_{Time(0)};    // By half of the nodes to which it was not new.
  std::atomic<uint64_t> era_{0};
  std::atomic<uint32_t> loads_met_{0};
  std::atomic<bool> is_whole_{false};
  std::atomic<uint32_t> writes_{0};
  std::atomic<bool> lost_{false};
  mutable Mutex mutex_;
  std::set<const Endpoint*> known_to_ ABSL_GUARDED_BY(mutex_);
  std::map<const Endpoint*, LastWork> last_works_ ABSL_GUARDED_BY(mutex_);
  uint64_t membership_ ABSL_GUARDED_BY(mutex_) = 0;  // When it changes, some may have forgotten.
  std::vector<Endpoint*> told_;                      // Guarded by the mutex until the end.
};

}  // namespace leasehold::client
