// Requests that wait for a key of one shard to appear. A wake-up is only a hint to look again.
#pragma once

#include <absl/container/btree_map.h>

#include "replication/environment.h"

namespace leasehold::replication {

class Watchers {
 public:
  void add(uint64_t hash, Waiter waiter, Time deadline) {
    by_hash_[hash].push_back({std::move(waiter), deadline});
    soonest_ = std::min(soonest_, deadline);
    ++size_;
  }

  void wake(uint64_t hash) {
    if (size_ == 0) return;
    const auto woken = by_hash_.extract(hash);
    if (!woken) return;
    for (const Watcher& watcher : woken.mapped()) watcher.waiter.reply(wire::Status::kOk);
    size_ -= woken.mapped().size();
  }

  template <typename Chosen>
  void wake_if(Chosen chosen) {
    std::vector<uint64_t> hashes;
    for (const auto& [hash, watchers] : by_hash_) {
      if (chosen(hash)) hashes.push_back(hash);
    }
    for (const uint64_t hash : hashes) wake(hash);
  }

  // Answers those whose time is up.
  void expire(Time now) {
    if (now < soonest_) return;
    soonest_ = kNever;
    for (auto key = by_hash_.begin(); key != by_hash_.end();) {
      size_ -= std::erase_if(key->second, [&](const Watcher& watcher) {
        if (now >= watcher.deadline) {
          watcher.waiter.reply(wire::Status::kAbsent);
        } else {
          soonest_ = std::min(soonest_, watcher.deadline);
        }
        return now >= watcher.deadline;
      });
      key = key->second.empty() ? by_hash_.erase(key) : std::next(key);
    }
  }

  size_t size() const { return size_; }

 private:
  struct Watcher {
    Waiter waiter;
    Time deadline;
  };

  // In order, so that a simulation replays.
  absl::btree_map<uint64_t, std::vector<Watcher>> by_hash_;
  Time soonest_ = kNever;
  size_t size_ = 0;
};

}  // namespace leasehold::replication
