#include "queue/registry.h"

#include "base/probe.h"
#include "queue/item_record.h"
#include "queue/removal.h"

namespace leasehold::queue {
namespace {

constexpr size_t kAssembliesInATick = 256;  // Of each queue.
constexpr uint32_t kMostSteps = 65536;      // In the answer to an Inspect.
// Two readings of the time may be so far apart, and an item no older than this is new.
constexpr Duration kMoment = 250ms;

// Its items will come from holders that may each have missed deliveries, so all tell it theirs.
bool gathers_counts(const Heads::Head& head) { return head.up && !head.whole && !head.self; }

bool has_lost_a_holder(const PartitionMap& map, PartitionId partition) {
  return map.partitions[partition].fallback.margin + 1 < map.copies;
}

// No item of a chain is given out while it is stopped, whoever stands in for it. So a merge's head
// that knew of its own items' deliveries still does, unless it has replaced a lost holder.
PartitionSet known_and_intact(const Briefings& briefings, const PartitionMap& map) {
  PartitionSet known;
  for (PartitionId id = 0; id < kPartitions; ++id)
    known[id] = briefings.knows(id) && !has_lost_a_holder(map, id);
  return known;
}

}  // namespace

void Registry::attach(Briefings::Flags flags, SavedCounts counts, Duration longest_lease,
                      bool upgraded) {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  briefings_.emplace(flags);
  loose_counts_.emplace(counts);
  inherited_until_ = started_ + longest_lease;
  for (PartitionId id = 0; id < kPartitions && !upgraded; ++id) {
    if (unrecorded_[id]) briefings_->forget(id);
  }
}

void Registry::tell_jobs_by(Directory::JobOf job_of) {
  const Directory::All all(queues_);
  queues_.tell_jobs_by(std::move(job_of));
}

void Registry::remove(std::string_view name, ItemId id, bool ttl_ended) {
  const Directory::One own(queues_, name, Add::kAlways);
  Queue& queue = *own.get();
  queue.backlog.remove(id, ttl_ended);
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
  if (key.seal) {
    queue.assemblies.add_seal({id.partition, key.id}, head.self, id.version);
    queue.describe_seal({id.partition, key.id});
    queue.spend({id.partition, key.id});
  }
  if (!count) return;
  queue.backlog.inherit(*count, queue.used_at);
  post(key.queue, queue, queue.used_at);
}

void Registry::add_part(const wire::PartKey& key, store::Object object) {
  const AssemblyId id = key.assembly();
  const Directory::One own(queues_, key.queue, Add::kAlways);
  Queue& queue = *own.get();
  queue.assemblies.add(id, heads_.of(id.partition).self, key,
                       {std::string(object.key()), object.version(), key.parts, key.step},
                       object.size());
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
  for (auto& [name, queue] : queues_) {
    if (!queue.reservations.empty())
      std::ranges::move(queue.reservations.take_ended(now), std::back_inserter(keys));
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
  queues_.each_under(
      prefix, [](std::string_view /*name*/, Queue& queue) { queue.matcher.end_waits_that_drop(); });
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
  for (auto& [name, queue] : queues_) {
    std::vector<AssemblyId> ids = queue.assemblies.take_changed(kAssembliesInATick);
    if (!ids.empty()) changed.emplace_back(name, std::move(ids));
  }
  return changed;
}

void Registry::save(std::string_view queue, ItemId id, const store::Shard& shard) {
  const Directory::One own(queues_, queue, Add::kNever);
  Queue* const known = own.get();
  if (const Item* item = known == nullptr ? nullptr : known->backlog.find(id))
    save_record(shard.holder_of(item->slot, item->stamp), *item, shard.now());
}

void Registry::note_settled(SettledVersions settled) {
  const Lock lock(mutex_);
  settled_ = std::move(settled);
}

Heads Registry::adopt(const PartitionMap& map, const Member& self, Duration lease_time) {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  const Time now = clock_.now();
  std::erase_if(last_letters_, [&](const auto& each) {
    return std::ranges::count(map.members, each.first, &Member::incarnation) == 0;
  });
  has_map_ = true;
  heading_ = {.node = self.id,
              .incarnation = self.incarnation,
              .epoch = map.epoch,
              .lease_time = lease_time};
  std::vector<Member> peers;
  std::copy_if(map.members.begin(), map.members.end(), std::back_inserter(peers),
               [&](const Member& each) { return each.up && each.id != self.id; });
  lease_time_ = lease_time;
  succession_.note_lease_time(self.id, lease_time);
  const Time leases_end = std::max(now + succession_.longest_lease(), inherited_until_);
  succession_.adopt(map);
  const PartitionSet vouched = known_and_intact(*briefings_, map);
  briefings_->adopt(map, self.id);
  loose_counts_->adopt(map);
  PartitionSet merges_changed;
  for (PartitionId id = 0; id < kPartitions; ++id)
    merges_changed[id] =
        heads_.of(id).unmerged != first_version(map.partitions[id].fallback.merging);
  const std::vector<Heads::Change> changes = heads_.adopt(map, self);
  PartitionSet lost;
  for (const Heads::Change& change : changes) lost[change.partition] = change.was.self;
  // The copies must hear of that while they are still this node's to tell.
  outbox_.give_up_if([&](const Handout& handout) {
    return std::ranges::any_of(handout.delivery.items,
                               [&](const wire::Delivered& item) { return lost[item.partition]; });
  });
  settle_handouts(now);
  const PartitionSet new_copies = copies_.adopt(map, heads_);
  queues_.set_peers(std::move(peers));
  // There may be many queues and many changes, but each queue is in few partitions.
  for (auto& [name, queue] : queues_) {
    queue.assemblies.set_led(heads_, now);
    queue.quota.adopt(heads_);
    for (const AssemblyId id : queue.reservations.set_led(heads_, leases_end))
      queue.quota.follow(id);
    if (!queue.turns.idle() && lost[wire::partition_of_line(name)]) queue.turns.resign();
    for (const PartitionId partition : queue.backlog.partitions()) {
      const auto change =
          std::ranges::lower_bound(changes, partition, {}, &Heads::Change::partition);
      if (change != changes.end() && change->partition == partition) {
        follow(*change, name, queue, leases_end, now);
        if (change->now.self && !change->now.whole && vouched[partition])
          queue.backlog.vouch(partition);
      }
      if (new_copies[partition]) queue.backlog.retell(partition);
    }
    tell_copies(name, queue, now);
  }
  for (const Heads::Change& change : changes) {
    if (change.was.self) succession_.lose(change.partition);
    if (gathers_counts(change.now)) {
      for (const auto& [name, count] : loose_counts_->in(change.partition))
        outbox_.add(change.now.node, name, {&count, 1}, now);
    }
    const bool merges = !change.now.whole && has_lost_a_holder(map, change.partition);
    const wire::CountBounds forgotten =
        merges ? loose_counts_->forgotten(change.partition) : wire::CountBounds{};
    if (change.now.self) {
      raise_counts({change.partition, change.now.term, 0s, forgotten}, now);
      succession_.gain(map, change, leases_end, briefings_->knows(change.partition));
    } else if (change.now.up) {
      const Duration unsure_for =
          std::max<Duration>(succession_.unsure_until(change.partition) - now, 0s);
      const Version known_from = change.was.self && change.planned
                                     ? succession_.known_from(change.partition, change.was.since)
                                     : UINT64_MAX;
      outbox_.add(change.now.node,
                  {change.partition, change.now.term, unsure_for, forgotten, known_from}, now);
    }
  }
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (new_copies[id]) tell_of_loose_counts(id, now);
    if (new_copies[id] && !succession_.closed(id)) brief_copies(id);
  }
  outbox_.keep_only(queues_.peers());
  set_stalled(merges_changed);
  tend_handovers(now);
  return heads_;
}

void Registry::follow(const Heads::Change& change, std::string_view name, Queue& queue,
                      Time leases_end, Time now) {
  if (change.was.self) {
    std::vector<wire::Passed> passed =
        settled_.bound(queue.backlog.resign(change.partition, now, change.was.term));
    for (wire::Passed& each : passed) each.confirmed &= change.was.whole;
    if (change.now.up && !change.now.self)
      outbox_.add(change.now.node, name, passed, now, queue.limit);
    for (const wire::Passed& each : passed) {
      if (!change.now.whole) succession_.note_unpassed(change.partition, now + each.lease.time);
    }
  } else if (gathers_counts(change.now)) {
    outbox_.add(change.now.node, name, queue.backlog.counts_in(change.partition), now);
  }
  if (change.now.self) {
    queue.backlog.lead(change.partition, change.planned ? Time(0) : leases_end,
                       !change.planned && !briefings_->knows(change.partition));
  }
}

void Registry::tell_copies(std::string_view name, Queue& queue, Time now) {
  for (wire::Passed& news : settled_.bound(queue.backlog.take_news(now))) {
    const PartitionId partition = news.lease.item.partition;
    news.term = heads_.of(partition).term;
    news.confirmed &= heads_.of(partition).whole;  // A run may span items that it lacks.
    for (const Copies::Other& copy : copies_.of(partition)) {
      if (copy.up) outbox_.add(copy.node, name, {&news, 1}, now, queue.limit);
    }
  }
}

// The merge that is to bring their items may end without this node.
void Registry::tell_of_loose_counts(PartitionId partition, Time now) {
  for (const auto& [name, count] : loose_counts_->in(partition)) {
    for (const Copies::Other& copy : copies_.of(partition)) {
      if (copy.up) outbox_.add(copy.node, name, {&count, 1}, now);
    }
  }
}

// Call for an open partition, once its copies have been told of all its items.
void Registry::brief_copies(PartitionId partition) {
  const Heads::Head& head = heads_.of(partition);
  if (!head.whole) return;
  briefings_->hear(partition, head.term);
  unsent_briefings_.push_back({partition, head.term});
}

// An item that is being removed is in no letter, though a new copy may have it and know of no
// lease.
void Registry::send_briefings(absl::FunctionRef<bool(const wire::Briefed&)> must_wait) {
  std::vector<wire::Briefed> due;
  {
    const Lock lock(mutex_);
    due.swap(unsent_briefings_);
  }
  if (due.empty()) return;
  const auto held = std::partition(due.begin(), due.end(), std::not_fn(must_wait));
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  for (auto word = due.begin(); word != due.end(); ++word) {
    if (heads_.of(word->partition).term != word->term) continue;
    if (word >= held) {
      unsent_briefings_.push_back(*word);
      continue;
    }
    for (const Copies::Other& copy : copies_.of(word->partition)) {
      if (copy.up && copy.in_sync) outbox_.add(copy.node, *word);
    }
  }
  send_letters(clock_.now());
}

Version Registry::stalled_below(PartitionId partition) const {
  return copies_.stalled(partition) ? UINT64_MAX : heads_.of(partition).unmerged;
}

void Registry::set_stalled(const PartitionSet& changed) {
  if (changed.none()) return;
  for (auto& [name, queue] : queues_) {
    for (const PartitionId partition : queue.backlog.partitions()) {
      if (changed[partition]) queue.backlog.set_stalled(partition, stalled_below(partition));
    }
  }
}

void Registry::tend_handovers(Time now) {
  set_stalled(copies_.note_late(outbox_.late(now)));
  settle_handouts(now);
  if (const std::vector<PartitionId> opened = succession_.open(now); !opened.empty()) {
    for (auto& [name, queue] : queues_) {
      for (const PartitionId partition : queue.backlog.partitions()) {
        if (!std::ranges::binary_search(opened, partition)) continue;
        const Heads::Head& head = heads_.of(partition);
        const bool briefed = briefings_->knows(partition) && head.whole;
        queue.backlog.open(partition, briefed ? 0 : succession_.known_from(partition, head.since));
      }
      tell_copies(name, queue, now);
    }
    for (const PartitionId partition : opened) brief_copies(partition);
  }
  send_letters(now);
}

void Registry::send_letters(Time now) {
  outbox_.send_due(heading_, now, due_.messages);
  if (!due_.messages.empty()) has_due_ = true;
}

wire::Heard Registry::inherit(const wire::Handover& handover) {
  wire::Heard heard;
  {
    const Lock lock(mutex_);
    heard.epoch = heading_.epoch;
    if (is_overtaken(handover)) return heard;
  }
  for (const wire::PassedItems& each : handover.queues) heard.refused |= !inherit(handover, each);
  if (!handover.resigned.empty() || !handover.briefed.empty()) hear_words(handover);
  {
    const Lock lock(mutex_);
    if (handover.lease_time > 0s)
      succession_.note_lease_time(handover.node, std::min(handover.lease_time, wire::kMaxDuration));
    if (succession_.is_member(handover.node)) succession_.witness(handover.epoch);
    if (tend_letters(clock_.now())) return heard;
  }
  tend_all();
  return heard;
}

// A letter that was sent again may be on another thread, so each step of one asks this anew.
bool Registry::is_overtaken(const wire::Handover& handover) {
  uint64_t& last = last_letters_[handover.incarnation];
  last = std::max(last, handover.number);
  return handover.number < last;
}

bool Registry::inherit(const wire::Handover& handover, const wire::PassedItems& its) {
  const Directory::One own(queues_, its.queue, Add::kNever);
  Queue* const queue = own.get();
  std::vector<const wire::Passed*> loose;
  for (const wire::Passed& passed : its.items) {
    if (passed.from == 0 && (queue == nullptr || queue->backlog.find(passed.lease.item) == nullptr))
      loose.push_back(&passed);
  }
  Time now;
  {
    const Lock lock(mutex_);
    if (is_overtaken(handover)) return true;
    now = clock_.now();
    for (const wire::Passed* passed : loose)
      loose_counts_->note(its.queue, *passed, handover.epoch);
  }
  if (queue == nullptr) return true;
  bool honoured = true;
  absl::btree_set<uint64_t> claims;
  for (wire::Passed passed : its.items) {
    passed.lease.time = std::clamp<Duration>(passed.lease.time, 0s, wire::kMaxDuration);
    honoured &= queue->backlog.inherit(passed, now);
    claims.insert(passed.lease.claim);
  }
  // A taker that has given up may have said so before the head's letter came.
  for (const uint64_t claim : claims) {
    if (queue->matcher.abandoned(claim)) queue->backlog.abandon(claim);
  }
  post(its.queue, *queue, now);
  return honoured;
}

void Registry::hear_words(const wire::Handover& handover) {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  if (is_overtaken(handover)) return;
  const Time now = clock_.now();
  for (const wire::Resigned& word : handover.resigned) {
    raise_counts(word, now);
    succession_.hear(handover.node, word, now);
  }
  for (const wire::Briefed& word : handover.briefed) briefings_->hear(word.partition, word.term);
}

void Registry::raise_counts(const wire::Resigned& word, Time now) {
  if (word.forgotten.empty()) return;
  loose_counts_->note(word);
  for (auto& [name, queue] : queues_) {
    queue.backlog.raise_counts({word.partition, first_version(word.term)}, word.forgotten, now);
    collect_due(name, queue, now);
  }
}

void Registry::on_handover_reply(uint32_t id, wire::Heard heard) {
  {
    const Lock lock(mutex_);
    outbox_.on_reply(id, heard.refused);
    succession_.witness(heard.epoch);
    if (tend_letters(clock_.now())) return;
  }
  tend_all();
}

bool Registry::tend_letters(Time now) {
  sort_handouts(now);
  if (!unheard_.empty() || !succession_.all_open() || !copies_.has_noted(outbox_.late(now)))
    return false;
  send_letters(now);
  return true;
}

void Registry::tend_all() {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  tend_handovers(clock_.now());
}

void Registry::send(Handout handout) {
  {
    const Directory::One own(queues_, handout.queue, Add::kNever);
    const Lock lock(mutex_);
    const Time now = clock_.now();
    std::vector<NodeId>& nodes = handout.copies;
    bool tellable = true;
    for (const wire::Delivered& item : handout.delivery.items) {
      tellable &= heads_.of(item.partition).self && !copies_.stalled(item.partition);
      for (const Copies::Other& copy : copies_.of(item.partition)) {
        if (copy.must_hear && std::ranges::count(nodes, copy.node) == 0) nodes.push_back(copy.node);
      }
    }
    if (!tellable) take_back(handout, own.get(), now);
    outbox_.hold_back(std::move(handout), now);
    sort_handouts(now);
    if (unheard_.empty()) return;
  }
  tend_all();
}

void Registry::recall(Handout& handout) {
  const Directory::One own(queues_, handout.queue, Add::kNever);
  const Lock lock(mutex_);
  take_back(handout, own.get(), clock_.now());
}

void Registry::take_back(Handout& handout, Queue* known, Time now) {
  LH_PROBE("queue.handout_recalled");
  handout.delivery.items.clear();
  handout.delivery.again = true;
  handout.delivery.misinformed = std::exchange(handout.copies, {});
  if (known == nullptr) return;
  known->backlog.abandon(handout.claim);
  collect_due(handout.queue, *known, now);
}

void Registry::sort_handouts(Time now) {
  Outbox::Settled settled = outbox_.take_settled(now);
  std::ranges::move(settled.heard, std::back_inserter(due_.handouts));
  std::ranges::move(settled.unheard, std::back_inserter(unheard_));
  if (!due_.handouts.empty()) has_due_ = true;
}

void Registry::settle_handouts(Time now) {
  sort_handouts(now);
  for (Handout& handout : std::exchange(unheard_, {})) {
    take_back(handout, queues_.find(handout.queue), now);
    due_.handouts.push_back(std::move(handout));
    has_due_ = true;
  }
}

std::vector<std::pair<NodeId, Duration>> Registry::awaited() {
  const Lock lock(mutex_);
  return outbox_.awaited(clock_.now());
}

bool Registry::hold(const wire::Hold& request, Duration lease_time) {
  const Directory::One own(queues_, request.queue, Add::kIfFew);
  const Time now = read_clock();
  bool heads_all = true;
  if (Queue* queue = own.get()) {
    for (wire::Held held : request.items) {
      held.time = std::min(held.time, lease_time);
      queue->backlog.hold(held, now);
      if (held.time <= 0s || held.item.partition >= kPartitions) continue;
      const Heads::Head& head = heads_.of(held.item.partition);
      if (!head.self || head.whole || queue->backlog.find(held.item) != nullptr) continue;
      const Lock lock(mutex_);
      succession_.expect(held.item.partition, now + held.time);
    }
    for (const uint64_t claim : request.abandoned) {
      queue->matcher.abandon(claim);
      heads_all &= queue->backlog.abandon(claim);
    }
    queue->used_at = now;
    queue->matcher.dispatch(queue->supply(now), now);
    post(request.queue, *queue, now);
  }
  for (const wire::Held& each : request.items)
    heads_all &= each.item.partition < kPartitions && heads_.of(each.item.partition).self;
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
    } else if (held.item.partition < kPartitions) {
      const Heads::Head& head = heads_.of(held.item.partition);
      if (head.self && head.whole && held.item.version >= head.unmerged)
        all[i] = wire::Standing::kGone;
    }
  }
  return all;
}

