// The part of the Registry that follows the map, and tells other nodes of leases.
#include "base/probe.h"
#include "queue/registry.h"

namespace leasehold::queue {
namespace {

// Its items will come from holders that may each have missed deliveries, so all tell it theirs.
bool gathers_counts(const Heads::Head& head) { return head.up && !head.whole && !head.self; }

bool has_lost_a_holder(const PartitionMap& map, PartitionId partition) {
  return map.partitions[partition].fallback.margin + 1 < map.copies_of(map.partitions[partition]);
}

// No item of a chain is given out while it is stopped, whoever stands in for it. So a merge's head
// that knew of its own items' deliveries still does, unless it has replaced a lost holder.
PartitionSet known_and_intact(const Briefings& briefings, const PartitionMap& map) {
  PartitionSet known;
  for (PartitionId id = 0; id < map.partition_count(); ++id)
    known[id] = briefings.knows(id) && !has_lost_a_holder(map, id);
  return known;
}

}  // namespace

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
  heading_ = {.node = self.id, .incarnation = self.incarnation, .epoch = map.epoch};
  std::vector<Member> peers;
  std::copy_if(map.members.begin(), map.members.end(), std::back_inserter(peers),
               [&](const Member& each) { return each.up && each.id != self.id; });
  lease_time_ = lease_time;
  succession_.adopt(map, lease_time, now);
  const Time leases_end = std::max(succession_.leases_end(now), inherited_until_);
  const PartitionSet vouched = known_and_intact(*briefings_, map);
  briefings_->adopt(map, self.id);
  loose_counts_->adopt(map);
  PartitionSet merges_changed;
  for (PartitionId id = 0; id < map.partition_count(); ++id)
    merges_changed[id] =
        heads_.of(id).unmerged != first_version(map.partitions[id].fallback.merging);
  const std::vector<Heads::Change> changes = heads_.adopt(map, self);
  PartitionSet lost;
  PartitionSet turned;
  for (const Heads::Change& change : changes) {
    lost[change.partition] = change.was.self;
    turned[change.partition] = change.was.self != change.now.self;
  }
  // The copies must hear of that while they are still this node's to tell.
  outbox_.give_up_if([&](const Handout& handout) {
    return std::ranges::any_of(handout.delivery.items,
                               [&](const wire::Delivered& item) { return lost[item.partition]; });
  });
  settle_handouts(now);
  const PartitionSet new_copies = copies_.adopt(map, heads_);
  queues_.set_peers(std::move(peers));
  // There may be many queues and many changes, but each queue is in few partitions.
  for (Queue* each : queues_.awake()) {
    Queue& queue = *each;
    const std::string_view name = queue.name;
    queue.set_led(heads_, turned, now, leases_end);
    if (!queue.turns.idle() && lost[wire::partition_of_line(name)]) queue.turns.resign();
    for (const PartitionId partition : queue.backlog.partitions()) {
      const auto change =
          std::ranges::lower_bound(changes, partition, {}, &Heads::Change::partition);
      if (change != changes.end() && change->partition == partition) {
        follow(*change, queue, leases_end, now, vouched[partition]);
      }
      if (new_copies[partition]) queue.backlog.retell(partition);
    }
    if (!changes.empty()) queue.backlog.catch_up_leased();
  }
  catch_up(now);
  for (const Heads::Change& change : changes) follow(change, map, leases_end, now);
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    if (new_copies[id]) tell_of_loose_counts(id, now);
    if (new_copies[id] && !succession_.closed(id)) brief_copies(id);
  }
  outbox_.keep_only(queues_.peers());
  tend_handovers(now, merges_changed);
  return heads_;
}

void Registry::follow(const Heads::Change& change, const PartitionMap& map, Time leases_end,
                      Time now) {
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
    for (const NodeId node :
         succession_.gain(map, change, leases_end, briefings_->knows(change.partition)))
      outbox_.ask(node, change.partition);
  } else if (change.now.up) {
    const Duration unsure_for =
        std::max<Duration>(succession_.unsure_until(change.partition) - now, 0s);
    const Version known_from = change.was.self && change.planned
                                   ? succession_.known_from(change.partition, change.was.since)
                                   : UINT64_MAX;
    const wire::Resigned word{change.partition, change.now.term, unsure_for, forgotten, known_from};
    if (succession_.is_due(word, change.was)) send_word(change.now.node, word, now);
  }
}

