// Moves the pieces of a get to another copy when their node goes silent. A piece may wait long for
// its turn at a sound node, so the watch pings that node whenever no piece has ended for a while.
//
// Invariant: a piece moves only if another copy has granted a lease in the time that its own node
// has left a ping unanswered. A move drops what is on its way, so each doubles the next one's wait.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/mirrors/piece.h"

namespace leasehold::client {

// It must outlive the use of those pieces' origins.
class OriginWatch {
 public:
  explicit OriginWatch(Call& call) : call_(call) {}

  void note_progress() { progressed_at_ = boot_time(); }  // Any thread may call this one.
  // Call it now and then while the pieces are being fetched.
  bool finds_detour(std::span<Piece* const> pieces);
  bool has_detours_to_take() const { return !leaving_.empty(); }
  // Once no fetch is under way. A piece whose value has been replaced fails, and leaves the list.
  void take_detours(std::vector<Piece*>& pieces);

 private:
  void leave_silent_nodes(std::span<const RangeRead> gets, Duration patience);

  Call& call_;
  std::atomic<Time> progressed_at_{boot_time()};
  Time pinged_at_{0};
  int64_t caution_ = 1;
  // Each origin's detour, or null if its value has been replaced.
  absl::flat_hash_map<const Holding*, Holding*> leaving_;
  std::vector<Pin> detours_;
};

}  // namespace leasehold::client
