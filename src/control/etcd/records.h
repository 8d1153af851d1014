// What a cluster keeps in etcd, under /leasehold/NAME/:
//
//   map/charter           etcd's id the order to make a first map, until that is stored
//   map/head              Head      the lineage; every edit is a compare-and-swap on it
//   map/log/EPOCH         Edit      a whole map, then the changes since
//   map/seat              Member    the editor, under its lease
//   nodes/ID-INCARNATION  Presence  a running node, under its lease
//     ...-stopped         Presence  its farewell, until it is down and in no chain
//   notices/INCARNATION   uint64    that node reads etcd for its time, and not only its sponsors
//   orders/ID             Order     an operator's request, until it is carried out
//   orders/recover        Order     likewise, for the partitions that have lost a layer
//   orders/HASH           Order     likewise, for a job
//   last-orders           a list    of LastOrder; each numbered order swaps it
//   order-lease           nothing   written with each order, under a lease that limits its delay
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/data_plane.h"
#include "control/etcd/etcd.h"
#include "control/membership/stalls.h"
#include "control/recovery/lineage.h"

namespace leasehold::control {

std::string id_text(NodeId id);

class Keys {
 public:
  explicit Keys(const std::string& cluster) : root_("/leasehold/" + cluster + "/") {}

  KeyRange all() const { return with_prefix(root_); }
  KeyRange map() const { return with_prefix(root_ + "map/"); }
  std::string charter() const { return root_ + "map/charter"; }
  std::string head() const { return root_ + "map/head"; }
  std::string seat() const { return root_ + "map/seat"; }
  std::string log(uint32_t epoch) const;
  KeyRange log_after(uint32_t epoch) const;
  KeyRange log_before(uint32_t epoch) const { return {log(0), log(epoch)}; }
  KeyRange nodes() const { return with_prefix(root_ + "nodes/"); }
  KeyRange incarnations(NodeId id) const { return with_prefix(root_ + "nodes/" + id_text(id)); }
  std::string node(const Member& member) const;
  std::string farewell(const Member& member) const { return node(member) + "-stopped"; }
  KeyRange notices() const { return with_prefix(root_ + "notices/"); }
  std::string notice(uint64_t incarnation) const { return notices().first + id_text(incarnation); }
  KeyRange orders() const { return with_prefix(root_ + "orders/"); }
  std::string order(NodeId id) const { return root_ + "orders/" + id_text(id); }
  std::string recover_order() const { return root_ + "orders/recover"; }
  std::string last_orders() const { return root_ + "last-orders"; }
  std::string order_lease() const { return root_ + "order-lease"; }

 private:
  std::string root_;
};

// The earlier processes whose work a segment holds. A copy of a segment lacks those that came after
// it was taken, and the later progress of the one that was running.
struct Ancestry {
  struct Process {
    uint64_t incarnation = 0;
    uint64_t progress = 0;
    LH_FIELDS(m.incarnation, m.progress)
  };

  // Whether the segment has all that the map knows this member to have done.
  bool continues(const Member& member) const {
    // An earlier release notes no progress. Its failed starts raise the count of a copy too.
    return (member.boots <= unrecorded_boots && member.progress == 0) ||
           std::ranges::any_of(processes, [&](const Process& process) {
             return process.incarnation == member.incarnation &&
                    process.progress >= member.progress;
           });
  }

