// The part of QueueState that joins a queue, the lanes of its readers, and their selections.
#include <set>

#include "base/probe.h"
#include "queue/queue_state.h"

namespace leasehold::queue {

void QueueState::adopt(QueueState& child, const wire::ReaderName& its_name) {
  child.parent = this;
  children.push_back(&child);
  if (its_name.is_lane()) return;
  child.selection.emplace(its_name);
  if (children.size() == 1) backlog.order().watch(true);
  backlog.list_ready_items();
}

void QueueState::disown(QueueState& child) {
  std::erase(children, &child);
  if (children.empty()) backlog.order().watch(false);
}

QueueState* QueueState::lane_of(std::string_view reader) {
  const auto lane = std::ranges::find(children, reader, [&](const QueueState* each) {
    return each->name.substr(name.size() + kItemInfix.size());
  });
  return lane == children.end() ? nullptr : *lane;
}

Item* QueueState::find_ticket(AssemblyId id, const Assembly::Ticket& ticket) {
  QueueState* const lane = lane_of(ticket.reader);
  return lane == nullptr ? nullptr : lane->backlog.find({id.partition, ticket.version});
}

bool QueueState::is_with_readers(AssemblyId id) {
  const Assembly* const item = assemblies.find(id);
  return item != nullptr && item->has_readers() && item->complete();
}

// Whether a reader has the item and nothing more to take, and those yet to take it have nothing.
bool QueueState::readers_starve_beside(AssemblyId id, Time now) {
  const auto has_some = [&](QueueState* each) { return each->supply(now).ready > 0; };
  bool starves = false;
  for (const Assembly::Ticket& ticket : assemblies.find(id)->tickets) {
    const Item* const known = find_ticket(id, ticket);
    if (known == nullptr) continue;
    QueueState* const lane = lane_of(ticket.reader);
    const bool has_work =
        lane->children.empty() ? has_some(lane) : std::ranges::any_of(lane->children, has_some);
    if (lane->has_counted({id.partition, ticket.version}, now)) {
      starves = true;
    } else if (known->state == Item::State::kHeld || known->state == Item::State::kAside) {
      starves |= !has_work;
    } else if (has_work) {
      return false;
    }
  }
  return starves;
}

// An item is set aside if any reader has set it aside, and otherwise taken if any has it.
void QueueState::count_tickets(QueueStats& stats) {
  std::set<AssemblyId> counted;
  for (const auto& [state, field] : {std::pair(Item::State::kAside, &QueueStats::set_aside),
                                     std::pair(Item::State::kHeld, &QueueStats::taken)}) {
    uint64_t& count = stats.*field;
    for (QueueState* lane : children) {
      lane->backlog.order().each(state, [&](ItemId ticket) {
        const AssemblyId id{ticket.partition, lane->backlog.listed(ticket).assembly};
        if (!is_with_readers(id) || !assemblies.find(id)->led || !counted.insert(id).second) return;
        ++count;
        --stats.ready;
      });
    }
  }
  for (QueueState* lane : children) {
    const QueueStats its = lane->stats(used_at);
    stats.takers += its.takers;
    stats.delivered += its.delivered;
    stats.redelivered += its.redelivered;
    stats.oldest = std::max(stats.oldest, its.oldest);
  }
  stats.reserved = reservations.items_but([&](AssemblyId id) { return is_with_readers(id); });
}

AssemblyId QueueState::item_of(ItemId ticket) {
  return {ticket.partition, parent->backlog.find(ticket)->assembly};
}

void QueueState::review(ItemId ticket) {
  selection->remove(ticket);
  const Item* const known = parent->backlog.find(ticket);
  if (known == nullptr || known->state != Item::State::kReady) return;
  const Assembly* const item = root().assemblies.find(item_of(ticket));
  if (item != nullptr && due_ticket_with(*item, ticket.version) != nullptr)
    selection->add(ticket, *known, *item);
}

Selection& QueueState::selected() {
  for (const ItemId ticket : parent->backlog.order().take_changes()) {
    for (QueueState* each : parent->children) each->review(ticket);
  }
  return *selection;
}

bool QueueState::has_counted(ItemId ticket, Time now) {
  return std::ranges::any_of(children, [&](QueueState* each) {
    return each->quota.gathering().lacks_more_than(each->supply(now).ready, now) &&
           each->selected().is_fit(ticket);
  });
}

// It may if another reader can work on it, or if it has a reservation. Once a reader has given
// the item up, the missing part may be that reader's, unless writers are known to put its name.
// One that waits for the limit may need the room that only a take can make.
bool QueueState::may_get_its_parts(ItemId ticket) {
  QueueState& queue = root();
  const AssemblyId id = item_of(ticket);
  const Assembly* const item = queue.assemblies.find(id);
  if (item == nullptr || queue.quota.holds_back(id)) return false;
  bool may = !item->coming.empty();
  bool is_given_up = false;
  for (size_t number = 0; const Progress::Reader& reader : Progress::of(*item).readers) {
    const auto others = std::ranges::find(item->tickets, reader.name, &Assembly::Ticket::reader);
    const Item* const known =
        others == item->tickets.end() ? nullptr : queue.find_ticket(id, *others);
    const bool has_given_up = item->dropping[number++] || reader.has_dropped() ||
                              (known != nullptr && known->state == Item::State::kAside);
    is_given_up |= has_given_up;
    if (has_given_up || reader.end != nullptr || reader.name == selection->name().reader) continue;
    if (known == nullptr || known->state != Item::State::kReady || others->round != reader.round) {
      may = true;
      continue;
    }
    const std::vector<QueueState*>& takes = queue.lane_of(reader.name)->children;
    may |= takes.empty() || std::ranges::any_of(takes, [&](QueueState* each) {
             return each->selected().is_fit({id.partition, others->version});
           });
  }
  const auto is_a_writers_to_put = [&](const wire::ReaderName::Need& need) {
    return !Progress::of(*item).parts.contains(need.part) &&
           queue.assemblies.is_a_writers_name(need.part);
  };
  return may ||
         (queue.reservations.has_live(id, 0) &&
          (!is_given_up || std::ranges::any_of(selection->name().needs, is_a_writers_to_put)));
}

uint8_t QueueState::reader_number() const {
  return *wire::number_of_reader(selection->name().readers, selection->name().reader);
}

void QueueState::drop_ticket(ItemId ticket) {
  const AssemblyId id = item_of(ticket);
  const Assembly* const item = root().assemblies.find(id);
  const Assembly::Ticket* const due =
      item == nullptr ? nullptr : due_ticket_with(*item, ticket.version);
  parent->backlog.order().note_change(ticket);
  if (due == nullptr) return;
  LH_PROBE("queue.reader_dropped_an_item");
  note_dropped(item->name());
  root().assemblies.drop_for(id, *Progress::of(*item).turn_of(*due));
}

}  // namespace leasehold::queue
