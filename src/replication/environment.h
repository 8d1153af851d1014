// All that the engine needs from the world. A node gives it sockets and threads, and a simulator
// gives it fakes. The engine may call these with a shard locked, so they must not block or call
// back.
#pragma once

#include <atomic>
#include <memory>

#include "replication/peer_clock.h"
#include "replication/peer_pace.h"
#include "store/store.h"
#include "wire/messages.h"
#include "wire/replies.h"

namespace leasehold::replication {

// Requests to peers with this id or a higher one are not the chain's.
inline constexpr uint32_t kFirstForeignId = 1U << 31;

// One process of another node.
struct Peer {
  Member member;
  std::atomic<bool> retired{false};  // The map no longer lists it as up.
  std::atomic<uint64_t> link{0};     // See wire::Envelope::link.
  std::atomic<int64_t> heard_at{0};
  std::atomic<int64_t> broke_at{0};  // Likewise, when a link to it last did.
  // A link has broken, or seems cut, and nothing has been seen to arrive since. Links may set and
  // clear this by what they know of the network.
  std::atomic<bool> out_of_reach{false};
  PeerClock clock;
  PeerPace pace;
  std::atomic<int64_t> lag{0};  // How long it took over a recent write, if that was long.
  std::atomic<int64_t> lag_holds_until{0};
};

enum class Traffic : uint8_t {
  kLive,
  kBatched,  // As kLive, but it may wait a moment for the rest of its batch.
  kBulk,     // Must not hold up live traffic.
  kUrgent,   // Need not keep its order with live traffic, and must not wait behind it.
  // The rest have no reply, and may be dropped.
  kHint,      // A reader may be waiting for it.
  kIdleHint,  // It only orders eviction, and may wait a while.
};

constexpr bool is_answered(Traffic traffic) { return traffic < Traffic::kHint; }

// One thread's connections to other nodes. Frames may be lost; Engine::link_broke() must then be
// called. Replies go to Engine::on_peer_reply().
class Links {
 public:
  virtual ~Links() = default;
  // Sends `frame`, then `value`, then `trailer`. `value` lies in the segment, and may be read late.
  virtual void send(const std::shared_ptr<Peer>& peer, Traffic traffic, std::string_view frame,
                    std::span<const Bytes> value = {}, std::string_view trailer = {}) = 0;
  // Where bytes for the peer wait for the network, how long ago some were seen to arrive.
  virtual Duration since_moved(const Peer& /*peer*/) const { return kNever; }

  std::string next_frame;  // Room to make it in.
};

// Where replies go that may come later, and from any thread. It passes them to Session::reply().
class Outlet {
 public:
  virtual ~Outlet() = default;
  virtual void reply(uint32_t id, wire::Response response) = 0;
  virtual bool closed() const = 0;
};

// A request that awaits its reply. An empty one wants none.
struct Waiter {
  std::shared_ptr<Outlet> outlet;
  uint32_t id = 0;

  void reply(wire::Status status, Version version = 0, wire::Why why = {}) const {
    reply({status, version, std::move(why)});
  }
  template <typename Request>
  void reply_to(const typename Request::Reply& body) const {
    reply(wire::Response::to<Request>(body));
  }
  void reply(wire::Response response) const {
    if (outlet) outlet->reply(id, std::move(response));
  }
};

// One thread, for the length of one call into the engine.
struct Context {
  store::Guard guard;
  store::Evictor& evictor;
  Links& links;
  Time began{0};  // See Replica::time_of().
};

}  // namespace leasehold::replication
