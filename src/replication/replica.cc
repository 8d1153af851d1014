#include "replication/replica.h"

#include "base/probe.h"
#include "control/timing.h"
#include "replication/continuity.h"
#include "replication/owed_counts.h"
#include "replication/removal_record.h"

namespace leasehold::replication {
namespace {

constexpr size_t kSweepPage = 128;
constexpr double kNearlyFull = 15.0 / 16;
// Their pages are never given back, so tombstones may take about a tenth of the node's memory, or
// as much as its objects' own metadata.
constexpr uint64_t kMemoryForATombstone = 1024;
constexpr uint64_t kFewTombstones = 4096;   // In a shard.
constexpr uint64_t kTombstonesInAPage = 8;  // By the memory that they take.
// Shares of the record heap.
constexpr double kHeapForRecords = 0.7;  // No miss is recorded past this.
constexpr double kCrowdedHeap = 0.75;
// The tombstones in a single partition's record. Each may be a list of 1 KiB, and the head of a
// merge indexes them all in one step.
constexpr uint64_t kShortRecord = 8;
constexpr uint64_t kLongestRecord = 16384;
constexpr double kShareOfRecords = 0.25;  // Of a shard's slots and heap, for all its partitions.
constexpr Duration kLongestMembership = 5s;

uint64_t spare_slots(const Locked& at) {
  return at.shard.table().geometry().slots - at.shard.counters()[store::kObjects];
}

// About as many entries as a checkpoint has to read, here or on the head.
uint64_t checkpoint_cost(const Locked& at) {
  return std::max({at.shard.counters()[store::kObjects],
                   at.shard.pages() * CheckpointPage::kCapacity, kFewTombstones});
}

uint64_t affordable_tombstones(const Locked& at) {
  const uint64_t memory = at.shard.table().geometry().memory;
  return std::max(memory / kMemoryForATombstone / store::kShards, kFewTombstones);
}

uint64_t tombstone_limit(const Locked& at) {
  return std::min(std::max(affordable_tombstones(at), checkpoint_cost(at)), spare_slots(at) / 4);
}

// Those of single partitions have bounds of their own, and no checkpoint can drop them.
uint64_t ordinary_tombstones(const Locked& at) {
  return at.shard.tombstones() - at.shard.single_tombstones();
}

double heap_share(const Locked& at, uint64_t bytes) {
  return static_cast<double>(bytes) / static_cast<double>(at.shard.table().geometry().heap_bytes);
}

double heap_in_use(const Locked& at) { return heap_share(at, at.shard.table().record_bytes()); }

// A head that has filled this copy has seen it join. Any other may go by an older map until its
// membership lapses.
Time followed_from(const Role& was, const Role& role, Time before, Time now) {
  if (role.holding < Holding::kWholeCopy) return kNever;
  if (was.since != role.since) return now + control::kSponsoredFenceWait;
  return std::min(
      before, was.joining() && was.filled_others == 1 ? now : now + control::kSponsoredFenceWait);
}

bool is_overtaken(const Partition& partition, const Role& role) {
  const Role& was = partition.role;
  if (was.duty == Duty::kNone || role.place == 0 || role.since != was.since) return false;
  return was.overtaken || (!std::ranges::all_of(partition.pending, &Pending::repair) &&
                           has_new_predecessor(was, role));
}

static_assert(kMaxTerm < store::PartitionState::kTermLimit);

void set_terms(store::PartitionState& state, Term since, Term whole_from) {
  whole_from = std::max({whole_from, since, state.whole_from()});
  if (whole_from - since > store::PartitionState::kLongestOffset)
    state.raise_horizon(first_version(std::exchange(whole_from, since)));
  state.set_since(since, whole_from);
}

}  // namespace

Replica::Replica(store::Store& store, const Clock& clock, Member self,
                 std::optional<Duration> lone_origin)
    : store_(store),
      clock_(clock),
      self_(std::move(self)),
      alone_(lone_origin.has_value()),
      partitions_(kAllPartitions),
      partition_count_(store.has_single_entries() ? kAllPartitions : kPartitions),
      tick_clock_(clock),
      started_(tick_clock_.now()),
      tick_origin_(lone_origin.value_or(Duration(0)).count() >> wire::kLoneTickShift) {
  advance_ticks();
  if (!alone_) {
    store.keep_room_for_pages();
    for (uint32_t number = 0; number < store::kShards; ++number)
      recover_read_notes(store::Guard(store).lock(number), extras_[number].counts);
    if (store.follows_an_upgrade()) return;
    recover_continuity(*this, partitions_, extras_);
    return;
  }
  auto map = std::make_shared<PartitionMap>(lone_map(self_, has_singles()));
  if (store.had_grouped_keys()) map->hashing = store.state().hashing;
  if (store.state().cluster == 0) replace_damaged_versions(*map);
  adopt(map);
  serve_until(kNever);
}

// A member gets a new term. On its own, a node takes all its partitions' versions from one clock.
void Replica::replace_damaged_versions(const PartitionMap& map) {
  store::NodeState& node = store_.state();
  Version newest = ticks();
  for (PartitionId id = 0; id < kAllPartitions; ++id)
    newest = std::max(newest, store_.state_of(id).last_version);
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    store::PartitionState& state = store_.state_of(id);
    if (!state.is_blank() || !node.is_damaged(store::shard_of(id))) continue;
    store::Guard guard(store_);
    const store::Shard& shard = guard.lock(store::shard_of(id));
    std::vector<store::Object> entries;
    for (uint64_t from = 0; from < kEndPosition;) from = shard.scan(id, from, kSweepPage, entries);
    for (const store::Object entry : entries) newest = std::max(newest, entry.version());
    state.change([&] {
      state.last_version = state.horizon = newest;
      state.terms = map.partitions[id].chain[0].since;
    });
  }
}

