// Has the nodes keep the room for what a load has yet to store.
//
// That is counted by partition. So a renewal also tells a node that has restarted, or has taken
// another's place, what to keep.
#pragma once

#include <map>

#include "client/core/helpers.h"
#include "client/listing/prefix_lock.h"
#include "save/census.h"
#include "save/file.h"

namespace leasehold::save {

class PromisedRoom {
 public:
  PromisedRoom(client::Core& core, std::string_view prefix, uint64_t load)
      : core_(core), prefix_(prefix), load_(load) {}

  // Gives kFull if some node no longer has the room that it had in the census.
  Result<> obtain(Census census, std::initializer_list<std::span<const Entry>> entries);
  // For a Sideline. It renews the lock and the promises, until it is ended or the lock is lost.
  void renew_with(client::PrefixLock& lock);
  void note_stored(std::span<const Entry* const> entries);  // Any thread may call it.

 private:
  struct Need {
    int64_t bytes = 0;
    wire::TableRoom table;
    std::map<std::string_view, int64_t> of_jobs;
  };
  struct PartitionNeed {
    Need on_each_copy;
    Need on_the_head;  // For evictable keys. Their room is still open once they are stored.
  };

  void add(const Entry& entry, int64_t times) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<wire::PromiseRoom> requests(const client::Routes& routes) const;  // By member.
  Result<> ask(client::Call& call, const client::Routes& routes) const;

  client::Core& core_;
  std::string_view prefix_;
  uint64_t load_;
  std::atomic<bool> obtained_{false};
  mutable Mutex mutex_;
  Census census_ ABSL_GUARDED_BY(mutex_);
  std::vector<PartitionNeed> needs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::save
