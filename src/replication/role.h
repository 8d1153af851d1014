// A node's part in one partition, as the map has it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/environment.h"
#include "wire/peer_messages.h"

namespace leasehold::replication {

// What the node holds.
enum class Holding : uint8_t {
  kNothing,
  kLayer,          // A dormant layer, or an absent copy.
  kUncheckedCopy,  // An old copy, with values that the head may not have. It may be joining.
  kPartialCopy,    // It is joining, and has nothing that is out of date.
  kWholeCopy,
  kLeavingCopy,  // It is whole, and answers no reads, so that it can be taken out.
};

// What it does with the chain's writes.
enum class Duty : uint8_t {
  kNone,
  kSuspended,  // The chain lists it, but it is down or overtaken. It may go on again as it is.
  kFollower,
  kHead,
  kHandingOver,  // It is the head, and starts nothing, so the copies come to be alike.
};

// What would stand in for the chain, were that lost.
enum class OldCopies : uint8_t {
  kNone,
  kCurrent,  // Every holder has every acknowledged write.
  kBehind,
};

// Above dormant layers, no entry does not mean no value.
struct Layers {
  uint32_t count = 0;
  std::shared_ptr<Peer> restorer;  // Of the newest. Null if none can restore it.
};

struct Role {
  Term term = 0;
  Term since = 0;  // 0 if it holds nothing.
  Term base = 0;   // It keeps data from this term on. Below `since` only if it has `returned`.
  Holding holding = Holding::kNothing;
  Duty duty = Duty::kNone;
  OldCopies old_copies = OldCopies::kNone;
  bool enough_copies = false;     // The chain is long enough, and all of it is up.
  bool lacks_copies = false;      // Too few of it are in sync.
  bool has_past_holders = false;  // There are old copies or layers.
  bool may_fall_back = false;     // They would stand in, were the chain lost.
  // A holder that no miss can ask may have to stand in for this chain. See misses.h.
  bool records_misses = false;
  // An old copy is back and being checked, or no node has begun to take its place.
  bool awaits_old_copy = false;
  bool replaces_lost_copy = false;  // On a node that has its own to hold as well.
  // A handover has put a copy before it that may lack the writes which it had in flight. It is
  // suspended until it has left the chain, or heads it.
  bool overtaken = false;
  Layers layers;
  Term merging = 0;  // For these two, see Fallback.
  Term void_before = 0;
  Term lost_in = 0;  // For these two, see Partition.
  Term absent_before = 0;

  std::shared_ptr<Peer> head;
  std::shared_ptr<Peer> next;
  Term next_since = 0;
  bool next_returned = false;
  std::optional<wire::Origin> repairs;  // kFill or kRestore, if it must send all it has to `next`.
  std::vector<std::shared_ptr<Peer>> others;  // The rest of the chain.
  size_t place = 0;                           // How many of those come before this copy,
  size_t filled_others = 0;                   // and before the joiners.
  // Every other node that has some of the partition: in the chain, in a layer or in an old copy.
  std::vector<std::shared_ptr<Peer>> holders;

  bool in_chain() const { return duty >= Duty::kFollower; }
  bool is_head() const { return duty >= Duty::kHead; }
  bool handing_over() const { return duty == Duty::kHandingOver; }
  bool reads() const { return in_chain() && holding == Holding::kWholeCopy; }
  bool joining() const { return duty != Duty::kNone && holding < Holding::kWholeCopy; }
  bool returned() const { return base < since; }  // It is a joiner that keeps its old copy.
  bool unchecked() const { return holding == Holding::kUncheckedCopy; }
  bool checks() const { return unchecked() && in_chain() && !incomplete(); }
  bool guarded() const { return old_copies != OldCopies::kNone; }
  bool missed_writes() const { return old_copies == OldCopies::kBehind; }
  bool incomplete() const { return layers.count > 0; }
  // Whether its oldest keys wait for a node or an operator, so that no restore can run.
  bool stranded() const { return incomplete() && (!layers.restorer || layers.restorer->retired); }
  // Whether older data may yet be merged, so that its tombstones count.
  bool keeps_a_record() const { return incomplete() || absent_before != 0; }
  Term given_up_in() const { return std::max(lost_in, absent_before); }
  bool voids(Version version) const { return version < first_version(void_before); }
};

// Whether a copy that stays in its chain now follows one that it did not follow before.
bool has_new_predecessor(const Role& was, const Role& now);

// Whether two entries of a member differ only in notes that role_in() does not read.
bool give_same_roles(Member was, const Member& now);

// `peers` has an entry for each of the map's members.
Role role_in(const PartitionMap& map, PartitionId id, uint16_t self,
             std::span<const std::shared_ptr<Peer>> peers);

}  // namespace leasehold::replication