Time Replica::uptime() {
  const Lock lock(clock_mutex_);
  return tick_clock_.now() - started_ + 1ns;
}

void Replica::advance_ticks() {
  ticks_ = 1 + (uptime().count() >> (alone_ ? wire::kLoneTickShift : wire::kClusterTickShift));
  ticked_at_ = clock_.now().count();
}

// The ticks stand still while the process does.
Duration Replica::time_since(uint64_t earlier_ticks, Time now) const {
  const uint64_t present = ticks() + ticks_in(std::max(now - Time(ticked_at_.load()), Duration(0)));
  return Duration((present - std::min(present, earlier_ticks)) << wire::kClusterTickShift);
}

uint64_t Replica::ticks_in(Duration time) { return time.count() >> wire::kClusterTickShift; }

Version Replica::next_version(const Locked& at) {
  const Version version = newest_version(at) + 1;
  at.state().raise_last_version(version);
  return version;
}

Version Replica::newest_version(const Locked& at) const {
  return std::max(store_.state_of(at.id).last_version,
                  first_version(at.partition.role.term) + ticks());
}

// The log outlives a copy that was erased or checked, and what that copy had only staged may never
// have reached another.
Version Replica::logged(const Locked& at, uint64_t id) const {
  const Version version = at.shard.log().find(at.id, id);
  return alone_ || version >= first_version(store_.state_of(at.id).since()) ? version : 0;
}

// Several threads may do this at once. Were the number to fall, the peer would refuse every write.
void Replica::break_link(Peer& peer) {
  const uint64_t link = ++links_;
  for (uint64_t was = peer.link; was < link && !peer.link.compare_exchange_weak(was, link);) {
  }
}

Replica::Peers Replica::update_peers(const PartitionMap& map) {
  const Lock lock(mutex_);
  absl::flat_hash_map<uint64_t, std::shared_ptr<Peer>> old;
  for (const auto& peer : peers_) {
    if (!peer->retired) old[peer->member.incarnation] = peer;
  }
  peers_.clear();
  for (const Member& member : map.members) {
    if (auto known = member.up ? old.extract(member.incarnation) : decltype(old)::node_type()) {
      peers_.push_back(known.mapped());
      continue;
    }
    Peer& peer = *peers_.emplace_back(std::make_shared<Peer>());
    peer.member = member;
    peer.retired = !member.up;
    break_link(peer);
  }
  for (const auto& [incarnation, peer] : old) peer->retired = true;
  return peers_;
}

