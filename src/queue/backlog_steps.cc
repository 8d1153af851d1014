// The part of the Backlog that acts on whole partitions.
#include "queue/backlog.h"

namespace leasehold::queue {
namespace {

using State = Item::State;

// A whole backlog may have these flags, so neighbours that are alike share one entry.
class Runs {
 public:
  void add(ItemId id, const Item& item) {
    is_open_ = is_open_ && all_.back().seen == item.seen && all_.back().confirmed == item.confirmed;
    if (is_open_) return void(all_.back().lease.item = id);
    is_open_ = item.seen || item.confirmed;
    if (is_open_)
      all_.push_back(
          {.lease = {id}, .seen = item.seen, .confirmed = item.confirmed, .from = id.version});
  }
  std::vector<wire::Passed> take() {
    is_open_ = false;
    return std::exchange(all_, {});
  }

 private:
  std::vector<wire::Passed> all_;
  bool is_open_ = false;
};

}  // namespace

void Backlog::lead(PartitionId partition, Time renewed_until, bool stale) {
  arrears_.add(partition, {.kind = Step::Kind::kLead, .time = renewed_until, .stale = stale});
}

void Backlog::vouch(PartitionId partition) { arrears_.add(partition, {Step::Kind::kVouch}); }

void Backlog::open(PartitionId partition, Version known_from) {
  arrears_.add(partition, {Step::Kind::kOpen, known_from});
}

// The last of these alone decides.
void Backlog::set_stalled(PartitionId partition, Version below) {
  for (Step& step : arrears_.pending_in(partition)) {
    if (step.kind == Step::Kind::kStall) step = {};
  }
  arrears_.add(partition, {Step::Kind::kStall, below});
}

void Backlog::resign(PartitionId partition, Time now, Term term, Heir heir) {
  arrears_.add(partition, {.kind = Step::Kind::kResign, .time = now, .term = term, .heir = heir});
}

void Backlog::pass_counts(PartitionId partition, Heir heir) {
  arrears_.add(partition, {.kind = Step::Kind::kPassCounts, .heir = heir});
}

void Backlog::retell(PartitionId partition) { arrears_.add(partition, {Step::Kind::kRetell}); }

void Backlog::order_by_step() {
  if (order_.order_by_step()) index(Step::Kind::kRank);
}

void Backlog::list_ready_items() { index(Step::Kind::kList); }

void Backlog::index(Step::Kind kind) {
  for (const PartitionId partition : partitions()) arrears_.add(partition, {kind});
}

bool Backlog::is_changing_hands() const {
  return arrears_.any([](const Step& step) {
    return step.kind == Step::Kind::kLead || step.kind == Step::Kind::kResign;
  });
}

bool Backlog::is_indexing() const {
  return arrears_.any([](const Step& step) {
    return step.kind == Step::Kind::kRank || step.kind == Step::Kind::kList;
  });
}

void Backlog::catch_up(size_t& budget) {
  Runs runs;
  arrears_.sweep(
      items_, budget,
      [&](auto& entry) {
        catch_up(entry.first, entry.second);
        runs.add(entry.first, entry.second);
      },
      [&](std::span<const Step> steps) { pass_runs(steps, runs.take()); });
}

void Backlog::catch_up_leased() {
  if (arrears_.empty()) return;
  for (const auto& [claim, id] : std::vector(claimed_.begin(), claimed_.end())) at(id);
}

void Backlog::catch_up(ItemId id, Item& item) {
  if (arrears_.empty()) return;
  const size_t earlier_news = news_.size();
  for (const Step& step : arrears_.take(id.partition, item.steps_taken)) {
    // News is sent in the name of the present term, so none of an earlier one may be left.
    if (step.kind == Step::Kind::kResign) news_.resize(earlier_news);
    take_step(id, item, step);
  }
}

void Backlog::take_step(ItemId id, Item& item, const Step& step) {
  switch (step.kind) {
    case Step::Kind::kNone:
      return;
    case Step::Kind::kLead:
      item.inherited = true;
      item.claim.take = Claim::Take::kMayHaveEnded;
      set_custody(item, Custody::kClosed);
      if (step.stale || !item.claimed()) return release(id, item);
      return order_.move(id, item, State::kHeld, std::max(item.held_until, step.time));
    case Step::Kind::kVouch:
      return set_custody(item, Custody::kVouched);
    case Step::Kind::kOpen: {
      item.seen |= item.custody == Custody::kClosed && id.version < step.below;
      const bool opens = item.closed();
      if (opens) set_custody(item, Custody::kOpen);
      opens && !item.claimed() ? release(id, item) : save(id, item);
      // The old head may be a copy now, and may not know how the leases that it passed on ended.
      return tell(id, item);
    }
    case Step::Kind::kStall: {
      const bool changes =
          std::exchange(item.stalled, id.version < step.below) != (id.version < step.below);
      const bool free = item.state == State::kReady || item.state == State::kAside ||
                        (item.state == State::kHeld && item.held_until == kNever);
      if (changes && free) release(id, item);
      return;
    }
    case Step::Kind::kResign:
      return give_up(id, item, step);
    case Step::Kind::kPassCounts:
      if (item.deliveries > 0) legacies_.emplace_back(step.heir, count_of(id, item));
      return;
    case Step::Kind::kRetell:
      return tell(id, item);
    case Step::Kind::kRank:
      return order_.rank(id, item);
    case Step::Kind::kList:
      if (item.state == State::kReady) order_.note_change(id);
      return;
  }
}

void Backlog::give_up(ItemId id, Item& item, const Step& step) {
  if (item.claim.lease == Claim::Lease::kUnsent) end_lease(id, item, wire::Return::kUnread);
  wire::Held lease{.item = id, .deliveries = item.deliveries};
  if (item.claimed() && (item.held_until > step.time || item.closed())) {
    lease.claim = item.claim.id;
    lease.time = item.held_until - std::min(item.held_until, step.time);
  }
  // One that never opened the item has nothing to add to what its last head said.
  if (!item.closed()) item.claim.term = step.term;
  if (lease.claim != 0 || item.deliveries > 0) {
    legacies_.push_back({step.heir,
                         {.lease = lease,
                          .max_deliveries = item.max_deliveries,
                          .term = item.claim.term,
                          .seen = item.seen}});
  }
  set_custody(item, Custody::kCopy);
  // It keeps a lease as any copy does, since the next head may fail before it has heard of it.
  lease.claim != 0 ? order_.move(id, item, State::kIdle, item.held_until) : release(id, item);
}

void Backlog::pass_runs(std::span<const Step> steps, const std::vector<wire::Passed>& runs) {
  bool are_news = false;
  for (const Step& step : steps) {
    are_news |= step.kind == Step::Kind::kOpen || step.kind == Step::Kind::kRetell;
    if (step.kind != Step::Kind::kResign) continue;
    for (wire::Passed run : runs) {
      run.confirmed &= step.heir.gets_confirmations;
      legacies_.emplace_back(step.heir, run);
    }
  }
  if (are_news) news_.insert(news_.end(), runs.begin(), runs.end());
}

}  // namespace leasehold::queue
