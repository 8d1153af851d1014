// Sends large parts by reference: the kernel takes their pages and makes no copy. It reads them
// late, at any time until the other end has received them, and in no fixed order.
//
// Invariant: the parts between those are copied aside, into pages that are not written again until
// the other end has received them, and that never go back to the heap.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <span>

#include "base/fd.h"

namespace leasehold::wire {

// Parts below this size are copied, so they may be reused at once.
inline constexpr size_t kSmallestReference = 2048;

// One for each socket.
class Splicer {
 public:
  // Returns as sendmsg() does. After any error, nothing was sent. `lasting` says, for each part,
  // whether it may be read late.
  ssize_t send(int socket, std::span<const iovec> parts, std::span<const bool> lasting);
  // Call if the other end has received all that was sent. That spares fresh pages for the copies.
  void note_all_received() { used_ = 0; }
  void trim() { *this = {}; }

 private:
  using Pages = absl::InlinedVector<iovec, 160>;

  Pages lasting_pages(std::span<const iovec> parts, std::span<const bool> lasting);

  Mapping copies_;
  size_t used_ = 0;
};

}  // namespace leasehold::wire
