#include "client/core/sockets.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/fd.h"

namespace leasehold::client {

ino_t inode_of_socket(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

Sockets::~Sockets() {
  for (Entry* entry = first_; entry != nullptr;) delete std::exchange(entry, entry->next);
}

void Sockets::add(int fd) {
  const ino_t inode = inode_of_socket(fd);
  if (inode == 0) return;
  for (Entry* entry = first_; entry != nullptr; entry = entry->next) {
    if (entry->fd == fd) return entry->inode.store(inode);
  }
  auto* const added = new Entry{fd, inode, first_};
  while (!first_.compare_exchange_weak(added->next, added)) {
  }
}

void Sockets::let_go_of_inherited() {
  if (first_ == nullptr) return;
  const Fd nowhere(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  for (const Entry* entry = first_; entry != nullptr; entry = entry->next) {
    if (inode_of_socket(entry->fd) == entry->inode) dup3(nowhere.get(), entry->fd, O_CLOEXEC);
  }
}

}  // namespace leasehold::client
