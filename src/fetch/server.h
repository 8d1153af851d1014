// The fetch server plays the part of an RDMA card: lists of ranges in, bytes out. It knows nothing
// of keys or leases, shares no thread or lock with the code that does, and cannot write.
#pragma once

#include <deque>

#include "segment/reader.h"
#include "wire/loop.h"

namespace leasehold::fetch {

class Server {
 public:
  Server(std::shared_ptr<const segment::Reader> segment, unsigned threads);

  // Takes a socket whose handshake is done.
  void serve(wire::Channel channel);
  size_t connections() const;
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  class Connection;

  std::shared_ptr<const segment::Reader> segment_;
  std::atomic<uint64_t> fetched_bytes_{0};
  std::deque<wire::Loop> loops_;
};

}  // namespace leasehold::fetch
