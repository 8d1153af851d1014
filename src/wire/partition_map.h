// The partition map says which nodes hold each partition. One editor changes it in etcd, and nodes
// hand it to clients.
//
// A partition's writes pass along its `chain` from the head, and are acknowledged from the end.
// The in-sync copies come first, then those that are still being filled. Survivors keep their
// order (but see `handover`), new copies are added at the end, and every change to a partition
// starts a new term, except marking a copy as leaving and the editor's notes.
//
// When a chain loses its last in-sync copy, those copies become the newest of the `dormant` layers.
// A layer is used again only once all of that chain, joiners included, is back or written off.
//
// Meanwhile one chain of fresh copies may carry on above it. That chain knows only the keys written
// since. Once every layer is back, it gives way, and is merged into the oldest.
//
// A layer with no holder is lost. Nothing older is used until an operator has chosen.
//
// A single partition follows the same rules with one copy. But it waits for a layer only for a
// time, and then goes on without it. See control/planner/absent_copies.cc.
//
// Until a partition is whole again, nothing that leaves its chain or its layers is erased. So every
// acknowledged write stays on `copies` of its holders, less those that have been written off.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "base/shared_list.h"
#include "wire/codec.h"
#include "wire/jobs.h"
#include "wire/single_prefixes.h"

namespace leasehold {

using NodeId = uint64_t;  // Chosen at random when a segment is made, and stored in it.
using Term = uint32_t;

// A version is (term << kTermShift) + sequence.
inline constexpr int kTermShift = 44;
inline constexpr Term kMaxTerm = (1U << (64 - kTermShift)) - 1;
constexpr Version first_version(Term term) { return Version{term} << kTermShift; }

// A new cluster's first term counts these periods since 2026, and its sequence numbers start from
// the time within one. So a cluster that is built anew starts above an earlier one's versions, if
// that one had fewer new terms for a partition than it saw periods begin.
inline constexpr Duration kTermPeriod = std::chrono::minutes(30);
constexpr Term first_term(Duration unix_time) {
  constexpr std::chrono::seconds k2026{1'767'225'600};
  return std::clamp<int64_t>((unix_time - k2026) / kTermPeriod, 1, kMaxTerm - (kMaxTerm >> 3));
}

// Repair does not take a node's kept bytes past this share of its memory, so that puts go on.
inline constexpr double kRepairCeiling = 0.9;

// What the editor has done about a member that was far slower than the rest. See
// control/planner/slow_members.cc.
struct Slowness {
  enum class Stage : uint8_t {
    kNone,
    kDemoted,  // It heads no chain, so clients also read from it last.
    kOut,      // It is shunned.
    kExcused,  // It has its full part again, since another member turned out to be as slow.
  };

  bool is_held_back() const { return stage == Stage::kDemoted || stage == Stage::kOut; }

  Stage stage = Stage::kNone;
  uint32_t since = 0;  // The epoch in which the stage began.
  uint8_t times = 0;   // How often it has been held back lately.
  Duration lag{0};     // How long writes waited for it then.

  bool operator==(const Slowness&) const = default;
  LH_FIELDS(m.stage, m.since, m.times, m.lag)
};

// The incarnations on whose word a member serves. See control/planner/sponsors.h.
struct Sponsors {
  bool include(uint64_t process) const {
    return std::ranges::count(current, process) + std::ranges::count(former, process) > 0;
  }

  std::vector<uint64_t> current;
  std::vector<uint64_t> former;  // It may still be asking these, under an older map.
  uint32_t since = 0;            // The epoch of the last change, but for the end of that time.

  bool operator==(const Sponsors&) const = default;
  LH_FIELDS(m.current, m.former, m.since)
};

struct Member {
  NodeId id = 0;
  uint64_t incarnation = 0;  // Chosen at random by each process.
  uint64_t boots = 0;        // How many processes have opened its segment.
  std::string address;
  std::string host;  // Copies of a partition go to different hosts where they can.
  uint64_t memory = 0;
  bool up = false;
  bool draining = false;

  // The editor's own notes.
  uint32_t changed = 0;  // The epoch in which `up` last changed.
  bool shunned = false;  // Down though it runs. See control/planner/outcasts.cc.
  uint8_t shuns = 0;     // How often that has happened lately.
  bool full = false;     // Had no room for a copy, and gets no more for a while.
  uint8_t refusals = 0;  // How often that has happened in a row.
  // How long it may be down before its copies are made anew elsewhere. It is set to 0 when that
  // time is over. Stored in etcd, and not sent to clients.
  Duration rejoin_wait{0};
  // These are not sent to clients either.
  uint64_t kernel = 0;    // Stands for its machine's boot. 0 if it was given a host name.
  bool untried = false;   // It came with no data, and every repair since has yet to end.
  uint64_t progress = 0;  // That its process is known to have saved in its segment.
  bool stopped = false;   // Its process was ordered to exit, with the whole cluster.
  // The epoch since which it may not renew its time to serve, as it may be about to go. Otherwise
  // 0.
  uint32_t suspected = 0;
  std::string rack;     // Empty if it was given none.
  uint16_t set = 0;     // Its replica set, or 0 for none. See control/planner/replica_sets.h.
  bool forced = false;  // It is `stopped`, and exits even if its kept objects end with it.
  // For how long a running cluster had awaited it when this map was made.
  Duration waited{0};
  Slowness slow;
  Duration lease_time{0};  // Of the items that it gives out. 0 if an earlier release listed it.
  Sponsors sponsors;
  // It has just been marked down for silence alone, and may only be busy. So the readers of its
  // single partitions wait for it. Sent to clients, and set only in a map that has those.
  bool expected = false;
  // Like `rejoin_wait`, for its single partitions. No newcomer or drain cuts this one short.
  Duration singles_wait{0};

  bool awaited() const { return !up && rejoin_wait > Duration{0}; }

  bool operator==(const Member&) const = default;
  LH_FIELDS(m.id, m.incarnation, m.boots, m.address, m.host, m.memory, m.up, m.draining, m.changed,
            m.shunned, m.shuns, m.full, m.refusals)
};

enum class CopyState : uint8_t {
  kInSync,
  kLeaving,  // In sync and in the chain, but answers no reads, so that it can be taken out.
  kJoining,  // Takes every write, while the copy before it fills it.
};

struct Copy {
  uint16_t member = 0;  // An index into PartitionMap::members, which may differ in the next map.
  CopyState state = CopyState::kInSync;
  Term since = 0;         // The term in which it joined, never 0. Only an OldCopy has older data.
  bool replaced = false;  // Will leave once a newer copy is in sync. Only the editor reads this.
  // It is in sync above a layer, or was, and lacks the older data. This bears only on where data
  // goes. Stored in etcd, and not sent to clients.
  bool sparse = false;
  // Likewise, and only in a layer. Until its data has been compared with that of the rest of its
  // chain, the term in which that chain stopped. Otherwise 0. See control/planner/last_chains.cc.
  Term stopped_in = 0;
  Version reached = 0;  // A joiner of that chain had this version, so this copy must have too.

  bool operator==(const Copy&) const = default;
  LH_FIELDS(m.member, m.state, m.since, m.replaced)
};

// Copies that were in sync when they stopped. Any one of them holds the whole layer, unless it has
// come back on a snapshot of its segment.
using Layer = std::vector<Copy>;

// What a member held when it last left the chain or a layer. It may be out of date, and answers no
// reads. The member may also be in the chain again, as a joiner that keeps this data.
struct OldCopy {
  uint16_t member = 0;
  Term since = 0;         // Data from before this term is void.
  bool checked = false;   // It is a joiner, and has dropped each old value that the head lacks.
  bool stand_in = false;  // It only took writes in another's place, and answered no reads.
  bool sparse = false;    // See Copy.
  // If it was a joiner when its chain stopped, and has yet to say what it had: the terms in which
  // it joined, and in which the chain stopped. Otherwise 0.
  Term joined_in = 0;
  Term stopped_in = 0;
  // It was a joiner since `joined_in`, and maps from this epoch on send it no writes. 0 once the
  // head is known to have adopted one. Until then it counts as a joiner if the chain stops.
  uint32_t left_in = 0;

  // Whether it is a better place for the partition than an empty node.
  bool has_claim() const { return !stand_in && !sparse; }

  bool operator==(const OldCopy&) const = default;
  LH_FIELDS(m.member, m.since, m.checked)
};

// A layer of a single partition that is no longer waited for. Its node keeps it, and it is merged
// if that returns. See control/planner/absent_copies.cc.
struct AbsentCopy {
  NodeId node = 0;  // It may have left the list of members.
  Term since = 0;
  Term left_in = 0;  // The term in which the partition went on without it.

  bool operator==(const AbsentCopy&) const = default;
  LH_FIELDS(m.node, m.since, m.left_in)
};

// A former member that has absent copies. These fields tell its segment from a snapshot of it.
struct Absentee {
  NodeId id = 0;
  uint64_t incarnation = 0;
  uint64_t boots = 0;
  uint64_t progress = 0;

  bool operator==(const Absentee&) const = default;
  LH_FIELDS(m.id, m.incarnation, m.boots, m.progress)
};

// Where a member that has been written off was running.
struct Machine {
  std::string host;
  uint64_t kernel = 0;
  std::string rack;

  bool operator==(const Machine&) const = default;
  LH_FIELDS(m.host, m.kernel)
};

// Each is a Member or a Machine. Containers on one machine have different names, and one kernel.
// No machine is in two racks.
bool same_machine(const auto& a, const auto& b) {
  return ((a.kernel != 0 && a.kernel == b.kernel) || a.host == b.host) &&
         (a.rack == b.rack || a.rack.empty() || b.rack.empty());
}

// How many copies of a partition may be together. Members that name no rack count as one rack.
struct Spread {
  uint8_t per_machine = UINT8_MAX;
  uint8_t per_rack = UINT8_MAX;

  bool is_within(Spread limit) const {
    return per_machine <= limit.per_machine && per_rack <= limit.per_rack;
  }
  void loosen_to(Spread other) {
    per_machine = std::max(per_machine, other.per_machine);
    per_rack = std::max(per_rack, other.per_rack);
  }
  bool operator==(const Spread&) const = default;
};

// The spread at `member`'s machine and rack, were it added to the others that are counted here.
class Neighbours {
 public:
  explicit Neighbours(const Member& member) : member_(member) {}

  void count(const auto& other) {
    with_it_.per_machine += same_machine(other, member_) ? 1 : 0;
    with_it_.per_rack += other.rack == member_.rack ? 1 : 0;
  }
  bool leave_room(Spread limit) const { return with_it_.is_within(limit); }

 private:
  const Member& member_;
  Spread with_it_{1, 1};
};

// What stands in for a layer whose last holder is lost: all the other holders, merged by version.
struct Fallback {
  // How many more holders may be lost with no loss of data. It is `copies - 1` in a whole
  // partition. A machine or a rack costs no more of it than `spread` says, however many holders
  // it had.
  uint8_t margin = 0;
  // While the layers are being merged, the term since which the chain has had every write. Older
  // entries prove nothing.
  Term merging = 0;
  Term void_before = 0;  // What `merging` was when a merge lost a layer. Older entries are void.
  std::vector<OldCopy> old_copies;
  // Of the holders of a write, no more than this many in one place count towards `copies`.
  Spread spread;
  std::vector<Machine> lost;  // One for each loss that the margin has paid for.
  // The oldest layer has no version of this term or a later one. 0 if that is not known.
  Term layered_in = 0;
  bool had_fresh_copies = false;  // A chain has been started above the layers, and no other may be.
  // The epoch in which it was, until half of the members have saved that map. It takes no writes
  // before then. See control/planner/quorums.cc.
  uint32_t announced_in = 0;
  // Members that came empty in the place of a holder. They get its copy.
  std::vector<uint16_t> heirs;

  // Whether the other holders would make up for the loss of some holder.
  bool covers() const { return margin > 0 || !lost.empty(); }
  const OldCopy* find(uint16_t member) const {
    const auto old = std::find_if(old_copies.begin(), old_copies.end(),
                                  [member](const OldCopy& each) { return each.member == member; });
    return old == old_copies.end() ? nullptr : &*old;
  }
  bool unchecked(uint16_t member) const {
    return find(member) != nullptr && !find(member)->checked;
  }

  bool operator==(const Fallback&) const = default;
  LH_FIELDS(m.margin, m.merging, m.void_before, m.old_copies)
};

struct Partition {
  Term term = 0;
  std::vector<Copy> chain;
  // Newest first. While there is a chain, the first holder of the newest layer restores that layer
  // into it: see restorer_of(). No member is in more than one of the chain and the layers.
  std::vector<Layer> dormant;
  bool no_room = false;  // Its repair is stuck on a full node. For statistics only.
  // Set within a term, and cleared only by a new one. The head admits no more writes, and says when
  // it has none pending. All copies then hold the same writes, so the next term may reorder them.
  // If that term is late, the head goes on. See replication::Role::overtaken.
  bool handover = false;
  bool single = false;  // It follows from the partition's number, and is not stored or sent.
  // The rest is stored in etcd, and not sent to clients.
  Term lost_in = 0;  // For a single one, the term in which it last lost values for good, or 0.
  std::vector<AbsentCopy> absent;  // Likewise. Oldest first.
  Fallback fallback;

  // Values from before this term may be on an absent copy. 0 if there is none.
  Term absent_before() const { return absent.empty() ? 0 : absent.back().left_in; }
  // Values from before this term may be lost or absent.
  Term given_up_in() const { return std::max(lost_in, absent_before()); }
  const AbsentCopy* absent_on(NodeId node) const {
    const auto copy = std::ranges::find(absent, node, &AbsentCopy::node);
    return copy == absent.end() ? nullptr : &*copy;
  }
  size_t digest() const;
  bool operator==(const Partition&) const = default;
  LH_FIELDS(m.term, m.chain, m.dormant, m.no_room, m.handover)
};

// A map that comes from etcd or from a node shares most of these with the map before it.
using Partitions = SharedList<Partition>;

// Edits that one process made in a row. See control/recovery/lineage.h.
struct EditRun {
  uint64_t id = 0;
  uint32_t last = 0;  // The epoch of its last edit.

  bool operator==(const EditRun&) const = default;
  LH_FIELDS(m.id, m.last)
};

// A member that was written off only because another node had its address, so that its segment may
// still exist. See control/planner/displaced.cc.
struct Displaced {
  enum class State : uint8_t { kAway, kWaiting, kToBeMerged };

  NodeId id = 0;
  State state = State::kAway;
  std::vector<PartitionId> held;  // Of those that it had, the ones that may yet need its copy,
  std::vector<PartitionId> lost;  // and the ones that have since been counted as lost.

  bool operator==(const Displaced&) const = default;
  LH_FIELDS(m.id, m.state, m.held, m.lost)
};

struct PartitionMap {
  uint64_t cluster = 0;  // Chosen at random with the first map. 0 for a node on its own.
  uint32_t epoch = 0;    // Rises with each edit.
  NodeId author = 0;     // Who made this epoch.
  uint8_t copies = 1;
  uint64_t lost_partitions = 0;  // How many times a partition's old keys were declared lost.
  std::vector<Member> members;
  Partitions partitions;  // kPartitions of them, or kAllPartitions.
  // It changes only from kWholeKey, and only while no node serves.
  Hashing hashing = Hashing::kByGroup;
  // How far into its kTermPeriod the cluster was made. Stored in etcd, and not sent to clients.
  Duration sequence_origin{0};
  std::vector<EditRun> lineage;  // Likewise.
  // Likewise. The first epoch after a stop of every node, until enough are back. Otherwise 0.
  uint32_t cold_since = 0;
  std::vector<JobRecord> jobs;       // Likewise.
  std::vector<Displaced> displaced;  // Likewise. The oldest is first.
  std::vector<Absentee> absentees;   // Likewise.
  // These two are sent. The first counts the times that a single partition has gone on without its
  // values, whether they were lost or are absent.
  uint64_t lost_singles = 0;
  SinglePrefixes single_prefixes;

  PartitionId partition_count() const { return partitions.size(); }
  bool has_singles() const { return partitions.size() > kPartitions; }
  bool admits_single(std::string_view key) const {
    return has_singles() && single_prefixes.admit(key);
  }
  bool may_have_singles_with(std::string_view prefix) const {
    return has_singles() && single_prefixes.admit_some_key_with(prefix);
  }
  // All but the single ones.
  Partitions::Front ordinary() const { return {partitions, kPartitions}; }
  uint8_t copies_of(const Partition& partition) const { return partition.single ? 1 : copies; }

  PartitionId partition_of(uint64_t hash) const { return leasehold::partition_of(hash, hashing); }

  std::optional<uint16_t> find(NodeId id) const {
    const auto member = std::find_if(members.begin(), members.end(),
                                     [id](const Member& each) { return each.id == id; });
    if (member == members.end()) return std::nullopt;
    return static_cast<uint16_t>(member - members.begin());
  }

  bool operator==(const PartitionMap&) const = default;
  LH_FIELDS(m.cluster, m.epoch, m.author, m.copies, m.lost_partitions, m.members, m.partitions,
            m.hashing, m.single_prefixes.hashes)
};

// How many of the chain's copies that pass the test count towards `copies`: no more than
// `spread` allows in one place. Every judgement of a partition's safety is this count.
size_t count_apart(const PartitionMap& map, const std::vector<Copy>& chain, Spread spread,
                   absl::FunctionRef<bool(const Copy&)> test);

// Whether the chain's copies that pass the test are enough to acknowledge a write.
bool are_enough(const PartitionMap& map, const Partition& partition,
                absl::FunctionRef<bool(const Copy&)> test);

// Whether a layer's holder is up, and is known to have all of the layer.
inline bool speaks_for_layer(const PartitionMap& map, const Copy& holder) {
  return map.members[holder.member].up && holder.stopped_in == 0;
}

// The member that restores the newest layer into the chain, if one can. In a single partition none
// does until all the layers are back, so a stand-in has only its own writes.
std::optional<uint16_t> restorer_of(const PartitionMap& map, const Partition& partition);

inline bool has_lost_layer(const Partition& partition) {
  return std::ranges::any_of(partition.dormant, [](const Layer& layer) { return layer.empty(); });
}

// The members outside the chain that have a partition's older data or are to inherit it, and are
// awaited, or can join once a merge has ended.
std::vector<uint16_t> expected_back(const PartitionMap& map, const Partition& partition);

// Whether a partition's joiners only stand in for those. They then take new writes, and are not
// filled with the old ones.
bool fill_is_put_off(const PartitionMap& map, const Partition& partition);

// Whether some of a single partition's values are only on members that are down.
bool lacks_its_holder(const PartitionMap& map, const Partition& partition);
// Whether it would not, were the members that are `expected` back.
bool expects_its_holder(const PartitionMap& map, const Partition& partition);

// Whether a chain is about to become a layer. It then takes no writes, and nothing is restored.
bool is_giving_way(const Partition& partition);

inline constexpr uint32_t kLoneEpoch = 1;
inline constexpr uint32_t kLoneEpochWithSingles = 2;

// The map of a node on its own: it heads every partition, in term 0.
PartitionMap lone_map(Member self, bool with_singles = false);

// Gives the map its single partitions, in that term and with no copies.
void add_singles(PartitionMap& map, Term term);

// Whether a decoded map has every partition, and names only members that it lists.
bool well_formed(const PartitionMap& map);
bool well_formed(const Partition& partition, size_t members);

}  // namespace leasehold
