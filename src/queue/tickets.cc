#include "queue/tickets.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "queue/removal.h"

namespace leasehold::queue {
namespace {

using wire::Addition;
using wire::PartKey;
using wire::Status;

// A put is stored as it is, is answered as a repeat of `stored_as`, or is refused.
struct Ruling {
  Status refusal = Status::kOk;
  std::string why;
  std::string stored_as;
};

Ruling not_settled() { return {Status::kBusy, "the item's other parts are not settled yet"}; }

Ruling too_late_to_load(const PartKey& part) {
  LH_PROBE("queue.load_met_a_given_item");
  return {Status::kInvalid,
          fmt::format("a writer has put parts of an item of '{}' during the load, and readers may "
                      "have had it without its saved ones",
                      part.queue)};
}

bool any_coming(const Assembly& item, absl::FunctionRef<bool(const PartKey&)> test) {
  return std::ranges::any_of(item.coming,
                             [&](const auto& each) { return test(*PartKey::parse(each.second)); });
}

bool is_ending_its_turn(const Assembly& item, uint8_t reader) {
  return any_coming(item, [&](const PartKey& other) {
    return other.addition.is_last() && other.addition.reader == reader;
  });
}

// The names that takers will be given if that part is stored.
std::vector<std::string_view> names_shown_by(const Assembly& item, const PartKey& part) {
  std::vector<std::string_view> names;
  if (part.addition.kind == Addition::Kind::kStaged) return names;
  if (!part.name.empty()) names.push_back(part.name);
  for (const auto& [name, staged] : item.parts) {
    if (part.addition && staged.addition.id == part.addition.id) names.emplace_back(name);
  }
  return names;
}

const Assembly::Part* stored_as(const Assembly& item, const PartKey& part) {
  if (!part.addition) {
    const auto& shown = Progress::of(item).parts;
    const auto found = shown.find(part.name);
    return found == shown.end() ? nullptr : found->second;
  }
  const auto [first, end] = item.parts.equal_range(part.name);
  const auto own = std::find_if(
      first, end, [&](const auto& each) { return each.second.addition.id == part.addition.id; });
  return own == end ? nullptr : &own->second;
}

Ruling rule_on_names(const Assembly& item, const PartKey& part) {
  const auto& shown = Progress::of(item).parts;
  const std::vector<std::string_view> names = names_shown_by(item, part);
  for (const std::string_view name : names) {
    if (shown.contains(name))
      return {Status::kInvalid, fmt::format("the item has a part named '{}' already", name)};
  }
  const auto has_one = [&](const PartKey& other) {
    const std::vector<std::string_view> others = names_shown_by(item, other);
    return std::ranges::find_first_of(others, names) != others.end();
  };
  if (any_coming(item, has_one)) return not_settled();
  if (!names.empty() && shown.size() + names.size() > wire::kMaxParts)
    return {Status::kInvalid, fmt::format("an item has up to {} parts", wire::kMaxParts)};
  return {};
}

// What a writer has given as the item's `parts`, or 0.
uint32_t count_said(const Assembly& item) {
  for (const auto& [name, part] : item.parts) {
    if (!part.addition && !part.counted && part.wanted > 0) return part.wanted;
  }
  for (const auto& [name, key] : item.coming) {
    const PartKey part = *PartKey::parse(key);
    if (!part.addition && !part.counted && part.parts > 0) return part.parts;
  }
  return 0;
}

// A load raises the count to that of the saved parts, so a lower one may be the writers' own.
Ruling rule_on_count(const Assembly& item, const PartKey& part) {
  const uint32_t said = part.parts == 0 ? 0 : count_said(item);
  if (said == 0 || said == part.parts || (part.parts < said && item.complete())) return {};
  return {Status::kInvalid,
          fmt::format("the item was begun with parts={}, not {}", said, part.parts)};
}

Ruling rule_on_lease(Registry::Queue& queue, const Assembly& item, const PartKey& part) {
  const Addition& addition = part.addition;
  const Progress& progress = Progress::of(item);
  if (item.readers != part.readers || addition.reader >= progress.readers.size())
    return {Status::kExists};
  const Progress::Reader& reader = progress.readers[addition.reader];
  if (reader.end != nullptr) return {.stored_as = reader.end->key};
  if (item.dropping[addition.reader] || is_ending_its_turn(item, addition.reader))
    return not_settled();
  const Assembly::Ticket* const ticket = ticket_with(item, addition.ticket);
  const Item* const known = ticket != nullptr && progress.turn_of(*ticket) == addition.reader
                                ? queue.find_ticket(part.assembly(), *ticket)
                                : nullptr;
  if (addition.claim == 0) return {known != nullptr ? Status::kOk : Status::kExists};
  const wire::Standing standing =
      known != nullptr ? known->standing_of(addition.claim) : wire::Standing::kEnded;
  if (standing == wire::Standing::kLive) return {};
  if (standing == wire::Standing::kUnsure) return not_settled();
  LH_PROBE("queue.addition_after_its_lease");
  return {Status::kLeaseInvalid, wire::kClaimEnded};
}

// The item's tickets, if it lacks them and that writer's part makes it ready.
std::vector<std::string> first_tickets(const Assembly& item, const PartKey& part) {
  size_t names = item.names;
  uint32_t wanted = item.names > 0 ? item.wanted : 0;
  for (const auto& [name, key] : item.coming) {
    const PartKey coming = *PartKey::parse(key);
    names += coming.addition ? 0 : 1;
    wanted = std::max(wanted, coming.addition ? 0 : coming.parts);
  }
  std::vector<std::string> keys;
  if (item.complete() || !item.tickets.empty() || names != std::max(wanted, 1U)) return keys;
  const std::bitset<wire::kMaxReaders> ended = item.ended_readers();
  for (size_t number = 0; const std::string_view reader : wire::split_readers(part.readers)) {
    if (!ended[number++]) keys.push_back(wire::ticket_key(part.queue, reader, part.assembly(), 0));
  }
  return keys;
}

// The tickets and the marks of drops that the item lacks.
std::vector<std::string> keys_to_put(std::string_view queue, AssemblyId id, const Assembly& item) {
  std::vector<std::string> keys;
  const Progress& progress = Progress::of(item);
  for (uint8_t number = 0; item.is_open() && number < progress.readers.size(); ++number) {
    const Progress::Reader& reader = progress.readers[number];
    if (reader.end != nullptr || is_ending_its_turn(item, number)) continue;
    const auto is_its_own = [&](const auto& ticket) { return progress.turn_of(ticket) == number; };
    if (item.dropping[number]) {
      keys.push_back(PartKey::end_mark(queue, id, Addition::Kind::kDropped, number).text());
    } else if (item.complete() && std::ranges::none_of(item.tickets, is_its_own)) {
      keys.push_back(wire::ticket_key(queue, reader.name, id, reader.round));
    }
  }
  return keys;
}

// A load stores tickets after all parts, so until then any ticket is a head's.
bool is_given_out(const cluster::Locked& at, const PartKey& part, const Assembly& item) {
  return !item.tickets.empty() ||
         std::ranges::any_of(keys_to_put(part.queue, part.assembly(), item), pending_in(at));
}

Ruling rule_on(const cluster::Locked& at, Registry::Queue& queue, const PartKey& part,
               bool is_loaded) {
  const Assembly* const item = queue.assemblies.settle(part.assembly(), pending_in(at));
  if (item == nullptr) return {part.addition && !is_loaded ? Status::kExists : Status::kOk};
  if (item->ending != Assembly::Ending::kNone) return not_settled();
  if (!part.addition && !item->name().empty() && item->readers != part.readers)
    return {Status::kInvalid, "the item was begun with other readers"};
  if (const Assembly::Part* stored = stored_as(*item, part)) return {.stored_as = stored->key};
  if (is_loaded) return is_given_out(at, part, *item) ? too_late_to_load(part) : Ruling{};
  Ruling ruling = part.addition ? rule_on_lease(queue, *item, part) : rule_on_count(*item, part);
  if (ruling.refusal != Status::kOk || !ruling.stored_as.empty()) return ruling;
  if (part.addition.is_last()) {
    // The rest went when its lease lapsed, though the taker has taken that up again.
    const auto is_its_own = [&](const Assembly::Part* each) {
      return each->addition.id == part.addition.id;
    };
    if (std::ranges::count_if(Progress::of(*item).staged, is_its_own) + 1 != part.parts)
      return {Status::kLeaseInvalid, wire::kClaimEnded};
  }
  return rule_on_names(*item, part);
}

Ruling rule_on_ended(const cluster::Locked& at, const Key& seal, const PartKey& part,
                     bool is_loaded) {
  if (is_loaded && Receipt{.owner = kOwnerOfAReadItem}.is(at.find(seal)))
    return too_late_to_load(part);
  return {.stored_as = std::string(seal.text)};
}

Item::Fate fate_of(const Progress& progress, const Assembly::Ticket& ticket) {
  const auto reader = std::ranges::find(progress.readers, ticket.reader, &Progress::Reader::name);
  if (reader == progress.readers.end() || reader->end == nullptr) return Item::Fate::kUncounted;
  return reader->has_dropped() ? Item::Fate::kDropped : Item::Fate::kDone;
}

void store_under(const Key& key, cluster::Upload& put) {
  put.op.key = key.text;
  put.hash = key.hash;
  put.in_pieces = false;
}

bool can_rule(const cluster::Locked& at, const Key& seal) {
  return at.partition.ready && at.role().is_head() && !at.role().incomplete() &&
         !has_inherited_writes(at.partition) && at.pending_for(seal) == nullptr;
}

}  // namespace

bool has_part(const Assembly& item, const PartKey& part) {
  return stored_as(item, part) != nullptr;
}

bool screen_taking_back(const cluster::Locked& at, Registry& registry,
                        const cluster::Upload& remove, const PartKey& addition) {
  const std::string seal_text = wire::seal_key(addition.queue, addition.assembly());
  const Key seal(seal_text);
  Ruling ruling = not_settled();
  if (can_rule(at, seal)) {
    ruling =
        has_receipt(at, seal) ? rule_on_ended(at, seal, addition, /*is_loaded=*/true) : Ruling{};
    registry.with(addition.queue, [&](Registry::Queue& queue, Time /*now*/) {
      const Assembly* const item = queue.assemblies.find(addition.assembly());
      if (item != nullptr && is_given_out(at, addition, *item)) ruling = too_late_to_load(addition);
    });
  }
  if (ruling.refusal != Status::kOk) remove.waiter.reply(ruling.refusal, 0, ruling.why);
  return ruling.refusal == Status::kOk;
}

bool Tickets::is_being_loaded(std::string_view queue) const {
  return engine_.prefix_locks.is_changing(wire::queue_prefix(queue), engine_.replica.clock().now());
}

// A load stores an item's parts one by one, and they say nothing until all are there.
bool Tickets::may_lack_saved_parts(std::string_view queue) const {
  return engine_.prefix_locks.may_be_changing(wire::queue_prefix(queue),
                                              engine_.replica.clock().now());
}

// With a ticket, an item has all of its saved parts, and may end. A removal would miss its receipt.
bool Tickets::must_wait(std::string_view queue, const Assembly& item) const {
  if (item.tickets.empty()) return may_lack_saved_parts(queue);
  return engine_.prefix_locks.is_being_removed(wire::queue_prefix(queue),
                                               engine_.replica.clock().now());
}

bool Tickets::screen(const cluster::Locked& at, cluster::Upload& put, const PartKey& part) {
  const AssemblyId id = part.assembly();
  const std::string seal_text = wire::seal_key(part.queue, id);
  const Key seal(seal_text);
  const bool is_loaded = (put.op.id & wire::kLoadsBit) != 0;
  const std::string key =
      wire::is_end_mark(put.op.key)
          ? PartKey::end_mark(part.queue, id, part.addition.kind, part.addition.reader).text()
          : std::string(put.op.key.view());
  std::vector<std::string> tickets;
  Ruling ruling = not_settled();
  if (can_rule(at, seal) && !has_removal_receipt(at, seal)) {
    const bool issues_tickets = !part.addition && !is_loaded && !may_lack_saved_parts(part.queue);
    registry_.with(part.queue, [&](Registry::Queue& queue, Time /*now*/) {
      ruling = has_receipt(at, seal) ? rule_on_ended(at, seal, part, is_loaded)
                                     : rule_on(at, queue, part, is_loaded);
      if (ruling.refusal != Status::kOk) return;
      if (!ruling.stored_as.empty())
        return part.addition ? void() : queue.assemblies.count_repeat();
      queue.assemblies.expect(id, key);
      if (issues_tickets) tickets = first_tickets(*queue.assemblies.find(id), part);
    });
  }
  put.op.if_absent = true;
  if (ruling.refusal == Status::kOk && ruling.stored_as.empty()) {
    if (key != put.op.key.view()) store_under(Key(key), put);
    if (!tickets.empty()) put_with_seals(at, put, tickets);
    return tickets.empty();
  }
  // The chain says that the key exists only once that is so on every copy, and it knows a retry.
  if (const Key stored(ruling.stored_as); ruling.refusal == Status::kOk) {
    if (at.shard.readable(at.find(stored)) && at.pending_for(stored) == nullptr) {
      store_under(stored, put);
      return true;
    }
    ruling = not_settled();
  }
  // An earlier attempt may have been stored, and have gone with the item.
  if (ruling.refusal == Status::kExists && put.op.first_floor != 0)
    ruling = {Status::kLeaseInvalid, "the item has gone"};
  put.waiter.reply(ruling.refusal, 0, ruling.why);
  return false;
}

bool Tickets::screen_saved(const cluster::Locked& at, const cluster::Upload& put,
                           std::string_view queue, AssemblyId id) {
  if (wire::is_ticket(put.op.key)) {
    // The head has issued it while the loader was silent.
    const store::Object issued = at.find(put.key());
    if (put.op.deliveries.count == 0 || !at.shard.readable(issued)) return true;
    const wire::Passed count{
        .lease = {.item = {at.id, issued.version()}, .deliveries = put.op.deliveries.count},
        .max_deliveries = put.op.deliveries.limit};
    registry_.with(wire::ItemKey::parse(put.op.key)->queue,
                   [&](Registry::Queue& lane, Time now) { lane.backlog.inherit(count, now); });
    return true;
  }
  // A receipt would end the item that a writer has put under that name meanwhile.
  Ruling ruling = can_rule(at, put.key()) ? Ruling{} : not_settled();
  if (ruling.refusal == Status::kOk && !has_receipt(at, put.key())) {
    registry_.with(queue, [&](Registry::Queue& its, Time /*now*/) {
      if (const Assembly* const item = its.assemblies.settle(id, pending_in(at)))
        ruling = item->parts.empty() ? not_settled() : Ruling{Status::kExists};
    });
  }
  if (ruling.refusal != Status::kOk) put.waiter.reply(ruling.refusal, 0, ruling.why);
  return ruling.refusal == Status::kOk;
}

bool Tickets::describe(const cluster::Locked& at, std::string_view selection,
                       const Backlog::Picked& ticket, std::vector<wire::DeliveredPart>& parts) {
  const std::string_view name = wire::root_of(selection);
  const AssemblyId id{at.id, ticket.item.assembly};
  const std::string seal = wire::seal_key(name, id);
  if (!can_rule(at, Key(seal)) || has_receipt(at, Key(seal)) || is_being_loaded(name)) return false;
  std::vector<std::string> lasts;
  registry_.with(selection, [&](Registry::Queue& queue, Time /*now*/) {
    const Assembly* item = queue.root().assemblies.settle(id, pending_in(at));
    const Assembly::Ticket* due =
        item == nullptr ? nullptr : due_ticket_with(*item, ticket.id.version);
    if (due == nullptr || !queue.selection ||
        is_ending_its_turn(*item, *Progress::of(*item).turn_of(*due)))
      return;
    for (const Assembly::Part* part : queue.selection->parts_of(*item))
      parts.push_back({part->key});
    for (const Assembly::Part* last : Progress::of(*item).lasts) lasts.push_back(last->key);
  });
  // Each lookup has a part that is in doubt sent on.
  const auto is_sure = [&](const std::string& key) {
    return engine_.reads.contains(at.context, {key}).status == Status::kOk &&
           at.shard.readable(at.find(Key(key)));
  };
  bool all = !parts.empty();
  for (const std::string& key : lasts) all &= is_sure(key);
  for (wire::DeliveredPart& part : parts) {
    all &= is_sure(part.key);
    if (all) cluster::describe_for_reader(at.shard, at.find(Key(part.key)), part.grant);
  }
  return all;
}

Tickets::Plan Tickets::plan(const cluster::Locked& at, Registry::Queue& queue, AssemblyId id) {
  const Assembly& item = *queue.assemblies.find(id);
  const bool is_loading = is_being_loaded(queue.name);
  if (has_inherited_writes(at.partition) || must_wait(queue.name, item))
    return {.looks_again = true};
  const Progress& progress = Progress::of(item);
  Plan plan{.looks_again = is_loading};
  if (!is_loading) plan.to_put = keys_to_put(queue.name, id, item);
  for (const Assembly::Ticket& ticket : item.tickets) {
    if (item.names > 0 ? progress.turn_of(ticket).has_value() : !item.coming.empty()) continue;
    plan.to_remove.push_back(ticket.key);
    if (Item* known = queue.find_ticket(id, ticket)) known->fate = fate_of(progress, ticket);
  }
  for (const Assembly::Part* part : progress.staged) {
    if (item.names == 0) break;  // A load stores all additions before the writers' parts.
    const Assembly::Ticket* const ticket = due_ticket_with(item, part->addition.ticket);
    const Item* const known = ticket == nullptr ? nullptr : queue.find_ticket(id, *ticket);
    if (is_ending_its_turn(item, part->addition.reader) ||
        (known != nullptr && known->standing_of(part->addition.claim) != wire::Standing::kEnded)) {
      plan.looks_again = true;
    } else {
      LH_PROBE("queue.staged_part_removed");
      plan.to_remove.push_back(part->key);
    }
  }
  plan.looks_again |= !item.coming.empty();
  plan.awaits_writes = std::ranges::any_of(plan.to_put, pending_in(at));
  const auto has_ended = [](const Progress::Reader& reader) { return reader.end != nullptr; };
  if (!progress.readers.empty() && std::ranges::all_of(progress.readers, has_ended)) {
    plan.ending = std::ranges::any_of(progress.readers, &Progress::Reader::has_dropped)
                      ? Assembly::Ending::kDropped
                      : Assembly::Ending::kDone;
  }
  return plan;
}

bool Tickets::is_due(const cluster::Locked& at, std::string_view key) {
  const std::string_view name = wire::root_of(key);
  const std::optional<PartKey> mark = PartKey::parse(key);
  const AssemblyId id = mark ? mark->assembly() : AssemblyId{at.id, wire::ItemKey::parse(key)->id};
  const std::string seal = wire::seal_key(name, id);
  if (!can_rule(at, Key(seal)) || has_receipt(at, Key(seal)) || at.pending_for(Key(key)) != nullptr)
    return false;
  bool is_due = false;
  registry_.with(name, [&](Registry::Queue& queue, Time /*now*/) {
    const Assembly* item = queue.assemblies.find(id);
    is_due = item != nullptr && std::ranges::count(keys_to_put(name, id, *item), key) > 0;
    if (is_due && mark) queue.assemblies.expect(id, key);
  });
  return is_due;
}

}  // namespace leasehold::queue