void Replica::adopt(const std::shared_ptr<const PartitionMap>& map) {
  if (store_.state().cluster != map->cluster) {
    foreign_ = store_.counters()[store::kObjects] > 0;
    if (foreign_) return;
    for (PartitionId id = 0; id < kAllPartitions; ++id) store_.state_of(id).set_since(0);
    // Terms start again, so the old versions would hold the horizons far in the future.
    for (uint32_t number = 0; number < store::kShards; ++number)
      store::Guard(store_).lock(number).log().clear();
    store_.state().set_keys_of(map->cluster, store_.state().hashing);
  }
  foreign_ = !store_.hash_by(map->hashing);
  if (foreign_) return;
  if (!alone_) tick_origin_ = ticks_in(map->sequence_origin);
  partition_count_ = map->partition_count();
  const Peers peers = update_peers(*map);
  const std::optional<uint16_t> self = map->find(self_.id);
  const bool listed = self && map->members[*self].incarnation == self_.incarnation;
  if (listed) note_catching_up(*map, *self);
  const auto last = published_map();
  auto published = std::make_shared<const wire::PublishedMap>(map, last.get());
  const bool same_peers = !alone_ && listed_up_ && last &&
                          std::ranges::equal(last->map()->members, map->members, give_same_roles);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    store::Guard guard(store_);
    for (uint32_t id = number; id < map->partition_count(); id += store::kShards) {
      if (same_peers && !published->has_changed(id)) continue;
      Role role = listed ? role_in(*map, id, *self, peers) : Role{};
      held_[id] = role.since != 0;
      assume(guard.lock(number), id, std::move(role), listed);
    }
  }
  partitions_held_ = held_.count();
  listed_up_ = listed && map->members[*self].up;
  {
    const Lock lock(mutex_);
    published_map_.swap(published);
    epoch_ = map->epoch;
  }
  single_gate_.adopt(*map);  // So a reply that follows such a put has this epoch.
  wake_watchers_of_lost_partitions();
}

// No put will come here, and the reply's epoch sends the client to the new head.
void Replica::wake_watchers_of_lost_partitions() {
  for (uint32_t number = 0; number < store::kShards; ++number) {
    store::Guard guard(store_);
    guard.lock(number);
    extras_[number].watchers.wake_if(
        [&](uint64_t hash) { return !partitions_[partition_of(hash)].role.in_chain(); });
  }
}

// A new node may be handed its repairs in several lots. Moves that follow them are only for
// balance.
void Replica::note_catching_up(const PartitionMap& map, uint16_t self) {
  const Member& member = map.members[self];
  if (std::exchange(came_up_, member.changed) != member.changed) {
    catching_up_ = true;
    came_for_repair_ = false;
  }
  if (!catching_up_ || !member.up) return;
  const auto is_filled = [](const Copy& copy) { return copy.state != CopyState::kJoining; };
  bool in_sync = false;
  bool moving = false;
  for (const leasehold::Partition& partition : map.ordinary()) {
    const auto own = std::ranges::find(partition.chain, self, &Copy::member);
    const bool holds = own != partition.chain.end();
    const bool joins = holds && !is_filled(*own);
    const bool may_join = member.untried && !std::ranges::all_of(partition.chain, is_filled);
    if ((joins || may_join) && !are_enough(map, partition, is_filled)) {
      came_for_repair_ = true;
      return;
    }
    in_sync |= holds && !joins;
    moving |= joins && !came_for_repair_;
  }
  catching_up_ = !in_sync || moving;
}

