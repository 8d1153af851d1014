// An item of a work queue is an ordinary kept object, whose key says what it is:
//
//   NAME/~queue/TAG STEP ID FORMAT          the item (without the spaces)
//   NAME/~queue/TAG TAG STEP ID FORMAT      a standby for it, in the first tag's partition
//
// A tag has 6 characters, and is chosen to put the key in a given partition. The other fields have
// 16, 16 and 2 hexadecimal digits.
#pragma once

#include <optional>
#include <string>

#include "base/key.h"

namespace leasehold::wire {

inline constexpr size_t kMaxQueueName = 256;
inline constexpr uint64_t kNoStep = UINT64_MAX;  // Never below a taker's `min_step`.

Result<> check_queue_name(std::string_view name);

// What all of a queue's keys begin with.
std::string queue_prefix(std::string_view name);

struct ItemKey {
  std::string_view queue;
  uint64_t step = kNoStep;
  uint64_t id = 0;
  uint8_t format = 0;
  bool standby = false;

  static std::optional<ItemKey> parse(std::string_view key);
  // The key of the item, which is no standby, in that partition.
  std::string in(PartitionId partition, Hashing hashing) const;
};

std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing);
std::string item_key_of(std::string_view standby_key);

}  // namespace leasehold::wire
