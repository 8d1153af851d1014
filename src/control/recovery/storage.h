// Bytes that last as long as the node's objects do, and what the membership asks about those
// objects.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/key.h"
#include "leasehold/result.h"

namespace leasehold::control {

// About how much of a partition no eviction would free.
struct KeptSize {
  uint64_t bytes = 0;
  uint64_t slots = 0;  // Only if that is most of a shard's table, and the table is full.
};

// The default suits a node with no segment, whose objects end with its process.
struct Storage {
  std::string found;              // What an earlier process saved last.
  uint64_t unrecorded_boots = 0;  // How many processes of releases that saved nothing came before.
  std::function<Result<>(std::string_view)> save = [](std::string_view) { return Result<>(); };
  // Whether kept objects would end with this process.
  std::function<bool()> would_lose_objects = [] { return false; };
  // It takes a bounded time.
  std::function<KeptSize(PartitionId)> kept_size_of = [](PartitionId) { return KeptSize(); };
  uint64_t shard_slots = 0;  // That one shard's table has for new keys.
  // Whether that partition has no tombstone or checkpoint here.
  std::function<bool(PartitionId)> is_swept = [](PartitionId) { return true; };
  // Whether a thread that serves them has stood still for seconds. It takes no lock.
  std::function<bool()> is_hung = [] { return false; };
};

}  // namespace leasehold::control