// The store does not file an object as kept while it is leased, or is being sent.
uint64_t Replica::kept_bytes() const {
  const store::Usage usage = store_.usage();
  const uint64_t held = usage.kept + usage.leased + usage.writing;
  return std::max(usage.kept, std::min(held, usage.until_removed + usage.counted));
}

bool Replica::is_nearly_full(const Locked& at) const {
  const uint64_t taken = store_.capacity() - store_.usage().free;
  return static_cast<double>(taken) > kNearlyFull * static_cast<double>(store_.capacity()) ||
         at.shard.table().share_of(at.shard.counters()[store::kObjects]) > kNearlyFull;
}

// Past the ceiling, room that is merely free is what puts go on in. Repair may have only what
// waiting writers would have taken.
bool Replica::has_room_for_fill(const Locked& at, const Operation& fill) {
  const uint64_t spare = headroom(at.role());
  if (spare == 0) return true;
  if (at.shard.kept_share_of_table() >= kRepairCeiling) return false;
  if (kept_bytes() + fill.size + spare <= store_.capacity()) return true;
  if (fill.room_was_set_aside && repair_room_.beyond(spare) > 0) return true;
  repair_room_.ask(fill.size, spare);
  return false;
}

// What is in flight is not touched here. The chain's pump() sends it again or settles it.
void Replica::assume(store::Shard& shard, PartitionId id, Role role, bool listed) {
  // The edit that first listed this process took note of its damage. A node on its own has none.
  if (listed && store_.state().is_damaged(shard.number())) {
    if (alone_) {
      role.duty = Duty::kSuspended;
    } else {
      store_.state().set_damaged(shard.number(), false);
    }
  }
  store_.state_of(id).verify();
  Partition& partition = partitions_[id];
  if (is_overtaken(partition, role)) {
    LH_PROBE("chain.overtaken");
    role.overtaken = true;
    role.duty = Duty::kSuspended;
    role.repairs.reset();
  }
  if (role.term != partition.role.term || role.repairs != partition.role.repairs)
    partition.repair = {.outstanding = partition.repair.outstanding};
  if (role.term != partition.role.term) partition.newest_link = 0;
  if (role.term != partition.role.term || role.old_copies != partition.role.old_copies)
    partition.checkpoint = {};
  const Role was = std::exchange(partition.role, std::move(role));
  const Role& now = partition.role;
  if (now.term != was.term && (was.duty != Duty::kHead || now.term != was.term + 1))
    partition.head_since = now.term;
  if (now.reads() || now.since == 0) partition.last_reads.reset();
  partition.followed_from = followed_from(was, now, partition.followed_from, shard.now());
  store::PartitionState& state = store_.state_of(id);
  const Term since = state.since();
  const bool is_void = now.since == 0 ? since != 0 || !shard.empty(id)
                                      : since < now.base || since > std::max(now.term, now.since);
  if (listed && !partition.erasing && is_void) {
    state.set_since(0);
    partition.erasing = true;
    partition.sweep_cursor = 0;
  }
  if (partition.erasing && shard.empty(id) && partition.pending.empty()) finish_erasing(id);
  begin_part(id);
  // A dormant layer may hold a write that never got here, and the log cannot speak for that.
  if (now.incomplete() && state.since() != 0) set_terms(state, state.since(), now.term);

  // A joiner needs none for the copies before it. Should they become a layer, that has
  // every write that the joiner has.
  const bool tombstones =
      !alone_ && (!listed || !now.in_chain() || now.incomplete() || now.missed_writes());
  // No sweep runs while they are kept, and one begins when they no longer are.
  const bool tidies = (shard.keeps_tombstones(id) && !tombstones) ||
                      (was.guarded() && !now.guarded()) || was.void_before != now.void_before ||
                      was.absent_before > now.absent_before;
  if (!partition.erasing && (tombstones || tidies))
    partition.sweep_cursor = tombstones ? kEndPosition : 0;
  shard.keep_tombstones(id, tombstones);
  const uint64_t cluster = store_.state().cluster;
  shard.keep_older_tombstones(id, {{cluster, now.absent_before}, {cluster, now.lost_in}});
  // The record of a node that has departed is for its next process, as if this one had stopped.
  const bool has_departed = departing_ && !now.in_chain() && now.since != 0;
  if (listed && !alone_ && !has_departed)
    review_continuity(*this, shard, extras_[shard.number()], id, partition);
  // No checkpoint runs during a merge.
  shard.spare_for_slots(id, now.merging != 0);
  if (was.since != 0 || now.since != 0 || partition.sweep_cursor != kEndPosition)
    extras_[shard.number()].to_tend.set(id / store::kShards);
}

