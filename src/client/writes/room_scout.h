// Looks for room at other chains while a placed put waits at one, so that the put keeps its place
// in that line until there is somewhere better to go. It evicts nothing.
#pragma once

#include "client/core/call.h"
#include "client/placement/chains.h"

namespace leasehold::client {

class RoomScout {
 public:
  // It looks for room for a value of that size, under the prefix.
  RoomScout(Call& call, const Chains& chains, std::string_view prefix, uint64_t size,
            uint32_t reads)
      : call_(call), chains_(chains), prefix_(prefix), size_(size), reads_(reads) {}

  // Asks the next few chains, other than `awaited`. Says whether one has room.
  bool look(const Chain& awaited);
  const Chain* found() const { return found_; }

 private:
  bool has_room(const Chain& chain);

  Call& call_;
  const Chains& chains_;
  std::string_view prefix_;
  uint64_t size_;
  uint32_t reads_;
  size_t next_ = call_.random();
  const Chain* found_ = nullptr;
};

}  // namespace leasehold::client
