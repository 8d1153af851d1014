#include "client/core/sign_of_life.h"

#include <sys/socket.h>

#include "client/core/sockets.h"
#include "wire/socket.h"

namespace leasehold::client {

void SignOfLife::keep_open() {
  for (const char* everywhere : {"[::]:0", "0.0.0.0:0"}) {
    if (socket_) break;
    Result<wire::Listener> bound = wire::bind_tcp(everywhere);
    if (!bound.ok() || listen(bound->socket.get(), SOMAXCONN) != 0) continue;
    socket_ = std::move(bound->socket);
    inode_ = inode_of_socket(socket_.get());
    port_ = bound->address.port;
  }
  while (Fd(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC))) {
  }
}

void SignOfLife::close() {
  port_ = 0;
  socket_ = {};
}

void SignOfLife::close_inherited() {
  if (port_.exchange(0) != 0 && inode_of_socket(socket_.get()) == inode_) close();
}

}  // namespace leasehold::client