void Replica::finish_erasing(PartitionId id) {
  store::PartitionState& state = store_.state_of(id);
  state.change([&] { state.last_version = state.horizon = 0; });
  partitions_[id].erasing = false;
  partitions_[id].sweep_cursor = kEndPosition;
}

// A copy that joins with its old data first lets go of the writes that it had in flight.
void Replica::begin_part(PartitionId id) {
  Partition& partition = partitions_[id];
  store::PartitionState& state = store_.state_of(id);
  const Role& role = partition.role;
  if (state.since() < role.since && !partition.erasing && partition.pending.empty()) {
    if (alone_) {
      state.raise_horizon(ticks());
      state.set_since(role.since);
    } else {
      set_terms(state, role.since, role.incomplete() ? role.term : role.since);
    }
  }
  partition.ready = role.since != 0 && state.since() >= role.since;
}

size_t Replica::sweep(const Locked& at) {
  Partition& partition = at.partition;
  if (!partition.ready) begin_part(at.id);
  if (partition.sweep_cursor == kEndPosition || (partition.erasing && !partition.pending.empty()))
    return 0;
  std::vector<store::Object> entries;
  partition.sweep_cursor = at.shard.scan(at.id, partition.sweep_cursor, kSweepPage, entries);
  for (const store::Object entry : entries) {
    const bool is_spent = entry.state() != store::State::kLive && !is_on_record(at, entry);
    if (partition.erasing || is_spent || at.is_void(entry)) {
      partition.erasing || at.is_void(entry) ? break_continuity(at) : note_erasure(at, entry);
      at.shard.erase(entry);
    } else if (!partition.role.guarded() && partition.role.enough_copies) {
      entry.confirm();
    }
  }
  at.extras.marks = std::min(at.extras.marks, ordinary_tombstones(at));
  if (partition.erasing && partition.sweep_cursor == kEndPosition) {
    LH_PROBE("replica.erased_old_data");
    finish_erasing(at.id);
    begin_part(at.id);
  }
  return entries.size() + 1;
}

double Replica::tombstone_load(const Locked& at) const {
  if (heap_in_use(at) >= kHeapForRecords || at.shard.now() < at.extras.starved_until) return 1;
  return static_cast<double>(ordinary_tombstones(at)) /
         static_cast<double>(std::min(tombstone_limit(at) + 1, checkpoint_cost(at)));
}

// Misses may have taken half of the limit, and the others are allowed all of it.
bool Replica::crowded(const Locked& at) const {
  const uint64_t tombstones = ordinary_tombstones(at);
  return tombstones > 0 && (at.shard.now() < at.extras.starved_until ||
                            tombstones > tombstone_limit(at) * 3 / 2 + at.extras.marks ||
                            heap_in_use(at) > kCrowdedHeap);
}

bool Replica::has_room_for_miss(const Locked& at) const {
  return ordinary_tombstones(at) < tombstone_limit(at) / 2 + at.extras.marks &&
         heap_in_use(at) < kHeapForRecords;
}

bool Replica::has_room_for_mark(const Locked& at) const {
  return at.extras.marks < tombstone_limit(at) / 2 &&
         at.shard.table().has_room(store::Need::kTombstone, kMarkKeySize);
}

