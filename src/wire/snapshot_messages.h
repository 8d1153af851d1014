// Lets a client read a prefix as it was at one instant. See README.md.
#pragma once

#include "wire/load_messages.h"

namespace leasehold::wire {

inline constexpr Duration kLongestHold = std::chrono::seconds(2);
inline constexpr Duration kSnapshotTtl = std::chrono::seconds(10);

// It changes whenever a member comes up or goes down.
inline uint64_t membership_of(const PartitionMap& map) {
  uint64_t sum = 0;
  for (const Member& member : map.members)
    sum += (member.up ? member.incarnation : 0) + member.changed;
  return map.cluster == 0 ? 0 : sum;
}

// In that term, the partition's one layer has no key with the prefix, and no mark of a load over
// it.
struct VacantLayer {
  PartitionId partition = 0;
  Term term = 0;
  LH_FIELDS(m.partition, m.term)
  auto operator<=>(const VacantLayer&) const = default;
};

// The reply is empty but for kHold and kCut.
struct Snapshot {
  static constexpr Type kType{50};
  using Reply = struct Cut;
  enum class Step : uint8_t { kHold, kCut, kLetGo, kRenew, kEnd };

  std::string_view prefix;
  uint64_t id = 0;
  Step step = Step::kHold;
  std::vector<PartitionId> cut_elsewhere;  // In order. The node leaves these out of a cut.
  std::vector<VacantLayer> vacant_layers;  // In order. All that the holds' replies have named.
  LH_FIELDS(m.prefix, m.id, m.step, m.cut_elsewhere, m.vacant_layers)
};

struct QueueLimit {
  std::string queue;
  uint64_t limit = 0;  // As a writer last gave it.
  LH_FIELDS(m.queue, m.limit)
};

struct Cut {
  std::vector<PartitionId> headed;    // Only these are cut,
  std::vector<Term> terms;            // each in this term.
  uint64_t membership = 0;            // See membership_of().
  std::vector<PartitionId> occupied;  // The others have no key with the prefix.
  Time now{0};
  std::string load_mark;       // Of the prefix or a shorter one, if the node serves any.
  uint64_t loaded_in = 0;      // The `era` of the last load of the whole prefix that it recalls.
  bool awaits_writes = false;  // The step must be repeated.
  std::vector<std::string> markers;  // Of those partitions, if they may bear on the prefix.
  bool was_upgraded = false;         // The node has the objects that an earlier release left.
  std::vector<QueueLimit> limits;
  std::vector<VacantLayer> vacant_layers;  // For kHold: of those that the node is restoring.
  LH_FIELDS(m.headed, m.terms, m.membership, m.occupied, m.now, m.load_mark, m.loaded_in,
            m.awaits_writes, m.markers, m.was_upgraded, m.limits, m.vacant_layers)
};

struct ReadSnapshot {
  static constexpr Type kType{51};
  using Reply = struct SnapshotPage;
  std::string_view prefix;
  uint64_t id = 0;
  PartitionId partition = 0;
  uint64_t saved_below = 0;  // The node need no longer keep what is before this position.
  uint64_t from = 0;
  LH_FIELDS(m.prefix, m.id, m.partition, m.saved_below, m.from)
};

struct SnapshotObject {
  std::string key;
  Retention retention;  // What was left of it.
  Deliveries deliveries;
  Time arrived{0};  // In its queue, on the clock of Cut::now. It is 0 for what is in none.
  Grant grant;      // It has no token. The stamp shows if the object is evicted.
  LH_FIELDS(m.key, m.retention.keep, m.retention.reads, m.retention.ttl, m.deliveries, m.arrived,
            m.grant)
};

struct SnapshotPage {
  uint64_t next = 0;
  std::vector<SnapshotObject> objects;
  LH_FIELDS(m.next, m.objects)
};

}  // namespace leasehold::wire
