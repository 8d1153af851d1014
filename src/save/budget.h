// The room that each node has for a load, in its memory, its table and its jobs' shares. No I/O.
#pragma once

#include "client/core/router.h"
#include "save/file.h"
#include "wire/snapshot_messages.h"

namespace leasehold::save {

class Budget {
 public:
  Budget(std::shared_ptr<const client::Routes> routes, std::span<const wire::Cut> cuts)
      : routes_(std::move(routes)), rooms_(cuts.begin(), cuts.end()) {}

  // For what the load will remove.
  void credit(const Entry& entry);
  // Takes room for them all, or gives kFull. Each whole item gets a new key where there is some.
  Result<> place(Entries& entries, absl::FunctionRef<uint64_t()> new_id);

 private:
  void add(const Entry& entry, PartitionId partition, int64_t times);
  bool is_overdrawn(const Entry& item, PartitionId partition) const;
  PartitionId take_room_anywhere(const Entry& item);
  Result<> verdict() const;

  std::shared_ptr<const client::Routes> routes_;
  std::vector<wire::Cut> rooms_;  // By member.
  uint64_t turn_ = 0;
};

}  // namespace leasehold::save
