// A port at which the kernel answers a node that has restarted, even while this process is paused.
// Nothing is read or sent there. See node/former_clients.h.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "base/fd.h"

namespace leasehold::client {

class SignOfLife {
 public:
  explicit SignOfLife(bool is_wanted) {
    if (is_wanted) keep_open();
  }

  uint16_t port() const { return port_; }  // Or 0. Any thread may ask.
  void keep_open();                        // It also drops the connections that have come.
  void close();
  void close_inherited();  // For a forked child, which may have put the descriptor to other use.

 private:
  Fd socket_;
  ino_t inode_ = 0;
  std::atomic<uint16_t> port_{0};
};

}  // namespace leasehold::client
