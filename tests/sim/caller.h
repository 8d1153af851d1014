// A client's connections and its copy of the map.
#pragma once

#include "fleet.h"
#include "task.h"

namespace leasehold::sim {

// One process of a node, as a client knows it.
struct Server {
  std::shared_ptr<Life> life;
  std::shared_ptr<Segment> segment;
  std::shared_ptr<LeaseOracle> leases;
  uint64_t incarnation = 0;
};

struct Reply {
  bool sent = false;                   // Whether the request may have arrived.
  std::optional<wire::Status> status;  // Empty if no reply came.
  std::string body;
  uint32_t epoch = 0;
  Server server;

  bool ok() const { return status == wire::Status::kOk; }
  wire::Outcome outcome() const {
    wire::Outcome outcome;
    LH_CHECK(wire::decode(body, outcome));
    return outcome;
  }
};

class Caller {
 public:
  Caller(Fleet& fleet, int host)
      : fleet_(fleet), world_(fleet.world), life_(std::make_shared<Life>(Life{host})) {}

  // `value` follows the frame, after a while.
  template <typename Request>
  Task<Reply> ask(size_t node, const Request& request, Duration patience, std::string value = {}) {
    std::string frame;
    wire::append_request(frame, ++requests_, request);
    return exchange(node, requests_, std::move(frame), std::move(value), patience);
  }
  void release(size_t node, const wire::Release& release);
  // Asks any node for its map.
  Task<> refresh();

  const PartitionMap& map() const { return map_; }
  size_t node_of(const Copy& copy) const { return std::stoul(map_.members[copy.member].address); }
  // The latest ticks of the node's present connection, if that has told any.
  std::optional<uint64_t>& ticks(size_t node) { return lanes_[node].ticks; }
  bool behind() const { return newest_epoch_ > map_.epoch; }

 private:
  struct Awaited : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) { asker = handle; }
    std::coroutine_handle<> asker;
    Reply reply;
  };
  struct Lane {
    std::optional<Socket> socket;
    Server server;
    std::optional<uint64_t> ticks;
    std::map<uint32_t, Awaited*> awaited;
  };

  Task<Reply> exchange(size_t node, uint32_t id, std::string frame, std::string value,
                       Duration patience);
  bool connect(size_t node);
  void on_replies(Lane& lane, std::string_view bytes);
  void close(Lane& lane);

  Fleet& fleet_;
  World& world_;
  std::shared_ptr<Life> life_;
  std::map<size_t, Lane> lanes_;
  PartitionMap map_;
  uint32_t newest_epoch_ = 0;
  uint32_t requests_ = 0;
};

}  // namespace leasehold::sim