  std::vector<Process> processes;
  uint64_t unrecorded_boots = 0;  // So many came first, of releases that kept no such list.
  LH_FIELDS(m.processes, m.unrecorded_boots)
};

// The partitions of which a node has data under some map. Each list is in order.
struct Custody {
  std::vector<PartitionId> whole;
  std::vector<PartitionId> outdated;  // It has an old copy, which was once whole.
  std::vector<PartitionId> beneath;   // It has all that is older than a chain of fresh copies.
  std::vector<PartitionId> unused;    // It is in sync in such a chain, and has taken nothing.
  std::vector<PartitionId> partial;   // It has taken something, and is none of these.
  LH_FIELDS(m.whole, m.outdated, m.beneath, m.unused, m.partial)
};

// What a node says while it finds no etcd that has its cluster's map. See recovery.h.
struct Vote {
  bool cast = false;
  Lineage lineage;               // Of the newest map that it has adopted, if it remembers one.
  uint32_t floor = 0;            // It will adopt no other map of a lower epoch.
  Term top_term = 0;             // In that map.
  uint64_t lost_partitions = 0;  // Likewise.
  Lineage changed;               // The last map under which its copies changed, if they ever have.
  bool in_touch = false;         // It read its map from etcd within kVouchGrace of finding it gone.
  bool proposes = false;         // It is ready to put its map back.
  uint64_t unused = 0;           // These keep the layout of the farewells that 0.3.0 left in etcd.
  uint16_t unused_too = 0;
  // The members that its edits of that map, of unknown outcome, bring up. Stored by Presence.
  std::vector<NodeId> admitting;
  Custody custody;  // Stored by Presence too, as are the rest.
  // The map that is to be put back does not follow from its own. Only then does it list its jobs.
  bool is_overruled = false;
  std::vector<JobRecord> jobs;
  LH_FIELDS(m.cast, m.lineage, m.floor, m.top_term, m.lost_partitions, m.changed, m.in_touch,
            m.proposes, m.unused, m.unused_too)
};

struct PartitionVersion {
  PartitionId partition = 0;
  Version version = 0;
  LH_FIELDS(m.partition, m.version)
};

struct PartitionSize {
  PartitionId partition = 0;
  uint64_t kept_bytes = 0;
  uint64_t slots = 0;  // See KeptSize.
  LH_FIELDS(m.partition, m.kept_bytes, m.slots)
};

// See membership/room_watch.h.
struct RoomReport {
  bool has_freed = false;            // Since it was marked as full.
  uint64_t bytes = 0;                // That repair may take here. 0 while no repair lacks room.
  std::vector<PartitionSize> large;  // Of those with no room that it is sending or merging.
  bool evicts_for_copies = false;
  uint64_t shard_slots = 0;  // The size of the table of each of its shards.
  LH_FIELDS(m.has_freed, m.bytes, m.large, m.evicts_for_copies, m.shard_slots)
};

// See membership/survey.h.
struct SurveyReport {
  std::vector<NodeId> missed;  // They did not answer its last ping.
  std::vector<NodeId> denied;  // Those of them that have another secret.
  LH_FIELDS(m.missed, m.denied)
};

// What lets the editor do without a member sooner than its silence would.
struct Evidence {
  std::vector<uint64_t> ended;   // Incarnations. See Lifeline.
  std::vector<uint64_t> silent;  // Those whose machines answer no packet.
  bool departing = false;        // This node is about to stop. See Departure.

  // The farewells of earlier releases lack it.
  using IsMessage = void;
  static void fields(auto& m, auto& coder) {
    if (!is_at_end(coder)) coder(m.ended, m.silent, m.departing);
  }
};

// Each field stays true, or harmless, however late it is read.
struct Presence {
  Member member;
  uint8_t copies = 0;
  uint64_t cluster = 0;      // That its map or its objects are of, or 0.
  bool stopped = false;      // It will never serve again.
  uint32_t adopted = 0;      // An epoch that it has adopted. Raised only when the editor needs it.
  uint32_t reconnected = 0;  // It has reached every peer since it was shunned in this epoch.
  std::vector<PartitionTerm> leaving;  // It answers no more reads for these.
  Report report;
  Duration rejoin_wait{0};
  std::vector<uint64_t> refusing;  // Incarnations whose addresses have begun to refuse its pings.
  std::vector<NodeId> suspects;    // Members that leave its pings unanswered.
  Pace pace = Pace::kSteady;
  bool unreached = false;  // By some client. See reach.h.
  Ancestry ancestry;
  uint64_t progress = 0;  // See SavedState. Raised only along with another change.
  // Of each copy that it holds of a chain that has stopped, or may have, in the order of the
  // partitions.
  std::vector<PartitionVersion> last_versions;
  Vote vote;
  Damage damage;
  Evidence evidence;
  uint32_t outstays = 0;  // It has not obeyed the stop that found it down since this epoch.
  RoomReport room;
  SurveyReport survey;
  // Of the partitions that displaced members have lost, those in which it has no tombstone.
  std::vector<PartitionTerm> swept;
  Lag laggard;                    // See membership/lag_watch.h.
  std::vector<uint64_t> unheard;  // See membership/wards.h.
  std::vector<Lag> late;          // Likewise.

  bool goes_on() const { return !stopped && !evidence.departing; }

  using IsMessage = void;
  static void fields(auto& m, auto& coder) {
    coder(m.member, m.member.kernel, m.copies, m.cluster, m.stopped, m.adopted, m.reconnected,
          m.leaving, m.report, m.rejoin_wait, m.refusing, m.suspects, m.pace, m.unreached,
          m.ancestry, m.progress, m.last_versions, m.vote);
    if (is_at_end(coder)) return;  // The farewells of 0.3.0 end here.
    coder(m.damage.partitions, m.evidence, m.member.rack, m.report.roomy);
    if (is_at_end(coder)) return;  // And those of format 5 here.
    coder(m.outstays, m.room, m.survey, m.vote.admitting, m.vote.custody, m.swept,
          m.report.overtaken, m.vote.is_overruled, m.vote.jobs);
    if (is_at_end(coder)) return;  // And those of 3f245ef8 here.
    coder(m.laggard, m.report.wants_singles, m.member.lease_time, m.unheard,
          m.report.single_prefixes);
    if (is_at_end(coder)) return;  // And those of 0.4.0 here.
    coder(m.late);
  }
};

enum class Verb : uint8_t {
  kDrain,
  kUndrain,
  kForget,
  kStop,
  kRecover,
  kRecoverEmpty,
  kJob,
  kForceStop
};

// Such an order names no node.
inline bool recovers(Verb verb) { return verb == Verb::kRecover || verb == Verb::kRecoverEmpty; }

struct LostLayers {
  PartitionId partition = 0;
  uint8_t layers = 0;
  LH_FIELDS(m.partition, m.layers)
};

// See planner/losses.h.
struct Losses {
  std::vector<LostLayers> partitions;
  std::vector<NodeId> displaced;
  LH_FIELDS(m.partitions, m.displaced)
};

struct Order {
  NodeId node = 0;  // For a stop, the incarnation of the process that took the order.
  Verb verb = Verb::kDrain;
  JobRecord job;  // For kJob, whose `node` is a hash of this.
  Losses losses;  // That a recovery is meant for. One from an earlier release names none.

