// One node of the roofline model, on one thread. It passes each write to the next node, and the
// last one answers the client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/checksum.h"
#include "bench/roofline/outbox.h"
#include "bench/roofline/ring_store.h"

namespace leasehold::bench {

class ModelNode {
 public:
  struct Options {
    std::string listen;
    std::string next;
    bool next_is_index = false;
    size_t memory = 0;
    size_t objects = 0;
  };

  explicit ModelNode(const Options& options);
  [[noreturn]] void run();

 private:
  struct Peer {
    Fd socket;
    Outbox out;
    bool is_due = false;
    bool is_full = false;
    Time acknowledged_at{0};
    // The message that is arriving.
    ModelFrame frame;
    size_t received = 0;  // Of the frame, or else of the present part of the value.
    RingStore::Slot* slot = nullptr;
    size_t part = 0;
    Chunker chunker;
  };

  Peer& adopt(Fd socket);
  void watch(int operation, const Fd& socket, Peer* peer);
  void send(Peer& to, ModelFrame frame, ModelFrame::Type type,
            std::span<const MutableBytes> value = {});
  void flush(Peer& peer);
  void receive(Peer& from);
  size_t take_frame(Peer& from, Bytes bytes);
  size_t take_value(Peer& from, Bytes bytes);
  void handle(Peer& from);
  void pass_on(Peer& from, RingStore::Slot& slot);

  const bool next_is_index_;
  RingStore store_;
  Fd epoll_;
  Fd listener_;
  std::deque<Peer> peers_;
  absl::flat_hash_map<uint32_t, Peer*> clients_;
  Peer* next_ = nullptr;
  std::vector<Peer*> due_;
  std::vector<std::byte> scratch_;
  Time now_{0};
};

}  // namespace leasehold::bench
