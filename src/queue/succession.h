// Says when a node may deliver the items of a partition that it has taken over.
//
// Invariant: it delivers none while another node may, or while one may be out that it does not know
// of.
//
// An earlier head that is up says when it has passed on all of its leases. After a time with no
// head, or a term that this node has not seen, any holder of the partition may be that one. So
// they are all asked, and a node that has been asked once says so at each change of head. Without
// their word the leases are waited out, and their takers renew them here meanwhile.
//
// One that the map has as down has told its copies of its leases as it granted them. Where this
// node may have missed that, they are waited out too. See Briefings. The old head may yet be
// serving, if this node alone reaches etcd and the others vouch for each other. That has ended once
// any of them has this node's map. See control/membership/freshness.h.
#pragma once

#include <map>

#include "base/clock.h"
#include "queue/heads.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class Succession {
 public:
  // Call for each map, and then for each of its changes.
  void adopt(const PartitionMap& map, Duration own_lease_time, Time now);
  // Gives the nodes to ask.
  std::vector<NodeId> gain(const PartitionMap& map, const Heads::Change& change, Time leases_end,
                           bool briefed);
  void lose(PartitionId partition);
  // This node could pass a lease on to no one, or only to a head that may lack its item.
  void note_unpassed(PartitionId partition, Time lease_end);
  // It has renewed a lease on an item that a merge has yet to bring.
  void expect(PartitionId partition, Time lease_end);
  // Until then, the partition may have leases that this node knows of only as such.
  Time unsure_until(PartitionId partition) const;

  // Of any that a member may have given out by now.
  Time leases_end(Time now) const { return std::max(now + longest_lease_, earlier_leases_end_); }

  // Whether to send a new head this word now. One that says nothing waits until it is asked for.
  bool is_due(const wire::Resigned& word, const Heads::Head& was);
  // True if a word has been waiting for that.
  bool note_asked(PartitionId partition);

  void hear(NodeId from, const wire::Resigned& word, Time now);
  // This node, which became the head in that term, knows every delivery of the items from this on.
  Version known_from(PartitionId partition, Term since) const;
  // Another member has a map of that epoch. A node that has yet to join is no witness, since the
  // others vouch without it.
  void witness(uint64_t epoch) { witnessed_ = std::max(witnessed_, epoch); }
  bool is_member(NodeId node) const { return std::ranges::binary_search(members_, node); }
  bool needs_witness() const;

  bool closed(PartitionId partition) const { return closed_.contains(partition); }
  bool all_open() const { return closed_.empty(); }
  // Gives the partitions that were closed until now, in order.
  std::vector<PartitionId> open(Time now);

 private:
  struct Closed {
    std::vector<Heads::Head> awaited;
    bool planned;
    Term after;  // A word of this term or an earlier one is stale.
    Time until;
    uint32_t epoch;  // That another node must have, or 0.
    bool merging;
  };

  bool lacks_a_word(PartitionId partition, const Closed& closed) const;

  std::map<PartitionId, Closed> closed_;
  std::map<std::pair<PartitionId, NodeId>, Term> words_;  // One may come before its map.
  std::map<PartitionId, std::pair<Term, Version>> known_from_;
  std::vector<Time> unsure_until_ = std::vector<Time>(kAllPartitions);
  std::vector<bool> asked_ = std::vector<bool>(kAllPartitions);
  std::vector<bool> withheld_ = asked_;
  Duration longest_lease_{0};
  Time earlier_leases_end_{0};   // By the maps before this one.
  std::vector<NodeId> members_;  // Sorted.
  uint64_t witnessed_ = 0;
};

}  // namespace leasehold::queue
