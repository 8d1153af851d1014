#include "cluster/snapshot_handler.h"

#include "base/prefixed.h"
#include "cluster/markers.h"
#include "cluster/prefix_room.h"
#include "wire/item_key.h"

namespace leasehold::cluster {
namespace {

using LockUse = wire::LockPrefix::Use;
using SnapshotStep = wire::Snapshot::Step;

constexpr size_t kSnapshotPage = 256;
constexpr const char* kPrefixIsChanging = "the prefix is being loaded or removed";

const char* why_no_snapshot(Status status) {
  switch (status) {
    case Status::kBusy:
      return "the node has too many snapshots";
    case Status::kUnknown:
      return "some keys have no complete copy up";
    default:
      return "the snapshot has expired, or its node has restarted";
  }
}

store::Snapshot::Keys writes_in_flight(const Locked& at, const store::Snapshot& snapshot) {
  store::Snapshot::Keys keys;
  for (const Pending& each : at.partition.pending) {
    const std::string_view key = each.op.key.view();
    if (!each.repair && each.op.kind <= Kind::kCount && key.starts_with(snapshot.prefix) &&
        (!snapshot.is_cut(at.id) || snapshot.in_flight(at.id).contains(key)))
      keys.emplace(key);
  }
  return keys;
}

// It is repeated until the writes that were in flight have ended.
Status cut_partition(const Locked& at, store::Snapshot& snapshot, QueueService* queues) {
  const Time now = at.shard.now();
  if (!snapshot.is_held(at.id, now)) return Status::kLeaseInvalid;
  store::Snapshot::Keys in_flight = writes_in_flight(at, snapshot);
  if (!snapshot.is_cut(at.id)) {
    std::vector<store::ItemState> items;
    if (queues != nullptr) items = queues->item_states(at.id, snapshot.prefix);
    snapshot.cut(at.id, first_version(at.role().void_before), at.state().last_version, now,
                 std::move(items), at.role().term);
  }
  for (const std::string& text : snapshot.in_flight(at.id)) {
    const Key key(text);
    if (const store::Object entry = at.find(key);
        !in_flight.contains(text) && at.shard.readable(entry))
      snapshot.note(at.id, position_of(key.hash), entry);
  }
  snapshot.await_writes(at.id, std::move(in_flight), now + wire::kLongestHold);
  return Status::kOk;
}

wire::SnapshotObject describe_past(const store::Shard& shard, const store::Past& past,
                                   const store::ItemState& item, Time then) {
  const store::Object object = past.object;
  wire::SnapshotObject described{
      std::string(object.key()),
      {object.has(store::kKeep), past.reads_left},
      {item.deliveries, item.deliveries > 0 ? item.max_deliveries : uint16_t{0}, item.again},
      item.arrived};
  describe_for_reader(shard, object, described.grant);
  described.grant.version = past.version;
  if (!object.has(store::kHasTerms)) return described;
  const store::Terms terms = object.terms();
  if (terms.deadline != 0) described.retention.ttl = Time(int64_t{terms.deadline}) - then;
  return described;
}

bool had_ended(const store::Past& past, Time then) {
  if (!past.object.has(store::kHasTerms)) return false;
  const Time deadline(int64_t{past.object.terms().deadline});
  return (deadline != Time(0) && deadline <= then) ||
         (past.object.counted() && past.reads_left == 0);
}

// Its nonce, or 0.
uint64_t job_charged_for(Engine& engine, std::string_view prefix) {
  const std::shared_ptr<const JobTable> jobs = engine.jobs.current();
  const JobRecord* job = job_of(jobs->records, prefix);
  return job == nullptr ? 0 : job->nonce;
}

bool is_being_replaced(Engine& engine, std::string_view prefix, Time now) {
  const std::shared_ptr<const JobTable> jobs = engine.jobs.current();
  const JobRecord* job = job_of(jobs->records, prefix);
  return (job != nullptr && job->state == JobState::kClosing) ||
         engine.prefix_locks.is_changing(prefix, now);
}

std::string load_mark_over(Engine& engine, Context& context, std::string_view prefix) {
  for (; !prefix.empty(); prefix.remove_suffix(1)) {
    std::string text = std::string(prefix).append(wire::kLoadMark);
    const Key key(text);
    const Locked at = engine.replica.lock(context, key);
    const store::Object mark = at.find(key);
    if (at.role().reads() && at.shard.readable(mark) && !at.is_void(mark) &&
        mark.has(store::kKeep) && mark.size() == 0)
      return text;
  }
  return {};
}

// Whether this copy has nothing that a save of the prefix would need, even among what a merge
// hides.
bool is_vacant(const Locked& at, std::string_view prefix) {
  if (at.shard.partitions_with(prefix)[at.id / store::kShards] || has_marker_against(at, prefix))
    return false;
  for (; !prefix.empty(); prefix.remove_suffix(1)) {
    const std::string text = std::string(prefix).append(wire::kLoadMark);
    const Key key(text);
    if (at.replica.partition_of(key.hash) == at.id && at.shard.readable(at.shard.find(key)))
      return false;
  }
  return true;
}

// A layer takes no write within a term, so what it lacks now it cannot bring later in that term.
bool restores_only_other_keys(const Locked& at, std::string_view prefix) {
  const Role& role = at.role();
  return role.repairs == Origin::kRestore && role.layers.count == 1 && at.partition.ready &&
         is_vacant(at, prefix);
}

// For a head that is above a layer.
bool is_vacant_throughout(const Locked& at, const wire::Snapshot& request) {
  return std::ranges::binary_search(request.vacant_layers,
                                    wire::VacantLayer{at.id, at.role().term}) &&
         is_vacant(at, request.prefix);
}

}  // namespace

bool SnapshotHandler::serve(Context& context, const wire::Frame& frame) {
  const auto handle = [&](auto request) {
    if (frame.header.type != decltype(request)::kType || !wire::decode(frame.body, request))
      return false;
    on(context, frame.header.id, request);
    return true;
  };
  return handle(wire::Snapshot{}) || handle(wire::ReadSnapshot{}) || handle(wire::LockPrefix{}) ||
         handle(wire::MeasurePrefix{}) || handle(wire::EvictCopies{}) ||
         handle(wire::PromiseRoom{}) || handle(wire::FindMarkers{});
}

Status SnapshotHandler::take_step(Context& context, uint32_t shard, const wire::Snapshot& request,
                                  uint64_t job, wire::Cut& cut) {
  store::Shard& locked = context.guard.lock(shard);
  const bool begins = request.step == SnapshotStep::kHold;
  store::Snapshot* snapshot = begins ? locked.snapshots().open(request.id, request.prefix, job)
                                     : locked.snapshots().find(request.id, request.prefix);
  if (snapshot == nullptr) return begins ? Status::kBusy : Status::kLeaseInvalid;
  if (request.step == SnapshotStep::kEnd) {
    snapshot->expiry = locked.now();
    locked.let_go(locked.snapshots().expire_one(locked.now()));
    return Status::kOk;
  }
  snapshot->expiry = locked.now() + wire::kSnapshotTtl;
  if (request.step == SnapshotStep::kLetGo) snapshot->stop_holding_uncut();
  const auto occupied = request.step == SnapshotStep::kCut ? locked.partitions_with(request.prefix)
                                                           : store::PrefixIndex::Partitions();
  Status worst = Status::kOk;
  for (PartitionId id = 0;
       id < engine_.replica.partition_count() && request.step <= SnapshotStep::kCut; ++id) {
    if (store::shard_of(id) != shard) continue;
    if (begins) {
      snapshot->hold(id, locked.now() + wire::kLongestHold);
      const Locked at = engine_.replica.lock(context, id);
      if (restores_only_other_keys(at, request.prefix))
        cut.vacant_layers.push_back({id, at.role().term});
      continue;
    }
    if (std::ranges::binary_search(request.cut_elsewhere, id)) continue;
    const bool has_keys = occupied[id / store::kShards];
    if (!snapshot->is_cut(id) || !snapshot->in_flight(id).empty()) {
      const Locked at = engine_.replica.lock(context, id);
      if (!at.answers_reads() || !at.role().is_head()) continue;
      if (at.role().incomplete() && !is_vacant_throughout(at, request)) return Status::kUnknown;
      worst = std::max(worst, cut_partition(at, *snapshot, has_keys ? engine_.queues : nullptr));
      cut.awaits_writes |= !snapshot->in_flight(id).empty();
    }
    cut.headed.push_back(id);
    cut.terms.push_back(snapshot->cut_in(id));
    if (has_keys || snapshot->has_noted(id)) cut.occupied.push_back(id);
  }
  return worst;
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::Snapshot& request) {
  if (request.step > SnapshotStep::kEnd || request.prefix.size() > kMaxKeySize)
    return replies_.send(id, Status::kInvalid, 0, "a field of the snapshot is out of range");
  wire::Cut cut{.now = engine_.replica.clock().now()};
  context.guard.unlock();
  if (request.step <= SnapshotStep::kCut && is_being_replaced(engine_, request.prefix, cut.now))
    return replies_.send(id, Status::kBusy, 0, kPrefixIsChanging);
  const uint64_t job = job_charged_for(engine_, request.prefix);
  Status worst = Status::kOk;
  for (uint32_t shard = 0; shard < store::kShards; ++shard)
    worst = std::max(worst, take_step(context, shard, request, job, cut));
  context.guard.unlock();
  if (worst != Status::kOk) return replies_.send(id, worst, 0, why_no_snapshot(worst));
  if (request.step > SnapshotStep::kCut) return replies_.reply_to<wire::Snapshot>(id, {});
  cut.membership = engine_.jobs.current()->membership;
  if (request.step == SnapshotStep::kHold) return replies_.reply_to<wire::Snapshot>(id, cut);
  cut.markers =
      markers_near(engine_, context, request.prefix, [&](const Locked& at, store::Object entry) {
        return !at.is_void(entry) && std::ranges::count(cut.headed, at.id) > 0;
      });
  // Its work may have begun just now, and is then waited for.
  if (!cut.markers.empty() && is_being_replaced(engine_, request.prefix, cut.now))
    return replies_.send(id, Status::kBusy, 0, kPrefixIsChanging);
  cut.was_upgraded = engine_.replica.store().began_in_an_earlier_release();
  cut.loaded_in = engine_.prefix_locks.era_of_last_load(request.prefix);
  cut.load_mark = load_mark_over(engine_, context, request.prefix);
  context.guard.unlock();
  if (engine_.queues != nullptr) cut.limits = engine_.queues->limits_under(request.prefix);
  replies_.reply_to<wire::Snapshot>(id, cut);
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::ReadSnapshot& request) {
  const PartitionId partition = request.partition;
  if (partition >= kAllPartitions || request.from < request.saved_below ||
      request.from > kEndPosition)
    return replies_.send(id, Status::kInvalid, 0, "a field of the snapshot is out of range");
  store::Shard& shard = context.guard.lock(store::shard_of(partition));
  store::Snapshot* snapshot = shard.snapshots().find(request.id, request.prefix);
  if (snapshot == nullptr || !snapshot->is_cut(partition))
    return replies_.send(id, Status::kLeaseInvalid, 0, why_no_snapshot(Status::kLeaseInvalid));
  shard.let_go(snapshot->saved_below(partition, request.saved_below));
  std::vector<store::Object> entries;
  wire::SnapshotPage page{kEndPosition};
  if (request.from < kEndPosition)
    page.next = shard.scan(partition, request.prefix, request.from, kSnapshotPage, entries);
  const Time then = snapshot->cut_at(partition);
  for (const store::Past& past : snapshot->between(partition, request.from, page.next, entries)) {
    if (!had_ended(past, then)) {
      page.objects.push_back(
          describe_past(shard, past, snapshot->item(partition, past.version), then));
    } else if (past.object.has(store::kKeep) && wire::PartKey::parse(past.object.key())) {
      page.objects.push_back({std::string(past.object.key()), {.keep = true, .ttl = -1ns}});
    }
  }
  context.guard.unlock();
  replies_.reply_to<wire::ReadSnapshot>(id, page);
}

void SnapshotHandler::on(Context& /*context*/, uint32_t id, const wire::LockPrefix& request) {
  if (request.use > LockUse::kRemove || request.prefix.size() > kMaxKeySize)
    return replies_.send(id, Status::kInvalid, 0, "a field of the lock is out of range");
  const uint32_t edition = engine_.jobs.changes();  // An older table would lack some live jobs.
  const std::shared_ptr<const JobTable> jobs = engine_.jobs.current();
  engine_.prefix_locks.forget_askers(edition,
                                     [&](uint64_t nonce) { return !jobs->with_nonce(nonce); });
  if (request.ends && engine_.prefix_locks.is_held(request.prefix, request.id))
    engine_.load_rooms.end(request.id);
  const PrefixLocks::Answer answer = engine_.prefix_locks.apply(
      request, engine_.replica.clock().now(), job_charged_for(engine_, request.prefix));
  if (answer.status != Status::kOk)
    return replies_.send(id, answer.status, 0,
                         "the prefix's lock has ended, or the node has too many");
  replies_.reply_to<wire::LockPrefix>(id, answer);
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::FindMarkers& request) {
  context.guard.unlock();
  if (!engine_.replica.serving())
    return replies_.send(id, Status::kBusy, 0, "the node does not serve yet");
  const auto in_any_copy = [](const Locked& /*at*/, store::Object /*entry*/) { return true; };
  replies_.reply_to<wire::FindMarkers>(id,
                                       markers_near(engine_, context, request.prefix, in_any_copy));
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::MeasurePrefix& request) {
  const std::optional<wire::Footprint> page = measure_prefix(engine_, context, request);
  if (!page)
    return replies_.send(id, Status::kBusy, 0, "the node cannot yet tell what room it has");
  replies_.reply_to<wire::MeasurePrefix>(id, *page);
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::PromiseRoom& request) {
  context.guard.unlock();
  if (engine_.prefix_locks.fences(request.prefix, request.id))
    return replies_.send(id, Status::kLeaseInvalid, 0, wire::kLoadOvertaken);
  if (!engine_.prefix_locks.is_held(request.prefix, request.id))
    return replies_.send(id, Status::kBusy, 0, "the node does not have the load's lock");
  if (engine_.load_rooms.promise(request, job_charged_for(engine_, request.prefix)))
    return replies_.send(id, Status::kOk);
  replies_.note_tentative(id);
  replies_.send(id, Status::kFull, 0, "the save does not fit: other puts have taken its room");
}

void SnapshotHandler::on(Context& context, uint32_t id, const wire::EvictCopies& request) {
  if (engine_.prefix_locks.fences(request.prefix, request.id))
    return replies_.send(id, Status::kLeaseInvalid, 0, wire::kLoadOvertaken);
  evict_copies(engine_, context, request);
  replies_.send(id, Status::kOk);
}

}  // namespace leasehold::cluster
