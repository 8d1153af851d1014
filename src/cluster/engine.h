// All of a node's logic, with no I/O, thread or clock of its own. Any number of threads may call
// it, each with its own Context; only one calls tick().
#pragma once

#include "cluster/deposits.h"
#include "cluster/feeders.h"
#include "cluster/job_limits.h"
#include "cluster/load_rooms.h"
#include "cluster/mirrors.h"
#include "cluster/phase_times.h"
#include "cluster/prefix_locks.h"
#include "cluster/queries.h"
#include "cluster/queue_service.h"
#include "cluster/reads.h"
#include "cluster/repair.h"
#include "cluster/room_queue.h"
#include "cluster/slot_promises.h"
#include "control/data_plane.h"

namespace leasehold::cluster {

struct EngineOptions {
  Member self;
  std::optional<Duration> lone_origin;  // See Replica.
  lease::TokenSigner::Secret token_secret{};
  Duration stall_timeout = 10s;
  std::optional<uint64_t> repair_rate;
  uint64_t piece_size = kMiB;   // A larger value with reserved room is passed on as it arrives.
  double checkpoint_at = 0.25;  // See Replica::tombstone_load().
};

// How long releases took from their arrival to making memory reusable.
inline constexpr auto kReleaseBounds =
    std::to_array<Duration>({5us, 20us, 100us, 250us, 1ms, 5ms, 25ms, 100ms});
using ReleaseTimes = Histogram<kReleaseBounds>;

class Engine final : public control::DataPlane {
 public:
  Engine(store::Store& store, const Clock& clock, const EngineOptions& options);

  void adopt(std::shared_ptr<const PartitionMap> map) override;
  void serve_until(Time deadline) override { replica.serve_until(deadline); }
  void depart() override { replica.depart(); }
  bool is_counting() override { return replica.has_client_writes(/*only_counts=*/true); }
  control::Report report() override;
  Version last_version(PartitionId partition) override;
  uint64_t sum_of_versions() override;
  control::Damage damage() override;

  // For a node on its own. It serves what is left of its damaged partitions, and counts them.
  size_t accept_damage();
  // Call every store::Options::tick().
  void tick(Context& context);
  // False if the frame is not a reply to a write.
  bool on_peer_reply(Context& context, Peer& peer, const wire::Header& header,
                     std::string_view body);
  // Some of what was sent to `peer` may be lost. All that is unanswered is sent again.
  void link_broke(Peer& peer);
  // What was sent to `peer` is still on its way, so no answer is due yet.
  void link_moved(Peer& peer) const { peer.heard_at = replica.clock().now().count(); }
  // Call at the end of each use of a Context.
  void leave(Context& context);

  Replica replica;

  RoomQueue rooms;
  Reads reads;
  SlotPromises slots{replica.clock()};
  Jobs jobs{replica};
  JobLimits job_limits{replica, rooms};
  Mirrors mirrors{replica, rooms};
  Feeders feeders;
  Deposits deposits{replica.clock()};
  PrefixLocks prefix_locks;
  LoadRooms load_rooms{replica, jobs};
  QueueService* queues = nullptr;  // Set before any thread uses the engine.
  std::function<uint64_t()> fetched_bytes = [] { return 0; };  // Likewise.
  // Likewise. It asks for the next tick() to come early. Any thread may call it.
  std::function<void(Duration)> tick_within = [](Duration) {};
  const uint64_t piece_size;
  alignas(64) ReleaseTimes release_times;
  PhaseTimes phase_times;
  std::atomic<uint64_t> puts_refused{0};

  std::atomic<uint64_t> protocol_errors{0};
  std::atomic<uint64_t> gathered_bytes{0};

 private:
  void add_singles_alone();
  void tend_queues(Context& context, control::Report& report);
  void tend_shard(Context& context, uint32_t shard, size_t& sweep_budget, control::Report& report);
  void tend(Context& context, PartitionId id, size_t& sweep_budget);
  void add_to(control::Report& report, const Locked& at);

  double checkpoint_at_;
  Repair repair_;
  std::vector<PartitionId> tended_;  // In this tick.
  ForwardTime tick_clock_;
  Time last_tick_;
  std::atomic<Time> adopted_at_{Time(0)};
  std::atomic<uint64_t> objects_of_{0};
  Mutex adoption_;
  std::atomic<bool> lacks_singles_{false};
  Mutex mutex_;
  control::Report report_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
