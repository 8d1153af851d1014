#include "queue/registry.h"

#include "base/error.h"
#include "queue/item_record.h"
#include "queue/removal.h"

namespace leasehold::queue {
namespace {

constexpr size_t kAssembliesInATick = 256;  // Of each queue.
// Two readings of the time may be so far apart, and an item no older than this is new.
constexpr Duration kMoment = 250ms;

}  // namespace

void Registry::attach(Briefings::Flags flags, SavedCounts counts, Duration longest_lease,
                      bool upgraded) {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  briefings_.emplace(flags);
  loose_counts_.emplace(counts);
  inherited_until_ = started_ + longest_lease;
  for (PartitionId id = 0; id < kAllPartitions && !upgraded; ++id) {
    if (unrecorded_[id]) briefings_->forget(id);
  }
}

void Registry::tell_jobs_by(Directory::JobOf job_of) {
  const Directory::All all(queues_);
  queues_.tell_jobs_by(std::move(job_of));
}

void Registry::remove(const wire::ItemKey& key, ItemId id, bool ttl_ended) {
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  queue.backlog.remove(id, ttl_ended);
  if (key.seal && queue.parent != nullptr) {
    queue.root().assemblies.remove_ticket({id.partition, key.id}, id.version);
  } else if (key.seal) {
    queue.assemblies.remove_seal({id.partition, key.id}, id.version);
  }
  queue.quota.serve(queue.used_at);
}

// The lead changes only when a clock has stepped, so that records keep their exact order.
Time Registry::arrival_of(store::Object object, Time segment_now, Time now) {
  const std::optional<Time> recorded = recorded_arrival(object, segment_now);
  if (!recorded) return has_map_ ? now : started_;
  if (has_map_ && segment_now - *recorded <= kMoment) return now;
  if (std::chrono::abs(now - segment_now - lead_over_segment_) > kMoment)
    lead_over_segment_ = now - segment_now;
  return std::min(*recorded + lead_over_segment_, now);
}

void Registry::add(const wire::ItemKey& key, ItemId id, store::Object object, Time segment_now) {
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  const Heads::Head& head = heads_.of(id.partition);
  Item item{.slot = object.id(),
            .stamp = object.slot().stamp.load(std::memory_order_relaxed),
            .size = object.size(),
            .step = key.step,
            .parts = key.seal ? 1U : 0U,
            .assembly = key.id,
            .inherited = id.version < first_version(head.since),
            .standby = key.standby};
  std::optional<wire::Passed> count;
  {
    const Lock lock(mutex_);
    queue.used_at = clock_.now();
    item.arrived = arrival_of(object, segment_now, queue.used_at);
    const bool closed = item.inherited && succession_.closed(id.partition);
    item.custody = !head.self ? Custody::kCopy : closed ? Custody::kClosed : Custody::kOpen;
    item.stalled = id.version < stalled_below(id.partition);
    if (!briefings_ && !has_record(object)) unrecorded_.set(id.partition);
    if (loose_counts_) count = loose_counts_->take(id);
  }
  load_record(object, item, segment_now);
  item.seen |= head.self && item.inherited && !head.whole;  // Its layer may have missed a delivery.
  queue.backlog.add(id, item);
  if (key.seal && queue.parent != nullptr) {
    const std::string reader(wire::ReaderName::parse(key.queue)->reader);
    queue.root().assemblies.add_ticket({id.partition, key.id}, head.self,
                                       {std::string(object.key()), reader, key.step, id.version});
    queue.root().describe_seal({id.partition, key.id});
  } else if (key.seal) {
    queue.assemblies.add_seal({id.partition, key.id}, head.self, id.version);
    queue.describe_seal({id.partition, key.id});
  }
  if (!count) return;
  queue.backlog.inherit(*count, queue.used_at);
  post(key.queue, queue, queue.used_at);
}

void Registry::add_part(const wire::PartKey& key, store::Object object) {
  const AssemblyId id = key.assembly();
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  queue.assemblies.add(
      id, heads_.of(id.partition).self, key,
      {std::string(object.key()), object.version(), key.parts, key.step, false, key.addition},
      object.size());
  if (key.has_readers()) has_seen_readers_ = true;
  queue.quota.follow(id);
  queue.describe_seal(id);
}

bool Registry::note_expired(const wire::PartKey& key, store::Object object, Duration overdue) {
  const AssemblyId id = key.assembly();
  const Directory::One own(queues_, key.queue, Add::kAlways);
  if (has_map_ && !heads_.of(id.partition).in_sync) return false;
  return own.get()->assemblies.note_expired(id, key.name, object.version(), read_clock() - overdue);
}

void Registry::remove_part(const wire::PartKey& key, store::Object object) {
  const AssemblyId id = key.assembly();
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  queue.assemblies.remove(id, key.name, object.version(), object.size());
  if (queue.assemblies.find(id) != nullptr) queue.describe_seal(id);
  queue.quota.follow(id);
  queue.quota.serve(queue.used_at);
}

void Registry::note_reservation(const wire::ReservationKey& key, bool live, bool spent) {
  const AssemblyId id = key.assembly();
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  const Time now = queue.used_at = read_clock();
  spent |= queue.place_of(id, 0).finished;
  live ? queue.reservations.add(key, heads_.of(id.partition).self ? now + lease_time_ : kNever,
                                spent)
       : queue.reservations.remove(key);
  queue.quota.follow(id);
  queue.quota.serve(now);
}

std::vector<std::pair<PartitionId, std::string>> Registry::take_ended_reservations() {
  const Directory::All all(queues_);
  const Time now = read_clock();
  std::vector<std::pair<PartitionId, std::string>> keys;
  for (Queue* queue : queues_.awake()) {
    if (!queue->reservations.empty())
      std::ranges::move(queue->reservations.take_ended(now), std::back_inserter(keys));
  }
  return keys;
}

void Registry::note_receipt(const wire::ItemKey& seal, PartitionId partition, store::Object object,
                            bool live) {
  const bool is_of_a_removal = is_removal_receipt(object);
  const Directory::One own(queues_, seal.queue, is_of_a_removal ? Add::kAlways : Add::kNever);
  Queue* const queue = own.get();
  if (queue == nullptr) return;
  const AssemblyId id{partition, seal.id};
  if (live) queue->spend(id);
  if (is_of_a_removal) {
    queue->assemblies.note_removal_receipt(id, heads_.of(partition).self, live);
  } else if (live) {
    queue->assemblies.note_receipt(id);
  }
}

std::vector<std::string> Registry::seals_to_come(PartitionId partition, std::string_view prefix) {
  const Directory::All all(queues_);
  std::vector<std::string> keys;
  queues_.each_under(prefix, [&](std::string_view name, Queue& queue) {
    for (const AssemblyId id : queue.assemblies.unsealed_in(partition))
      keys.push_back(wire::seal_key(name, id));
  });
  return keys;
}

bool Registry::has_assemblies_under(std::string_view prefix) {
  const Directory::All all(queues_);
  bool found = false;
  queues_.each_under(
      prefix, [&](std::string_view /*name*/, Queue& queue) { found |= !queue.assemblies.empty(); });
  return found;
}

void Registry::add_states(PartitionId partition, std::string_view prefix,
                          std::vector<store::ItemState>& states) {
  const Directory::All all(queues_);
  queues_.each_under(prefix.substr(0, prefix.rfind(kItemInfix)),
                     [&](std::string_view /*name*/, Queue& queue) {
                       queue.backlog.add_states(partition, states);
                     });
}

void Registry::end_waits(std::string_view prefix) {
  const Directory::All all(queues_);
  queues_.each_under(prefix, [](std::string_view /*name*/, Queue& queue) {
    queue.matcher.end_waits_that_drop();
    queue.stop_dropping();
    queue.dropped.clear();
  });
}

void Registry::keep_limits_in(segment::Memory& memory) {
  const Directory::All all(queues_);
  queues_.keep_limits_in(memory);
}

void Registry::note_limit(std::string_view name, uint64_t limit) {
  if (const Directory::One own(queues_, name, Add::kNever);
      own.get() == nullptr || own.get()->limit == limit)
    return;
  const Directory::All all(queues_);
  queues_.note_limit(name, limit);
}

std::vector<wire::QueueLimit> Registry::limits_under(std::string_view prefix) {
  const Directory::All all(queues_);
  std::vector<wire::QueueLimit> limits;
  queues_.each_under(prefix, [&](std::string_view name, const Queue& queue) {
    if (queue.limit != 0 && !queue.empty()) limits.push_back({std::string(name), queue.limit});
  });
  return limits;
}

std::vector<std::pair<std::string, std::vector<AssemblyId>>> Registry::take_changed_assemblies() {
  const Directory::All all(queues_);
  std::vector<std::pair<std::string, std::vector<AssemblyId>>> changed;
  for (Queue* queue : queues_.awake()) {
    std::vector<AssemblyId> ids = queue->assemblies.take_changed(kAssembliesInATick);
    if (!ids.empty()) changed.emplace_back(queue->name, std::move(ids));
  }
  return changed;
}

void Registry::save(std::string_view queue, ItemId id, const store::Shard& shard) {
  const Directory::One own(queues_, queue, Add::kNever);
  Queue* const known = own.get();
  if (const Item* item = known == nullptr ? nullptr : known->backlog.find(id))
    save_record(shard.holder_of(item->slot, item->stamp), *item, shard.now());
}

// A share may hand its items back without their taker's knowledge, and a restart forgets the claim.
// But a head that has heard of every lease would still have a live one's.
bool Registry::renews_a_returned_share(Queue& queue, const wire::Held& held) {
  const Item* const item = held.shared && held.time > 0s ? queue.backlog.find(held.item) : nullptr;
  if (item == nullptr || item->claim.id == held.claim || held.deliveries > item->deliveries)
    return false;
  const Lock lock(mutex_);
  return item->custody == Custody::kVouched ||
         (heads_.of(held.item.partition).whole && briefings_->knows(held.item.partition));
}

bool Registry::hold(const wire::Hold& request, Duration lease_time) {
  const Directory::One own(queues_, request.queue, Add::kIfFew);
  const Time now = read_clock();
  bool heads_all = true;
  if (Queue* queue = own.get()) {
    for (wire::Held held : request.items) {
      held.time = std::min(held.time, lease_time);
      if (!renews_a_returned_share(*queue, held)) queue->backlog.hold(held, now);
      if (held.time <= 0s || held.item.partition >= kAllPartitions) continue;
      const Heads::Head& head = heads_.of(held.item.partition);
      if (!head.self || head.whole || queue->backlog.find(held.item) != nullptr) continue;
      const Lock lock(mutex_);
      succession_.expect(held.item.partition, now + held.time);
    }
    for (const uint64_t claim : request.abandoned) {
      queue->matcher.abandon(claim);
      heads_all &= queue->holder().backlog.abandon(claim);
    }
    queue->used_at = now;
    dispatch(queue->holder(), now);
  }
  for (const wire::Held& each : request.items)
    heads_all &= each.item.partition < kAllPartitions && heads_.of(each.item.partition).self;
  return heads_all;
}

std::vector<wire::Standing> Registry::standings(const wire::Hold& request) {
  const Directory::One own(queues_, request.queue, Add::kNever);
  Queue* const queue = own.get();
  std::vector<wire::Standing> all(request.items.size(), wire::Standing::kUnsure);
  for (size_t i = 0; i < all.size(); ++i) {
    const wire::Held& held = request.items[i];
    if (const Item* item = queue == nullptr ? nullptr : queue->backlog.find(held.item)) {
      all[i] = item->standing_of(held.claim);
    } else if (held.item.partition < kAllPartitions) {
      const Heads::Head& head = heads_.of(held.item.partition);
      if (head.self && head.whole && held.item.version >= head.unmerged)
        all[i] = wire::Standing::kGone;
    }
  }
  return all;
}

void Registry::dispatch(std::string_view name) {
  const Directory::One own(queues_, name, Add::kNever);
  if (own.get() != nullptr) dispatch(*own.get(), read_clock());
}

void Registry::dispatch(Queue& queue, Time now) {
  queue.matcher.dispatch(queue.supply(now), now);
  post(queue.name, queue, now);
  for (Queue* child : queue.children) dispatch(*child, now);
}

Time Registry::read_clock() {
  const Lock lock(mutex_);
  return clock_.now();
}

void Registry::post(std::string_view name, Queue& queue, Time now) {
  if (queue.selection) post(queue.parent->name, *queue.parent, now);
  if (!queue.backlog.has_news() && !queue.backlog.has_unsaved() && !queue.matcher.has_due()) return;
  const Lock lock(mutex_);
  collect_due(name, queue, now);
}

void Registry::collect_due(std::string_view name, Queue& queue, Time now) {
  if (queue.backlog.has_news()) {
    tell_copies(name, queue, now);
    send_letters(now);
  }
  for (const ItemId id : queue.backlog.take_unsaved()) {
    due_.unsaved.emplace_back(name, id);
    has_due_ = true;
  }
  for (auto& [to, notice] : queue.matcher.take_notices()) {
    notice.queue = name;
    notice.node = heading_.node;
    wire::append_request(due_.messages.emplace_back(Message{to}).frame, 0, notice);
    has_due_ = true;
  }
  for (Matcher::Resumed& taker : queue.matcher.take_resumed()) {
    due_.takers.emplace_back(name, std::move(taker));
    has_due_ = true;
  }
}

std::optional<Registry::Due> Registry::take_due() {
  if (!has_due_) return std::nullopt;
  const Lock lock(mutex_);
  has_due_ = false;
  return std::exchange(due_, {});
}

bool Registry::tick() {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  const Time now = clock_.now();
  const std::vector<Member>& peers = queues_.peers();
  if (!queues_.empty() && !peers.empty() && succession_.needs_witness())
    due_.messages.push_back(outbox_.probe(peers[probes_++ % peers.size()].id));
  catch_up(now);
  tend_handovers(now);
  for (Queue* queue : queues_.to_tend(now)) {
    queue->backlog.expire(now);
    queue->matcher.tick(queue->supply(now), now);
    queue->quota.expire(now);
    queue->turns.expire(now);
    collect_due(queue->name, *queue, now);
  }
  tend_handovers(now);
  return is_behind_;
}

std::map<std::string, QueueStats, std::less<>> Registry::stats() {
  const Directory::All all(queues_);
  const Time now = read_clock();
  std::map<std::string, QueueStats, std::less<>> by_name;
  for (auto& [name, queue] : queues_) {
    if (!queue.selection) by_name[name] = queue.stats(now);
  }
  return by_name;
}

// A head above a dormant layer takes puts, but cannot tell how many items there are.
Result<wire::Inspection> Registry::inspect(const wire::Inspect& request) {
  const bool is_of_a_reader = wire::root_of(request.queue) != request.queue;
  const Directory::One own(queues_, request.queue,
                           request.borrows || is_of_a_reader ? Add::kIfFew : Add::kNever);
  Queue* const known = own.get();
  if (known == nullptr)
    return wire::Inspection{.headed = is_of_a_reader ? 0 : heads_.headed_whole()};
  Queue& queue = *known;
  const Time now = read_clock();
  if (request.checks_readers) LH_TRY(queue.check_asker(request.readers));
  if (is_of_a_reader) queue.used_at = now;
  if (request.checks_copies) LH_TRY(queue.check_copies(request.single));
  if (request.borrows) {
    queue.quota.lend();
    queue.used_at = now;
  }
  const bool is_prepared = queue.prepare(request.ready_steps > 0, slice_);
  if (is_prepared) queue.drop_unfinished(request.min_step, slice_);
  if (!is_prepared || queue.is_dropping() || queue.is_changing_hands())
    return Error{Errc::kUnavailable, kCatchingUp};
  wire::Inspection seen{queue.stats(now), heads_.headed_whole(),
                        request.partitions.empty()
                            ? queue.quota.used() - queue.set_aside_for(request.reserving)
                            : queue.backlog.bytes_in(request.partitions),
                        queue.quota.finished()};
  if (request.min_step > 0) seen.dropped_names = queue.take_dropped();
  if (request.ready_steps > 0) {
    seen.lowest_reserved = queue.lowest_awaited_step(now, lease_time_);
    queue.backlog.admit_arrivals(now);
    seen.ready_steps =
        queue.lowest_ready_steps(std::min(request.ready_steps, wire::kMostReadySteps));
    queue.quota.gathering() = {request.lacks_items ? request.ready_steps : 0,
                               now + Gathering::kLasts};
    queue.root().quota.serve(now);
  }
  return seen;
}

}  // namespace leasehold::queue
