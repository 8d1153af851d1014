#include "queue/queue_state.h"

#include "base/error.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostDroppedNames = 65536;

}  // namespace

Supply QueueState::supply(Time now) {
  return selection ? selected().supply(now) : Supply{backlog.ready(), backlog.oldest(now)};
}

QueueStats QueueState::stats(Time now) {
  QueueStats stats = holder().backlog.stats(now);
  stats.takers = matcher.takers();
  stats.reserved = reservations.items();
  stats += assemblies.stats();
  for (QueueState* child : holder().children) {
    if (child != this) stats.takers += child->selection ? child->matcher.takers() : 0;
  }
  if (parent == nullptr && !children.empty()) count_tickets(stats);
  if (!selection) return stats;
  const Supply ready = supply(now);
  stats.ready = ready.ready;
  stats.oldest = ready.oldest;
  stats.unfinished = selection->lacking().size();
  return stats;
}

Backlog::Picks QueueState::pick(const wire::Take& request, uint32_t count, Time now,
                                Duration lease) {
  if (!selection) return backlog.pick(request, count, now, lease);
  Backlog& tickets = parent->backlog;
  wire::Take take = request;
  take.min_step = std::max(take.min_step, dropping_below_);
  Backlog::Picks picks = tickets.pick(take, count, now, lease, [&] {
    const std::optional<ItemId> next =
        request.set_aside ? tickets.order().first(Item::State::kAside) : selected().first(request);
    const Assembly* item = next ? root().assemblies.find(item_of(*next)) : nullptr;
    if (item != nullptr) tickets.find(*next)->parts = selection->parts_of(*item).size();
    return next;
  });
  for (const Backlog::Picked& stale : std::exchange(picks.stale, {})) drop_ticket(stale.id);
  return picks;
}

std::vector<uint64_t> QueueState::lowest_ready_steps(size_t most) {
  return selection ? selected().lowest_steps(most) : backlog.lowest_steps(most);
}

// Of the items that no take can have now, and that no taker is working on: those that are withheld,
// and those whose taker has lost its connection or has missed a renewal.
uint64_t QueueState::lowest_returning_step(uint64_t below, Time now, Duration lease) {
  return backlog.order().lowest_held_step(below, [&](ItemId id) {
    const Item& item = backlog.listed(id);
    return !item.claimed() || item.held_until < now + lease / 2 ||
           taker_links.has_closed(item.claim.id);
  });
}

// One that has outgrown its size may be waiting for the room that only a take can make.
uint64_t QueueState::lowest_awaited_step(Time now, Duration lease) {
  QueueState& queue = root();
  uint64_t lowest = queue.reservations.lowest_step(
      now, [&](AssemblyId id) { return queue.quota.holds_back(id) || queue.is_with_readers(id); });
  lowest = holder().lowest_returning_step(lowest, now, lease);
  if (!selection) return lowest;
  lowest = std::min(lowest, queue.assemblies.lowest_unticketed_step(reader_number()));
  for (const auto& [step, ticket] : Selection::Steps(selected().lacking())) {
    if (step >= lowest) break;
    if (may_get_its_parts(ticket)) return step;
  }
  return lowest;
}

Result<> QueueState::check_readers(std::string_view readers) {
  const auto& lists = assemblies.by_readers();
  const auto other =
      std::ranges::find_if(lists, [&](const auto& each) { return each.first != readers; });
  const auto count = [&](Item::State state) { return backlog.order().count(state); };
  using enum Item::State;
  if (other == lists.end() &&
      (readers.empty() || count(kArriving) + count(kReady) + count(kHeld) + count(kAside) == 0))
    return {};
  return fail(
      Errc::kInvalidArgument,
      "this handle has readers=[{}], but the queue has items that were put with readers=[{}]",
      readers, other == lists.end() ? "" : other->first);
}

Result<> QueueState::check_copies(bool single) const {
  if (assemblies.open_to_writers(!single) == 0) return {};
  return fail(Errc::kInvalidArgument,
              "the queue has unfinished items that were put {} copies=1, unlike this handle's",
              single ? "without" : "with");
}

void QueueState::note_dropped(std::string_view item) {
  if (dropped.size() < kMostDroppedNames) dropped.emplace_back(item);
}

void QueueState::set_led(const Heads& heads, const PartitionSet& turned, Time now,
                         Time leases_end) {
  assemblies.set_led(heads, turned, now);
  quota.adopt(heads);
  for (const AssemblyId id : reservations.set_led(heads, leases_end)) quota.follow(id);
}

