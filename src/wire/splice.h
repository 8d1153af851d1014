// Sends large parts by reference: the kernel takes their pages and makes no copy. It reads them
// late, at any time until the other end has received them, and in no fixed order.
#pragma once

#include <sys/uio.h>

#include <span>

namespace leasehold::wire {

// Parts below this size are copied, so they may be reused at once.
inline constexpr size_t kSmallestReference = 2048;

// Returns as sendmsg() does. After any error but EAGAIN, nothing was sent. `lasting` says, for each
// part, whether it may be read late.
ssize_t send_by_reference(int socket, std::span<const iovec> parts, std::span<const bool> lasting);

}  // namespace leasehold::wire
