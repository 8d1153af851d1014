// The memory into which a thread receives replies. It is used again, since fresh pages cost more
// than the copy into them.
//
// Invariant: bytes that keep() has given an owner are not written again while that owner lives, and
// nor is a block from take_block().
#pragma once

#include <memory>
#include <vector>

#include "base/units.h"
#include "leasehold/types.h"

namespace leasehold::rpc {

class ReplyBuffer {
 public:
  using Owner = std::shared_ptr<std::byte[]>;  // NOLINT(modernize-avoid-c-arrays)

  // It is empty while it is lent. A reply's handler may have its thread look at another connection.
  MutableBytes lend();
  void give_back() { lent_ = {}; }
  // Null unless the bytes lie in what is lent. Only this thread may let go of the owner.
  Owner keep(Bytes bytes);

  Owner take_block(size_t size);

 private:
  struct Block {
    Owner bytes;
    size_t size;
  };

  Owner front_;  // Lent whenever nothing in it is kept, since it is in the cache.
  Owner later_;  // Lent once that is full.
  size_t kept_ = 0;
  MutableBytes lent_;
  std::vector<Block> blocks_;
  size_t size_of_blocks_ = 0;
};

}  // namespace leasehold::rpc
