// Pieces of other nodes' objects, held for the readers on this host.
//
// Invariant: at most one client at a time has the claim to fetch a given mirror, and a mirror is
// found only once all of its bytes have matched their digest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/room_queue.h"
#include "wire/mirror_messages.h"

namespace leasehold::cluster {

class Mirrors {
 public:
  Mirrors(Replica& replica, RoomQueue& rooms) : replica_(replica), rooms_(rooms) {}

  // With kOk, `object` is the mirror, and its shard is still locked.
  Status find(Context& context, const wire::FindMirror& request, const std::weak_ptr<Outlet>& asker,
              store::Object& object);
  void await(Context& context, const wire::PieceId& piece, Waiter waiter);
  Status fill(Context& context, const wire::FillMirror& request,
              const std::weak_ptr<Outlet>& filler);
  // Ends the claims of that shard whose clients have gone or stalled.
  void expire(const Locked& at);

  static Key key_of(const wire::PieceId& piece) {
    return Key(as_text(std::as_bytes(std::span(&piece, 1))));
  }

 private:
  struct Claim {
    std::weak_ptr<Outlet> outlet;
    Time until;
    uint64_t size = 0;               // Of the mirror, once its first bytes have come.
    std::optional<Landing> landing;  // Likewise.
    uint64_t job = 0;                // Another job's piece may have been given the same hash.
  };
  using Claims = absl::flat_hash_map<uint64_t, Claim>;

  Status append(const Locked& at, const wire::FillMirror& request, Landing& landing);
  Status end_claim(const Locked& at, uint64_t hash, Status status);

  Replica& replica_;
  RoomQueue& rooms_;
  std::array<Claims, store::kShards> claims_;  // Each under its shard's lock.
};

}  // namespace leasehold::cluster
