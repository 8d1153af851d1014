// What differs between seeds before the first event. Extremes are likely, since each of them
// reaches branches that the middle does not.
#pragma once

#include "lease/folded_lease.h"
#include "segment/layout.h"
#include "world.h"

namespace leasehold::sim {

inline constexpr lease::Timing kTiming{.ttl = 1s, .skew = 400ms};
inline constexpr int kDriftPermille = 20;  // The most that a node's clock gains or loses.

inline uint32_t copies_of_items = 0;  // As in QueueOptions. It is set before any seed runs.

struct Setting {
  Setting(World& world, bool large)
      : lone(world.percent(5)),
        copies(lone ? 1 : world.one_of({1, 2, 2, 2, 3, 3})),
        nodes(lone ? 1 : copies + world.below(3)),
        keys(world.one_of({3, 8, 16, 40})),
        clients(2 + world.below(4)),
        largest_value(large ? world.one_of({1500, 3000}) : world.one_of({40, 600, 1500, 3000})),
        roomy(world.percent(35)),
        long_keys(!roomy && world.percent(15)),
        log_entries(world.one_of({4, 32, 1024, 1024})),
        repair_rate(world.one_of({8 * kKiB, 64 * kKiB, 512 * kMiB})),
        latency(world.one_of<Duration>({100us, 2ms, 15ms})),
        think_time(world.one_of<Duration>({30ms, 100ms, 300ms})),
        fault_gap(world.one_of<Duration>({600ms, 2s, 5s})),
        kept_percent(world.one_of({0, 30, 60, 100})),
        remove_percent(world.one_of({2, 10, 25})),
        prefix_percent(world.one_of({0, 0, 1, 8})),
        rejoin_wait(world.one_of<Duration>({0s, 2s, 20s})),
        checkpoint_at(world.one_of({0.0, 0.01, 0.25})),
        large_puts(large) {}

  static Setting with_room(World& world, bool with_moves) {
    for (;;) {
      Setting setting(world, false);
      if (with_moves) setting.favour_moves(world);
      if (setting.roomy) return setting;
    }
  }

  // Two copies with room for everything, a quick network, and leases as long as they usually are.
  static Setting as_deployed(World& world, size_t nodes) {
    Setting setting(world, false);
    setting.lone = setting.long_keys = false;
    setting.roomy = true;
    setting.copies = 2;
    setting.nodes = nodes;
    setting.log_entries = 1024;
    setting.repair_rate = 512 * kMiB;
    setting.latency = 200us;
    setting.rejoin_wait = 75s;
    setting.has_long_leases = true;
    return setting;
  }

  // Most faults are then joins and drains, while the links between nodes lag.
  void favour_moves(World& world) {
    moves = true;
    lone = long_keys = false;
    roomy = world.percent(70);
    copies = world.one_of({2, 2, 3});
    nodes = copies + 1 + world.below(2);
    repair_rate = 512 * kMiB;
  }

  std::string text() const {
    return fmt::format("{} nodes{}, {} copies, {} keys of up to {} bytes, {}, a log of {}", nodes,
                       lone ? " without etcd" : "", copies, keys, largest_value,
                       roomy       ? "roomy"
                       : long_keys ? "with long keys"
                                   : "tight",
                       log_entries);
  }

  // A few items must often be too many for one slice.
  size_t queue_slice() const { return checkpoint_at == 0 ? 2 : checkpoint_at < 0.1 ? 16 : 8192; }

  bool lone;
  int copies;
  size_t nodes;
  size_t keys;
  size_t clients;
  size_t largest_value;
  bool roomy;      // Whether every node can hold every key.
  bool long_keys;  // So long that the record heaps fill.
  size_t log_entries;
  uint64_t repair_rate;
  Duration latency;
  Duration think_time;
  Duration fault_gap;
  size_t kept_percent;
  size_t remove_percent;
  size_t prefix_percent;  // Of all calls, those that remove a prefix.
  Duration rejoin_wait;
  double checkpoint_at;
  // Many values are large enough for a client to reserve room first, and they travel in pieces.
  bool large_puts;
  size_t if_absent_percent = 12;
  size_t keep_percent = 55;        // Of the kept values. The others have `reads`.
  size_t whole_gets_percent = 30;  // Of the reads. The others take a lease.
  size_t nodes_per_host = 1;       // Those of one host are mostly lost together.
  bool hosts_are_racks = false;    // Each node is then a machine of its own.
  bool has_long_leases = false;    // The oracles of leases then look away.
  bool moves = false;
  bool stops_in_turn = false;  // It also has that fault, and moves.
  bool damages_slots = false;
  bool loses_etcd = false;       // It is emptied often, and machines are lost one at a time.
  bool loses_survivors = false;  // Half of the faults are of that kind.
};

}  // namespace leasehold::sim
