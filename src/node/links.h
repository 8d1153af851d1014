// One thread's connections to the other nodes. Each is dialled when first needed, and made anew
// after it breaks. A break has all that is unanswered sent again, so a link is given up for being
// cut, and not for being slow. Only the loop's thread may use them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/engine.h"
#include "rpc/dialer.h"

namespace leasehold::node {

class Links final : public cluster::Links {
 public:
  static constexpr Duration kTick = 100ms;

  Links(cluster::Engine& engine, store::Evictor& evictor, wire::Loop& loop,
        wire::Credentials credentials)
      : engine_(engine), evictor_(evictor), loop_(loop), dialer_(loop, std::move(credentials)) {}

  void send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic traffic,
            std::string_view frame, std::span<const Bytes> value,
            std::string_view trailer) override;
  Duration since_moved(const cluster::Peer& peer) const override;
  void tick();   // Call every kTick, on a thread that serves clients.
  void watch();  // On any other thread, call this at least as often.
  void clear();  // Call once the loop has stopped.

 private:
  class Link;
  // Counts of reads take a link of their own while writes are queued on the live one.
  enum class Lane : uint8_t { kLive, kBulk, kCounts };

  Lane lane_for(cluster::Peer& peer, cluster::Traffic traffic) const;

  cluster::Engine& engine_;
  store::Evictor& evictor_;
  wire::Loop& loop_;
  Time next_watch_{0};
  absl::flat_hash_map<std::pair<cluster::Peer*, Lane>, std::shared_ptr<Link>> links_;
  rpc::Dialer dialer_;
};

}  // namespace leasehold::node
