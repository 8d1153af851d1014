// One seed, from an empty cluster through load and faults to an empty cluster again.
#pragma once

#include <cstdint>
#include <string>

namespace leasehold::sim {

struct Verdict {
  std::string violation;  // Empty if every promise held.
  uint64_t fingerprint = 0;
  uint64_t calls = 0;
  uint64_t answered = 0;
};

Verdict run_seed(uint64_t seed, bool large_puts, bool tracing);
// The same, but repairs last, and most end in the loss of the copies that served during them.
Verdict run_merge_seed(uint64_t seed, bool tracing);
// The same, but partitions move again and again, while the links between nodes lag.
Verdict run_moves_seed(uint64_t seed, bool tracing);
// The same, but each host runs several nodes.
Verdict run_hosts_seed(uint64_t seed, bool tracing);
// The same, but with enough nodes for replica sets, in racks.
Verdict run_racks_seed(uint64_t seed, bool tracing);
// The same, but etcd loses its data again and again.
Verdict run_etcd_seed(uint64_t seed, bool tracing);
// Every value has `reads`, and many readers compete for it.
Verdict run_readers_seed(uint64_t seed, bool tracing);
// Nodes restart on segments that have damaged slots.
Verdict run_damage_seed(uint64_t seed, bool tracing);
// The same cluster and faults, under a work queue.
Verdict run_queue_seed(uint64_t seed, bool moves, bool tracing);
// The same, with items that are made of parts.
Verdict run_parts_seed(uint64_t seed, bool tracing);
// The same, with several readers.
Verdict run_pipeline_seed(uint64_t seed, bool moves, bool tracing);
// The same, with samplers that reserve their places.
Verdict run_reserving_seed(uint64_t seed, bool moves, bool tracing);
// The same cluster and faults, under puts whose keys the system names.
Verdict run_placed_seed(uint64_t seed, bool tracing);
// The same, and most of the values have one copy.
Verdict run_one_copy_seed(uint64_t seed, bool moves, bool tracing);
// The same cluster and faults, while a prefix is loaded, removed and saved.
Verdict run_saves_seed(uint64_t seed, bool tracing);
// One node of a calm cluster fails and returns, and calls must keep to their time limits.
Verdict run_timed_seed(uint64_t seed, bool tracing);
// A work queue with no faults, whose items must be delivered promptly and in order.
Verdict run_timed_queue_seed(uint64_t seed, bool tracing);
// One kind of call, which must send no more while nodes answer late than it does in calm.
Verdict run_lateness_seed(uint64_t seed, bool tracing);

}  // namespace leasehold::sim
