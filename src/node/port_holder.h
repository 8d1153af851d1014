// Holds a node's port while the node starts, which may take minutes. A socket that is only bound
// does not: another process may bind there too, listen first, and pass for the node's successor.
// So this listens, and closes each connection at once, lest its caller wait.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::node {

// It turns callers away until the thread is destroyed, which `listener` must outlive.
inline Result<std::jthread> hold_port(const wire::Listener& listener) {
  const Fd& socket = listener.socket;
  if (listen(socket.get(), SOMAXCONN) != 0) {
    return fail(Errc::kInvalidArgument, "cannot listen on {}: {}", listener.address.text(),
                errno_text());
  }
  return std::jthread([&socket](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (wire::await(socket, POLLIN, boot_time() + 5ms).ok())
        const Fd caller(accept4(socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    }
  });
}

}  // namespace leasehold::node