  using IsMessage = void;
  static void fields(auto& m, auto& coder) {
    coder(m.node, m.verb);
    if (m.verb == Verb::kJob) coder(m.job);
    if (recovers(m.verb) && !is_at_end(coder)) coder(m.losses);
  }
};

// See orders.h.
struct LastOrder {
  NodeId subject = 0;
  uint64_t number = 0;
  uint64_t hash = 0;  // Of the Order.
  LH_FIELDS(m.subject, m.number, m.hash)
};

// Sets whether a member is draining by the last order that says.
inline void obey(Member& member, const std::vector<Order>& orders) {
  for (const Order& order : orders) {
    if (order.node == member.id && order.verb != Verb::kForget)
      member.draining = order.verb == Verb::kDrain;
  }
}

template <typename T>
std::vector<T> decode_all(const std::vector<Entry>& entries) {
  std::vector<T> records;
  for (const Entry& entry : entries) {
    if (T record; wire::decode(entry.value, record)) records.push_back(std::move(record));
  }
  return records;
}

// In format 2, each Edit is followed by a list with the Fallback of each of its partitions. In
// formats 3 to 8, the fields that each has added follow that.
inline constexpr uint32_t kRecordFormat = 8;

struct Head {
  uint32_t format = kRecordFormat;
  uint64_t cluster = 0;
  uint32_t epoch = 0;
  uint64_t log_bytes = 0;  // Of the changes since the last whole map.
  Lineage lineage;
  uint64_t etcd = 0;  // The id of the etcd that it was written for, or 0 if that is not known.
  uint32_t etcd_members = 0;  // How many that had. Likewise.
  LH_FIELDS(m.format, m.cluster, m.epoch, m.log_bytes, m.lineage, m.etcd, m.etcd_members)
};

// Of any format up to this release's. An empty value is an absent head, whose epoch is 0.
std::optional<Head> decode_head(std::string_view value);

template <typename T>
struct Changed {
  uint16_t index = 0;
  T value;
  LH_FIELDS(m.index, m.value)
};

struct Edit {
  uint32_t base = 0;                 // The epoch that it applies to. 0 for a whole map.
  PartitionMap scalars;              // Without members or partitions.
  bool has_jobs = false;             // Otherwise they stay as they are.
  bool has_displaced = false;        // Likewise.
  bool has_single_prefixes = false;  // Likewise.
  bool has_absentees = false;        // Likewise.
  uint16_t member_count = 0;
  std::vector<Changed<Member>> members;
  std::vector<Changed<Partition>> partitions;

  // The first edit that does has them all.
  bool changes_singles() const { return !partitions.empty() && is_single(partitions.back().index); }
  LH_FIELDS(m.base, m.scalars.cluster, m.scalars.epoch, m.scalars.author, m.scalars.copies,
            m.scalars.lost_partitions, m.scalars.members, m.scalars.partitions, m.member_count,
            m.members, m.partitions)
};

// Whether two maps differ in more than their epoch and author.
bool differ(const PartitionMap& a, const PartitionMap& b);

// A log entry. From a map of epoch 0, it has the whole of `to`.
std::string encode_edit(const PartitionMap& from, const PartitionMap& to);

// The writes that take etcd from `from`, whose head counts `log_bytes`, to `to`. From a map of
// epoch 0, or once the log is long, they replace the log with a whole map.
Transaction store_map(const Keys& keys, const PartitionMap& from, uint64_t log_bytes,
                      const PartitionMap& to, uint64_t etcd = 0, uint32_t etcd_members = 0);

// A whole map with its lineage, for a peer or for the segment.
std::string pack_map(const PartitionMap& map);
Result<PartitionMap> unpack_map(std::string_view packed);

// Packs each of a series of maps as an earlier one and the changes since, which takes less time.
// Each is compressed, so that all fit in the room that a segment has taken ahead.
class MapPacker {
 public:
  // `last` must be the map of the last call, or have epoch 0.
  std::string pack(const PartitionMap& last, const PartitionMap& map);

 private:
  std::string log_;
  size_t whole_bytes_ = 0;  // These two are sizes before compression.
  size_t change_bytes_ = 0;
};

// Applies log entries to a map. Its lineage is in the head, and is left empty.
Result<PartitionMap> replay(const PartitionMap& base, const std::vector<Entry>& log);

}  // namespace leasehold::control