Time Registry::read_clock() {
  const Lock lock(mutex_);
  return clock_.now();
}

void Registry::post(std::string_view name, Queue& queue, Time now) {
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

void Registry::tick() {
  const Directory::All all(queues_);
  const Lock lock(mutex_);
  const Time now = clock_.now();
  const std::vector<Member>& peers = queues_.peers();
  if (!queues_.empty() && !peers.empty() && succession_.needs_witness())
    due_.messages.push_back(outbox_.probe(peers[probes_++ % peers.size()].id));
  tend_handovers(now);
  for (auto& [name, queue] : queues_) {
    queue.backlog.expire(now);
    queue.matcher.tick(queue.supply(now), now);
    queue.quota.expire(now);
    queue.turns.expire(now);
    collect_due(name, queue, now);
  }
  queues_.forget_unused(now);
  tend_handovers(now);
}

std::map<std::string, QueueStats, std::less<>> Registry::stats() {
  const Directory::All all(queues_);
  const Time now = read_clock();
  std::map<std::string, QueueStats, std::less<>> by_name;
  for (const auto& [name, queue] : queues_) by_name[name] = queue.stats(now);
  return by_name;
}

// A head above a dormant layer takes puts, but cannot tell how many items there are.
wire::Inspection Registry::inspect(const wire::Inspect& request) {
  const Directory::One own(queues_, request.queue, request.borrows ? Add::kIfFew : Add::kNever);
  Queue* const known = own.get();
  if (known == nullptr) return {.headed = heads_.headed_whole()};
  Queue& queue = *known;
  const Time now = read_clock();
  if (request.borrows) {
    queue.quota.lend();
    queue.used_at = now;
  }
  queue.drop_unfinished(request.min_step);
  wire::Inspection seen{
      queue.stats(now), heads_.headed_whole(),
      request.partitions.empty() ? queue.quota.used() : queue.backlog.bytes_in(request.partitions),
      queue.quota.finished(), queue.reservations.lowest_step()};
  if (request.min_step > 0) seen.dropped_names.swap(queue.dropped);
  if (request.ready_steps > 0) {
    queue.backlog.admit_arrivals(now);
    seen.ready_steps = queue.backlog.lowest_steps(std::min(request.ready_steps, kMostSteps));
  }
  return seen;
}

}  // namespace leasehold::queue
