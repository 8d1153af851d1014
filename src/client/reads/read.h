// The one read path. Every get, read and view goes through read_all(), and the check is inside it.
#pragma once

#include "client/reads/holding.h"

namespace leasehold::client {

struct RangeRead {
  Holding* holding = nullptr;
  MutableBytes buffer;  // Cut short where the object ends.
  uint64_t offset = 0;
  Result<> result;
  bool in_place = false;  // The buffer is a mapping of the object, and is only checked.
  bool damaged = false;   // It failed because the bytes do not match their checksum.
  Bytes carried;          // The whole value, if it came with the grant.
  std::string_view key;   // Set if the read may be finished at another copy. See Detours.
};

// A read succeeds only if the node's incarnation, the stamp, the checksums and the reader's own
// deadline all held after the copy. It takes no new lease unless it is given the key.
void read_all(Call& call, std::span<RangeRead> reads);
// The same, where the caller gets all of the bytes. Only these add up to a read that counts.
void read_for_caller(Call& call, std::span<RangeRead> reads);
// What View::check() does. It holds for every view of that lease.
Result<> check_views(Holding& holding);

}  // namespace leasehold::client
