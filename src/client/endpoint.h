// A client's connections to one node. A thread takes a lane, uses it alone, and gives it back, so
// there are as many lanes as calls at once, and no reply passes between threads.
//
// Invariant: an idle lane has no request in flight, and a release is remembered until a later
// reply on its lane shows that the node has read it.
#pragma once

#include <atomic>
#include <memory>

#include "base/checksum.h"
#include "base/mutex.h"
#include "client/dial.h"
#include "leasehold/client.h"
#include "segment/reader.h"
#include "wire/channel.h"
#include "wire/frame_reader.h"

namespace leasehold::client {

struct Lane {
  wire::Channel channel;
  wire::Role role = wire::Role::kControl;
  uint64_t incarnation = 0;
  std::shared_ptr<const segment::Reader> segment;  // Null over TCP.
  wire::OutQueue out;
  wire::FrameReader frames{wire::kMaxReply};
  std::vector<wire::Release> unconfirmed;
  Time used_at{0};
  // How much of the value that is being sent has been queued.
  struct Sending {
    bool begun = false;
    uint64_t bytes = 0;
    Chunker chunker;
  } sending;

  // Queues or sends the front of the value that is being sent, and checksums it.
  void add_value(Bytes bytes);
  void add_releases(std::span<const wire::Release> releases);
};

class Endpoint {
 public:
  // `id` is the node that must answer at that address, or 0 for any.
  Endpoint(std::string address, NodeId id, const wire::Credentials& credentials,
           Transport transport)
      : address_(std::move(address)), id_(id), credentials_(credentials), transport_(transport) {}

  const std::string& address() const { return address_; }
  // An idle lane, or null.
  std::unique_ptr<Lane> take(wire::Role role, Time now);
  void give_back(std::unique_ptr<Lane> lane, Time now);
  void discard(std::unique_ptr<Lane> lane);

  // A dial that an earlier call left unfinished, or else a new one.
  Result<std::unique_ptr<Dial>> dial(wire::Role role, Time now);
  // Call when the dial's socket is readable. Gives its lane, or null if there is more to wait for.
  Result<std::unique_ptr<Lane>> advance(Dial& dial, Time now);
  // Keeps its place in the queue of a node that is slow to greet. Starting again would add to that
  // node's work, and a crowd of clients that did so would keep each other out.
  void set_aside(std::unique_ptr<Dial> dial);

  // Never blocks. False if some are left for flush() to send.
  bool release(std::span<const wire::Release> releases);
  // What the keeper has to do here.
  struct Chores {
    bool flush = false;  // Releases are unsent or unconfirmed: send a request.
    bool later = false;  // Look again in a while.
  };
  Chores tidy(Time now, bool closing);
  void retire();
  // Takes over the lane that fetched the map from `seed`, if that is this node by the same address.
  void adopt_lane(Endpoint& seed);

  // Reads prefer another copy for a while after a failure.
  void note_failure(Time now) { failed_at_ = now.count(); }
  Time failed_at() const { return Time(failed_at_.load(std::memory_order_relaxed)); }
  bool suspect(Time now) const { return std::chrono::abs(now - failed_at()) < 3s; }

  void note_ticks(uint64_t ticks, Time now);
  // The latest ticks heard, unless they are too old to make a useful floor.
  std::optional<uint64_t> ticks(Time now) const;
  uint64_t incarnation() const { return incarnation_; }
  NodeId answering_node() const { return answering_node_; }
  bool replaced() const { return id_ != 0 && answering_node_ != 0 && answering_node_ != id_; }

 private:
  std::vector<std::unique_ptr<Lane>>& idle(wire::Role role) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return role == wire::Role::kFetch ? idle_fetch_ : idle_control_;
  }
  Result<std::unique_ptr<Lane>> make_lane(Dial& dial);
  Result<std::unique_ptr<Lane>> map_lane(Result<wire::Dialed> dialed);
  void note_lane(const Lane& lane);
  void drop_hopeless_dials(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void queue(std::span<const wire::Release> releases) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string address_;
  const NodeId id_;
  const wire::Credentials& credentials_;
  const Transport transport_;

  std::atomic<int64_t> failed_at_{INT64_MIN / 2};
  std::atomic<uint64_t> incarnation_{0};
  std::atomic<NodeId> answering_node_{0};
  std::atomic<uint64_t> ticks_{0};
  std::atomic<int64_t> ticks_at_{INT64_MIN / 2};

  Mutex mutex_;
  std::vector<std::unique_ptr<Lane>> idle_control_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<Lane>> idle_fetch_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<Dial>> dials_ ABSL_GUARDED_BY(mutex_);
  std::vector<wire::Release> unsent_ ABSL_GUARDED_BY(mutex_);
  Time unsent_since_ ABSL_GUARDED_BY(mutex_){0};
  std::weak_ptr<const segment::Reader> segment_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
