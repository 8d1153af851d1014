#include "client/writes/room_scout.h"

#include "client/placement/placement.h"
#include "client/writes/reservations.h"

namespace leasehold::client {
namespace {

// Thousands of puts may be waiting, so none asks all of a large cluster at once.
constexpr size_t kChainsInALook = 8;

}  // namespace

bool RoomScout::look(const Chain& awaited) {
  const std::span<const Chain> all = chains_.all();
  for (size_t left = std::min(all.size(), kChainsInALook); left > 0 && found_ == nullptr; --left) {
    const Chain& chain = all[next_++ % all.size()];
    if (chain.nodes != awaited.nodes && size_ <= chain.least_memory && has_room(chain))
      found_ = &chain;
  }
  return found_ != nullptr;
}

bool RoomScout::has_room(const Chain& chain) {
  Placement& placement = call_.core().part<Placement>();
  const PartitionId partition = chain.partition(call_.random());
  std::string key;
  placement.fresh_keys.make(key, prefix_, placement.fresh_keys.take_numbers(1), partition,
                            chains_.routes().map.hashing);
  Call once = call_.one_attempt(0s, 2 * placement.patience.until_doubt({}));
  return Reservations(once, chains_.routes(), true)
      .would_fit({0, call_.core().next_write_id(), size_, partition, key, reads_});
}

}  // namespace leasehold::client
