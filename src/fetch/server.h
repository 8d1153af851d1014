// The fetch server plays the part of an RDMA card: lists of ranges in, bytes out. It knows nothing
// of keys or leases, shares no thread or lock with the code that does, and cannot write.
// Only for a reader with a job's secret does it ask whose an object is, and so take its lock.
#pragma once

#include <deque>

#include "fetch/confined_reply.h"
#include "wire/loop.h"

namespace leasehold::fetch {

class Server {
 public:
  // How many of a shard's slots have pages. Reading any other would make the kernel find one.
  using SlotsUsed = std::function<uint64_t(uint32_t shard)>;

  Server(std::shared_ptr<const segment::Reader> segment, SlotsUsed slots_used, unsigned threads);

  // Takes a socket whose handshake is done.
  void serve(wire::Channel channel, std::optional<Confinement> confinement = {});
  size_t connections() const;
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  class Connection;

  bool is_stamp(Extent range) const;

  std::shared_ptr<const segment::Reader> segment_;
  SlotsUsed slots_used_;
  std::atomic<uint64_t> fetched_bytes_{0};
  std::deque<wire::Loop> loops_;
};

}  // namespace leasehold::fetch
