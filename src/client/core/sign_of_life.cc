#include "client/core/sign_of_life.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include "wire/socket.h"

namespace leasehold::client {
namespace {

ino_t inode_of(const Fd& socket) {
  struct stat status {};
  return fstat(socket.get(), &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

}  // namespace

void SignOfLife::keep_open() {
  for (const char* everywhere : {"[::]:0", "0.0.0.0:0"}) {
    if (socket_) break;
    Result<wire::Listener> bound = wire::bind_tcp(everywhere);
    if (!bound.ok() || listen(bound->socket.get(), SOMAXCONN) != 0) continue;
    socket_ = std::move(bound->socket);
    inode_ = inode_of(socket_);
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
  if (port_.exchange(0) != 0 && inode_of(socket_) == inode_) close();
}

}  // namespace leasehold::client