void Registry::follow(const Heads::Change& change, Queue& queue, Time leases_end, Time now,
                      bool is_vouched) {
  const Backlog::Heir heir{change.now.up && !change.now.self ? change.now.node : 0,
                           !change.now.whole, change.was.whole};
  if (change.was.self) {
    queue.backlog.resign(change.partition, now, change.was.term, heir);
  } else if (gathers_counts(change.now)) {
    queue.backlog.pass_counts(change.partition, heir);
  }
  if (!change.now.self) return;
  const bool vouches = is_vouched && !change.now.whole;
  // No other node has had the items of a single partition's returning holder.
  // Nor can a stand-in pass on the leases of those that this node vouches for.
  const bool is_sole = vouches && is_single(change.partition);
  queue.backlog.lead(change.partition, change.planned && !vouches ? Time(0) : leases_end,
                     !change.planned && !is_sole && !briefings_->knows(change.partition));
  if (vouches) queue.backlog.vouch(change.partition);
  if (is_sole) queue.backlog.open(change.partition);
}

// Does one slice of the queues' arrears.
void Registry::catch_up(Time now) {
  PartitionSet in_arrears;
  is_behind_ = false;
  size_t budget = slice_;
  for (Queue* queue : queues_.awake()) {
    queue->catch_up(budget);
    collect_due(queue->name, *queue, now);
    queue->backlog.arrears().each_partition([&](PartitionId id) { in_arrears.set(id); });
    is_behind_ |= queue->is_behind();
  }
  in_arrears_ = in_arrears;
  if (is_behind_) LH_PROBE("queue.left_in_arrears");
  for (auto& [to, word] : std::exchange(unsent_words_, {})) {
    word.unsure_for -= std::min(word.unsure_for, now);
    if (is_peer(to)) send_word(to, word, now);
  }
}

bool Registry::is_peer(NodeId node) const {
  return std::ranges::count(queues_.peers(), node, &Member::id) > 0;
}

void Registry::send_word(NodeId to, wire::Resigned word, Time now) {
  if (!in_arrears_[word.partition]) return outbox_.add(to, word, now);
  word.unsure_for += now;
  unsent_words_.emplace_back(to, std::move(word));
}

void Registry::tell_copies(std::string_view name, Queue& queue, Time now) {
  for (const auto& [heir, legacy] : queue.backlog.take_legacies()) {
    if (heir.lacks_items)
      succession_.note_unpassed(legacy.lease.item.partition, now + legacy.lease.time);
    if (is_peer(heir.node))
      outbox_.add(heir.node, name, settled_.bound({legacy}), now, queue.limit);
  }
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
  if (!in_arrears_[partition]) briefings_->hear(partition, head.term);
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
    if (word >= held || in_arrears_[word->partition]) {
      unsent_briefings_.push_back(*word);
      continue;
    }
    briefings_->hear(word->partition, word->term);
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
  for (Queue* queue : queues_.awake()) {
    for (const PartitionId partition : queue->backlog.partitions()) {
      if (changed[partition]) queue->backlog.set_stalled(partition, stalled_below(partition));
    }
  }
}

void Registry::tend_handovers(Time now, PartitionSet stalls_changed) {
  stalls_changed |= copies_.note_late(outbox_.late(now));
  set_stalled(stalls_changed);
  settle_handouts(now);
  const std::vector<PartitionId> opened = succession_.open(now);
  if (!opened.empty()) {
    for (Queue* each : queues_.awake()) {
      Queue& queue = *each;
      for (const PartitionId partition : queue.backlog.partitions()) {
        if (!std::ranges::binary_search(opened, partition)) continue;
        const Heads::Head& head = heads_.of(partition);
        const bool briefed = briefings_->knows(partition) && head.whole;
        queue.backlog.open(partition, briefed ? 0 : succession_.known_from(partition, head.since));
      }
    }
  }
  if (stalls_changed.any() || !opened.empty()) catch_up(now);
  for (const PartitionId partition : opened) brief_copies(partition);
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
  if (!handover.resigned.empty() || !handover.briefed.empty() || !handover.asked.empty())
    hear_words(handover);
  {
    const Lock lock(mutex_);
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
  for (const PartitionId partition : handover.asked) {
    if (!succession_.note_asked(partition)) continue;
    const Heads::Head& head = heads_.of(partition);
    if (!head.up || head.self) continue;
    LH_PROBE("queue.word_asked_for");
    const Duration unsure_for = std::max<Duration>(succession_.unsure_until(partition) - now, 0s);
    send_word(head.node, {partition, head.term, unsure_for, {}}, now);
  }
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

}  // namespace leasehold::queue