// Above a layer, every remove leaves a tombstone, and a sweep drops most of those later.
bool Replica::has_room_on_record(const Locked& at) const {
  const uint64_t size = at.shard.tombstones(at.id);
  if (size < kShortRecord || at.partition.sweep_cursor != kEndPosition) return true;
  return heap_share(at, at.shard.single_tombstone_bytes()) < kShareOfRecords &&
         at.shard.table().share_of(at.shard.single_tombstones()) < kShareOfRecords &&
         (at.role().incomplete() || size < std::min(affordable_tombstones(at) / 4, kLongestRecord));
}

bool Replica::has_room_for_lone_page(const Locked& at) const {
  return at.shard.pages() <
             std::min(affordable_tombstones(at) / kTombstonesInAPage, spare_slots(at) / 4) &&
         heap_in_use(at) < kHeapForRecords;
}

void Replica::serve_until(Time deadline) {
  granted_for_ =
      deadline == kNever ? kNever : std::min(deadline - clock_.now(), kLongestMembership);
  deadline_ = deadline.count();
  ++grants_;
}

// The shard read its clock before this does, so the result errs on the early side.
void Replica::take_up_grant(const store::Shard& shard, ShardExtras& extras) const {
  extras.grant = grants_;
  const Time deadline(deadline_);
  extras.serve_until = deadline == kNever
                           ? kNever
                           : shard.now() + std::min(deadline - clock_.now(), granted_for_.load());
}

void Replica::depart() {
  departing_ = true;
  for (uint32_t number = 0; number < store::kShards; ++number) {
    store::Guard guard(store_);
    guard.lock(number);
    extras_[number].departing = true;
  }
}

std::shared_ptr<const wire::PublishedMap> Replica::published_map() const {
  const Lock lock(mutex_);
  return published_map_;
}

std::shared_ptr<Peer> Replica::peer(NodeId id) const {
  const Lock lock(mutex_);
  for (const auto& peer : peers_) {
    if (peer->member.id == id && !peer->retired) return peer;
  }
  return nullptr;
}

bool Replica::has_client_writes(bool only_counts) {
  const auto is_clients = [&](const Pending& each) {
    return each.origin == Origin::kClient &&
           (!only_counts || each.op.kind == Kind::kCount || each.op.consumes);
  };
  store::Guard guard(store_);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    guard.lock(number);
    for (uint32_t id = number; id < partition_count(); id += store::kShards) {
      if (std::ranges::any_of(partitions_[id].pending, is_clients)) return true;
    }
  }
  return false;
}

void Replica::give_up_client_writes() {
  store::Guard guard(store_);
  for (uint32_t id = 0; id < partitions_.size(); ++id) {
    guard.lock(store::shard_of(id));
    for (Pending& each : partitions_[id].pending) {
      if (each.origin == Origin::kClient)
        std::exchange(each.waiter, {}).reply(Status::kUnsure, 0, "the node is stopping");
    }
  }
}

std::vector<Version> Replica::first_unsettled() {
  std::vector<Version> versions(kAllPartitions);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    store::Guard guard(store_);
    guard.lock(number);
    for (uint32_t id = number; id < partition_count(); id += store::kShards) {
      const Partition& partition = partitions_[id];
      if (!held_[id] || !partition.ready || !partition.role.is_head()) continue;
      versions[id] = store_.state_of(id).last_version + 1;
      for (const Pending& each : partition.pending) {
        if (each.hold == Hold::kStaged) versions[id] = std::min(versions[id], each.op.version);
      }
    }
  }
  return versions;
}

bool Replica::awaits_earlier_removes(PartitionId id, Term term) {
  store::Guard guard(store_);
  guard.lock(store::shard_of(id));
  return std::ranges::any_of(partitions_[id].pending, [&](const Pending& each) {
    return each.op.kind == Kind::kRemove && each.began < term;
  });
}

size_t Replica::watchers() {
  size_t total = 0;
  store::Guard guard(store_);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    guard.lock(number);
    total += extras_[number].watchers.size();
  }
  return total;
}

}  // namespace leasehold::replication
