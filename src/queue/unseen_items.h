// Which items no caller has had, as one head tells the next when a partition moves. Those are not
// called redelivered.
//
// Invariant: only the head just before is believed, only about this move, and only if it had every
// item of the partition.
#pragma once

#include "queue/heads.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

// Each version here is that of wire::Resigned::unseen_from.
class UnseenItems {
 public:
  void adopt(std::span<const Heads::Change> changes) {
    for (const Heads::Change& change : changes) {
      Move& move = moves_[change.partition];
      move.to_tell = change.was.self && change.was.whole && change.planned ? 0 : kNone;
      move.awaited = {change.was.node, change.now.self && change.planned ? change.now.term : 0};
    }
  }

  void note_own(PartitionId partition, Version of_one_queue) {
    moves_[partition].to_tell = std::max(moves_[partition].to_tell, of_one_queue);
  }
  Version to_tell(PartitionId partition) const { return moves_[partition].to_tell; }

  // It may come before the map.
  void hear(NodeId from, const wire::Resigned& word) {
    if (word.partition >= kPartitions || word.unseen_from == kNone) return;
    moves_[word.partition].heard = {from, word.term};
    moves_[word.partition].told = word.unseen_from;
  }
  Version as_told(PartitionId partition) const {
    const Move& move = moves_[partition];
    return move.heard == move.awaited ? move.told : kNone;
  }

 private:
  static constexpr Version kNone = UINT64_MAX;

  struct Move {
    Version to_tell = kNone;
    std::pair<NodeId, Term> awaited;
    std::pair<NodeId, Term> heard;
    Version told = kNone;
  };

  std::vector<Move> moves_ = std::vector<Move>(kPartitions);
};

}  // namespace leasehold::queue
