// Removes the whole of an item of parts, when a client removes any of its keys.
//
// Invariant: the item ends with one replicated write, a receipt that says that it was removed. That
// is sent before the removes of its parts, and goes after them. A head that finds one goes on from
// there, and admits no part meanwhile. The client is answered once every key has gone.
#pragma once

#include "queue/registry.h"

namespace leasehold::queue {

// The item of parts that a key belongs to.
struct AssemblyName {
  std::string queue;
  AssemblyId id;

  static std::optional<AssemblyName> of(std::string_view key, PartitionId partition);
};

class Dismantler {
 public:
  Dismantler(Registry& registry, AssemblyName item)
      : registry_(registry), item_(std::move(item)), seal_(wire::seal_key(item_.queue, item_.id)) {}

  // For a client's remove. False if it has answered that, or will. It unlocks the shard meanwhile.
  bool screen(const cluster::Locked& at, cluster::Upload& remove);

 private:
  void dismantle(const cluster::Locked& at, cluster::Upload& remove,
                 const std::vector<std::string>& parts);

  Registry& registry_;
  const AssemblyName item_;
  const std::string seal_;
};

}  // namespace leasehold::queue
