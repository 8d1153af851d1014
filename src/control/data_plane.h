// What a node's membership logic needs from the part that holds data. Any thread may call it.
#pragma once

#include <memory>
#include <vector>

#include "base/clock.h"
#include "wire/partition_map.h"

namespace leasehold::control {

struct PartitionTerm {
  PartitionId partition = 0;
  Term term = 0;
  bool operator==(const PartitionTerm&) const = default;
  LH_FIELDS(m.partition, m.term)
};

// How long writes wait for a peer.
struct Lag {
  NodeId peer = 0;
  Duration wait{0};
  bool operator==(const Lag&) const = default;
  LH_FIELDS(m.peer, m.wait)
};

// An entry holds only while its partition is still in that term.
struct Report {
  std::vector<PartitionTerm> filled;    // This node has filled the joining copy that follows it.
  std::vector<PartitionTerm> restored;  // This node has restored the newest dormant layer.
  std::vector<PartitionTerm> no_room;   // Such work is stuck, because the receiver is full.
  std::vector<NodeId> unreachable;      // Peers that have left writes unanswered for a while.
  std::vector<PartitionTerm> quiet;     // This node heads a handover, and has no write pending.
  std::vector<PartitionTerm> checked;   // This node has checked its old copy against the head.
  bool can_group = false;  // Since it started, it has held no key that hashing by group would move.
  uint64_t objects_of = 0;  // The cluster of which it holds, or has held, an object. Otherwise 0.
  // That cannot be evicted, or the share of memory that equals their share of the table, if that is
  // more. It is told to peers, and not to etcd.
  uint64_t kept_bytes = 0;
  bool roomy = false;  // Over half of its memory and of its table are free. Stored by Presence.
  bool evicts_for_copies = false;  // See replication/fill_debt.h. Stored by RoomReport.
  // A handover has left this node's copy out of order, so it takes no part. Stored by Presence.
  std::vector<PartitionTerm> overtaken;
  // Presence stores these two. The node has had single partitions, and the map has none.
  bool wants_singles = false;
  std::vector<PrefixHash> single_prefixes;  // Requests have named these, and the map lacks them.
  // These two are not stored. Each lag is the age of the oldest write that the last copy of a chain
  // has yet to answer, if that node is heard from.
  std::vector<Lag> lags;
  uint64_t work =
      0;  // The bytes that this process has taken and served, and some for each request.

  bool operator==(const Report&) const = default;
  LH_FIELDS(m.filled, m.restored, m.no_room, m.unreachable, m.quiet, m.checked, m.can_group,
            m.objects_of)
};

// Whether a record is being decoded, and has no more fields.
bool is_at_end(auto& coder) {
  if constexpr (requires { coder.finished(); }) return coder.finished();
  return false;
}

// The partitions of which a node's segment may have lost an entry.
struct Damage {
  std::vector<PartitionId> partitions;
};

class DataPlane {
 public:
  virtual ~DataPlane() = default;

  // Once this returns, nothing is answered under an older map. The node serves a partition only
  // if the map lists it as up, with its present incarnation. If the map lists that incarnation,
  // the node erases each partition in whose chain, layers and old copies it does not appear.
  virtual void adopt(std::shared_ptr<const PartitionMap> map) = 0;

  // The node answers clients only while its clock reads less than `deadline`. This takes no
  // lock of the data, and may be called while any other method is running.
  virtual void serve_until(Time deadline) = 0;

  // From now on it answers nothing by itself. It still heads and passes on writes, since the rest
  // of a chain refuses those once the node has left it.
  virtual void depart() = 0;
  // Whether a reader's count is on its way down a chain. A node that departs takes no more.
  virtual bool is_counting() { return false; }

  virtual Report report() = 0;

  // The highest version that this node's copy of the partition has taken.
  virtual Version last_version(PartitionId partition) = 0;

  // It changes with any write.
  virtual uint64_t sum_of_versions() {
    uint64_t sum = 0;
    for (PartitionId id = 0; id < kAllPartitions; ++id) sum += last_version(id);
    return sum;
  }

  // What its start found. It is forgotten once a map lists the node's present incarnation.
  virtual Damage damage() { return {}; }
};

}  // namespace leasehold::control
