// A job is in use while a connection that has its secret is open, and a forked child has those of
// its parent. It cannot ask the inherited connections, whose locks may be held. So a client's
// sockets are listed here too, with no lock.
#pragma once

#include <sys/types.h>

#include <atomic>

namespace leasehold::client {

ino_t inode_of_socket(int fd);  // 0 if it is none.

class Sockets {
 public:
  Sockets() = default;
  Sockets(const Sockets&) = delete;
  Sockets& operator=(const Sockets&) = delete;
  ~Sockets();

  void add(int fd);  // Any thread may call it.
  // For a forked child. Their descriptors stay taken, by a socket that leads nowhere.
  void let_go_of_inherited();

 private:
  // Once its socket has been closed, the descriptor has another inode, or none.
  struct Entry {
    const int fd;
    std::atomic<ino_t> inode;
    Entry* next;
  };

  std::atomic<Entry*> first_{nullptr};
};

}  // namespace leasehold::client