void QueueState::catch_up(size_t& budget) {
  assemblies.catch_up(budget);
  backlog.catch_up(budget);
  if (dropping_below_ != 0) go_on_dropping(budget);
}

bool QueueState::prepare(bool by_step, size_t budget) {
  Backlog& items = holder().backlog;
  if (by_step) items.order_by_step();
  if (items.is_indexing()) items.catch_up(budget);
  return !items.is_indexing();
}

bool QueueState::is_changing_hands() {
  const auto is_behind = [](QueueState* each) { return each->backlog.is_changing_hands(); };
  return root().assemblies.is_changing_hands() || is_behind(&holder()) ||
         std::ranges::any_of(children, is_behind);
}

void QueueState::describe_seal(AssemblyId id) {
  const Assembly& assembly = *assemblies.find(id);
  for (const Assembly::Ticket& ticket : assembly.tickets) {
    Item* const item = find_ticket(id, ticket);
    if (item == nullptr) continue;
    item->parts_size = assembly.bytes;
    lane_of(ticket.reader)->backlog.set_step({id.partition, ticket.version}, *item, assembly.step);
  }
  if (assembly.is_finished()) spend(id);
  Item* seal = assembly.seal == 0 ? nullptr : backlog.find({id.partition, assembly.seal});
  if (seal == nullptr) return;
  seal->parts = std::max(assembly.names, 1U);
  seal->parts_size = assembly.bytes;
  backlog.set_step({id.partition, assembly.seal}, *seal, assembly.step);
}

void QueueState::drop_unfinished(uint64_t min_step, size_t budget) {
  if (min_step == 0) return;
  dropping_below_ = std::max(dropping_below_, min_step);
  go_on_dropping(budget);
}

// Once an item is begun, its parts say its step.
void QueueState::go_on_dropping(size_t& budget) {
  const uint64_t min_step = dropping_below_;
  if (selection) {
    for (const ItemId ticket : selected().below(min_step, budget)) drop_ticket(ticket);
  }
  Assemblies& items = selection ? root().assemblies : assemblies;
  const auto reader = selection ? std::optional(reader_number()) : std::nullopt;
  for (const AssemblyId id : items.drop_unfinished(min_step, budget, reader))
    note_dropped(items.find(id)->name());
  if (budget == 0) return;
  dropping_below_ = 0;
  if (selection) return;
  for (const AssemblyId id : reservations.wholly_below(min_step)) {
    const Assembly* begun = assemblies.find(id);
    if (begun != nullptr && (begun->names > 0 || !begun->coming.empty())) continue;
    if (assemblies.drop(id)) note_dropped(reservations.of(id)->name);
  }
}

std::vector<std::string> QueueState::take_dropped() {
  const auto first = dropped.end() - std::min<ptrdiff_t>(std::ssize(dropped), wire::kMaxTake);
  std::vector<std::string> names(std::make_move_iterator(first),
                                 std::make_move_iterator(dropped.end()));
  dropped.erase(first, dropped.end());
  return names;
}

void QueueState::spend(AssemblyId id) {
  if (reservations.empty()) return;
  reservations.spend(id);
  quota.follow(id);
}

wire::ItemPlace QueueState::place_of(AssemblyId id, uint64_t reservation) {
  const Assembly* assembly = assemblies.find(id);
  const bool is_placed = is_with_readers(id);
  return {.finished = assembly != nullptr && assembly->is_finished(),
          .renewed = is_placed && reservation == 0,
          .shared = is_placed || reservations.has_live(id, reservation),
          .room = std::max(assembly != nullptr ? assembly->bytes : 0,
                           reservations.of(id).value_or(Reservations::Summary{}).size)};
}

uint64_t QueueState::set_aside_for(AssemblyId id) {
  const uint64_t allowance = quota.allowance_of(id);
  return allowance - std::min(allowance, place_of(id, 0).room);
}

void QueueState::note_expiring(AssemblyId id) {
  const Assembly* assembly = assemblies.find(id);
  if (assembly == nullptr) return;
  for (const Assembly::Ticket& ticket : assembly->tickets) {
    Item* const item = find_ticket(id, ticket);
    if (item != nullptr && item->fate == Item::Fate::kUncounted) item->fate = Item::Fate::kExpired;
  }
  if (!assembly->was_sealed()) return;
  if (Item* seal = backlog.find({id.partition, assembly->seal})) seal->fate = Item::Fate::kExpired;
}

}  // namespace leasehold::queue
