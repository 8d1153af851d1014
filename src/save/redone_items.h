// The saved items with readers that a writer has put anew during their load.
//
// Invariant: once a load has returned, such an item has nothing of what its readers had done before
// the save. That work was on other bytes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/listing/prefix_lock.h"
#include "save/file.h"

namespace leasehold::save {

// Any thread may use it.
class RedoneItems {
 public:
  RedoneItems(const Client& client, client::Core& core, client::PrefixLock& lock,
              const Entries& entries)
      : client_(client), core_(core), lock_(lock), entries_(entries) {}

  // For an entry whose put has found something in its place. If that is another writer's part, this
  // takes back the item's additions. It fails if readers may have had them.
  Result<> note_found(const Entry& entry, Bytes value);
  // Whether the entry is an addition to such an item, or one of its tickets.
  bool is_outdated(const Entry& entry) const;

 private:
  Result<bool> is_stored(const Entry& entry, Bytes value) const;
  std::vector<client::RemoveItem> mark_redone(const std::string& seal);

  const Client& client_;
  client::Core& core_;
  client::PrefixLock& lock_;
  const Entries& entries_;
  mutable Mutex mutex_;
  // These two know an item by the key of its seal. The second is filled at the first need.
  absl::flat_hash_set<std::string> redone_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, std::vector<client::RemoveItem>> additions_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::save
