#include "queue/assembler.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "queue/dismantler.h"
#include "queue/item_record.h"
#include "queue/joint_answer.h"
#include "queue/removal.h"
#include "queue/tickets.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

using cluster::Locked;
using wire::Status;
using Ending = Assembly::Ending;
using Queue = Registry::Queue;

// Tells an item whose receipt has found no room on some copy.
class ReceiptAnswer final : public cluster::Outlet {
 public:
  ReceiptAnswer(Registry& registry, std::string_view queue, AssemblyId id, cluster::Waiter next)
      : registry_(registry), queue_(queue), id_(id), next_(std::move(next)) {}

  void reply(uint32_t /*id*/, wire::Response response) override {
    if (replication::refused(response.status))
      registry_.with(queue_, [&](Queue& its, Time /*now*/) { its.assemblies.note_no_slot(id_); });
    next_.reply(std::move(response));
  }
  bool closed() const override { return false; }

 private:
  Registry& registry_;
  const std::string queue_;
  const AssemblyId id_;
  const cluster::Waiter next_;
};

// If a reader's last part went before the receipt came, a new head would give it the item again.
const std::string& part_to_spare(const Assembly& assembly) {
  const auto rank = [](const auto& each) {
    return std::pair<bool, const std::string&>(!each.second.addition.is_last(), each.second.key);
  };
  return std::ranges::max_element(assembly.parts, {}, rank)->second.key;
}

// A save can have an item that all readers have ended. Its load may then have stored only that.
bool was_read(const Assembly& assembly) {
  if (assembly.ending == Ending::kExpired) return !assembly.tickets.empty();
  return assembly.has_readers() && assembly.names > 0 && assembly.names >= assembly.wanted;
}

}  // namespace

// An item keeps the kind of hash that it was begun with, whichever release puts the rest.
wire::PartKey Assembler::as_begun(const Locked& at, const wire::PartKey& part) {
  if (part.has_readers()) return part;
  wire::PartKey other = part;
  other.weak_hash = !other.weak_hash;
  const std::string seal = wire::seal_key(other.queue, other.assembly());
  bool begun = has_receipt(at, Key(seal));
  registry_.with(other.queue, [&](Queue& queue, Time /*now*/) {
    const Assembly* assembly = queue.assemblies.find(other.assembly());
    begun |= assembly != nullptr &&
             (assembly->parts.empty() ||
              wire::PartKey::parse(assembly->parts.begin()->second.key)->item == other.item);
  });
  return begun ? other : part;
}

uint64_t Assembler::reserved_step(const wire::PartKey& part) {
  uint64_t step = wire::kNoStep;
  registry_.with(part.queue, [&](Queue& queue, Time /*now*/) {
    if (queue.reservations.empty()) return;
    if (const auto reserved = queue.reservations.of(part.assembly())) step = reserved->lowest_step;
  });
  return step;
}

bool Assembler::is_repeat(const Locked& at, std::string_view key) {
  const std::optional<wire::PartKey> given = wire::PartKey::parse(key);
  if (!given || !at.partition.ready || !at.role().is_head()) return false;
  const wire::PartKey part = as_begun(at, *given);
  if (part.assembly().partition != at.id) return false;
  const std::string seal = wire::seal_key(part.queue, part.assembly());
  if (has_receipt(at, Key(seal))) return !has_removal_receipt(at, Key(seal));
  bool stored = false;
  registry_.with(part.queue, [&](Queue& queue, Time /*now*/) {
    const Assembly* assembly = queue.assemblies.find(part.assembly());
    stored = assembly != nullptr && (assembly->has_readers() ? has_part(*assembly, part)
                                                             : assembly->parts.contains(part.name));
  });
  return stored;
}

bool Assembler::screen(const Locked& at, cluster::Upload& put) {
  using Kind = Assemblies::Admission::Kind;
  const wire::PartKey given = *wire::PartKey::parse(put.op.key);
  wire::PartKey begun = as_begun(at, given);
  const bool is_loaded = (put.op.id & wire::kLoadsBit) != 0;  // It has the step that it had.
  if (begun.step == wire::kNoStep && !begun.addition && !is_loaded)
    begun.step = reserved_step(begun);
  if (begun.weak_hash != given.weak_hash || begun.step != given.step) {
    const std::string key = begun.text();
    put.op.key = std::string_view(key);
    put.hash = hash_key(key);
    put.in_pieces = false;
  }
  const wire::PartKey part = *wire::PartKey::parse(put.op.key);
  const AssemblyId id{at.id, part.assembly().hash};
  const std::string seal_text = wire::seal_key(part.queue, id);
  const Key seal(seal_text);
  if (part.has_readers()) return Tickets(engine_, registry_).screen(at, put, part);
  Assemblies::Admission admission;
  if (!at.role().incomplete() && !has_inherited_writes(at.partition) &&
      at.pending_for(seal) == nullptr && !has_removal_receipt(at, seal)) {
    registry_.with(part.queue, [&](Queue& queue, Time /*now*/) {
      admission = has_receipt(at, seal)
                      ? Assemblies::Admission{.kind = Kind::kRepeated, .stored_as = seal_text}
                      : queue.assemblies.admit(id, part, put.op.key, pending_in(at));
      if (admission.kind == Kind::kRepeated) queue.assemblies.count_repeat();
    });
  }
  put.op.if_absent = true;
  const Key stored(admission.stored_as);
  if (admission.kind == Kind::kNew) return true;
  // The chain says that the key exists only once that is so on every copy.
  if (admission.kind == Kind::kRepeated && at.shard.readable(at.find(stored)) &&
      at.pending_for(stored) == nullptr) {
    LH_PROBE("queue.part_repeated");
    put.op.key = stored.text;
    put.hash = stored.hash;
    return true;
  }
  if (admission.kind == Kind::kLast) {
    put_with_seals(at, put, {&seal_text, 1});
  } else if (admission.kind == Kind::kOtherCount) {
    put.waiter.reply(
        Status::kInvalid, 0,
        fmt::format("the item was begun with parts={}, not {}", admission.wanted, part.parts));
  } else if (admission.kind == Kind::kOneTooMany) {
    put.waiter.reply(
        Status::kInvalid, 0,
        fmt::format("the item has all of its {} parts, under other names", admission.wanted));
  } else if (is_single(at.id) && at.role().incomplete()) {
    put.waiter.reply(Status::kBusy, 0,
                     "the item's name belongs to a node that is or was just down");
  } else {
    put.waiter.reply(Status::kBusy, 0, "the item's other parts are not settled yet");
  }
  return false;
}

bool Assembler::screen_item(const Locked& at, const cluster::Upload& put) {
  if ((put.op.id & wire::kLoadsBit) == 0) return true;
  const std::optional<AssemblyName> item = AssemblyName::of(put.op.key, at.id);
  return !item || Tickets(engine_, registry_).screen_saved(at, put, item->queue, item->id);
}

bool Assembler::has_ended(cluster::Context& context, std::string_view queue, AssemblyId id) {
  const Locked at = engine_.replica.lock(context, id.partition);
  const std::string seal = wire::seal_key(queue, id);
  return has_receipt(at, Key(seal)) && !has_removal_receipt(at, Key(seal));
}

Status Assembler::look_up(const Locked& at, std::string_view key) {
  return engine_.reads.contains(at.context, {key}).status;
}

bool Assembler::describe(const Locked& at, const wire::ItemKey& seal,
                         std::vector<wire::DeliveredPart>& parts) {
  std::vector<std::string> keys;
  registry_.with(seal.queue, [&](Queue& queue, Time /*now*/) {
    const Assembly* assembly = queue.assemblies.find({at.id, seal.id});
    if (assembly != nullptr && assembly->complete()) keys = assembly->newest_keys();
  });
  bool all = !keys.empty();
  parts.reserve(keys.size());
  for (std::string& key : keys) {  // Each lookup has a part that is in doubt sent on.
    all &= look_up(at, key) == Status::kOk;
    const store::Object object = at.find(Key(key));
    all &= at.shard.readable(object);
    if (!all) continue;
    parts.push_back({std::move(key)});
    cluster::describe_for_reader(at.shard, object, parts.back().grant);
  }
  return all;
}

Assembler::Step Assembler::next_step(const Locked& at, Queue& queue, AssemblyId id,
                                     const Key& seal) {
  using Kind = Step::Kind;
  const Assembly* assembly = queue.assemblies.settle(id, pending_in(at));
  if (assembly == nullptr || !assembly->led) return {};
  if (!at.partition.ready || !at.role().is_head() || at.role().incomplete() ||
      at.pending_for(seal) != nullptr)
    return {Kind::kWait};
  const bool ended = has_receipt(at, seal);
  if (assembly->has_readers() && !ended && assembly->ending == Ending::kNone) {
    if (Step step = ticket_step(at, queue, id); assembly->ending == Ending::kNone) return step;
  }
  if (!assembly->coming.empty()) return {Kind::kWait};
  const bool sealed = !ended && at.shard.readable(at.find(seal));
  if (assembly->ending != Ending::kNone) queue.note_expiring(id);
  if (ended || (assembly->ending != Ending::kNone && !assembly->wants_receipt)) {
    Step step{Kind::kRemove, assembly->all_keys()};
    if (step.keys.empty() && (sealed || assembly->removed)) step.keys.emplace_back(seal.text);
    queue.assemblies.note_receipt(id);
    return step;
  }
  if (assembly->ending != Ending::kNone) {
    if (sealed || assembly->parts.empty() || !queue.assemblies.take_no_slot(id))
      return {.kind = Kind::kLeaveReceipt, .owner = was_read(*assembly) ? kOwnerOfAReadItem : 0};
    // Some copy has no slot for it. Keys order the parts by step, so the item keeps its own.
    LH_PROBE("queue.part_made_way_for_a_receipt");
    return {Kind::kRemove, {part_to_spare(*assembly)}};
  }
  if (sealed == assembly->complete()) return {};
  if (sealed) return {Kind::kRemove, {std::string(seal.text)}};
  const auto is_there = [&](const auto& each) {
    return at.shard.readable(at.find(Key(each.second.key)));
  };
  return {std::ranges::all_of(assembly->parts, is_there) ? Kind::kSeal : Kind::kWait,
          {assembly->parts.begin()->second.key}};
}

Assembler::Step Assembler::ticket_step(const Locked& at, Queue& queue, AssemblyId id) {
  Tickets::Plan plan = Tickets(engine_, registry_).plan(at, queue, id);
  if (plan.ending != Ending::kNone) queue.assemblies.end(id, plan.ending);
  if (plan.looks_again) queue.assemblies.look_again(id);
  const bool has_writes = !plan.to_remove.empty() || !plan.to_put.empty();
  return {plan.awaits_writes ? Step::Kind::kWait
          : has_writes       ? Step::Kind::kTickets
                             : Step::Kind::kNone,
          std::move(plan.to_remove), std::move(plan.to_put)};
}

// Room can be had only with no shard locked, and the item may change meanwhile.
void Assembler::write_tickets(cluster::Context& context, AssemblyId id, const Step& step,
                              absl::FunctionRef<cluster::Waiter()> waiter) {
  for (const std::string& key : step.to_put) {
    std::optional<store::Room> room = empty_room(engine_.replica, context);
    const Locked at = engine_.replica.lock(context, id.partition);
    if (Tickets(engine_, registry_).is_due(at, key))
      put_seal(at, key, {}, std::move(room), waiter());
  }
}

auto Assembler::tend(cluster::Context& context, std::string_view queue, AssemblyId id,
                     absl::FunctionRef<cluster::Waiter()> waiter) -> Step::Kind {
  using Kind = Step::Kind;
  const std::string seal_text = wire::seal_key(queue, id);
  const Key seal(seal_text);
  std::optional<store::Room> room = empty_room(engine_.replica, context);
  const Locked at = engine_.replica.lock(context, id.partition);
  Step step;
  registry_.with(queue, [&](Queue& its, Time /*now*/) { step = next_step(at, its, id, seal); });
  if (step.kind == Kind::kSeal) {
    LH_PROBE("queue.sealed_late");
    // Each part of an item that is being loaded has the item's state.
    const store::Object part = at.find(Key(step.keys[0]));
    put_seal(at, seal.text,
             has_record(part) ? replication::deliveries_in(part.terms(), at.shard.now())
                              : wire::Deliveries{},
             std::move(room), waiter());
  } else if (step.kind == Kind::kLeaveReceipt) {
    submit(at, own_request(at, seal.text), Receipt{.owner = step.owner, .room = std::move(room)},
           {std::make_shared<ReceiptAnswer>(registry_, queue, id, waiter())});
  } else if (step.kind == Kind::kTickets ||
             (step.kind == Kind::kRemove &&
              (!has_receipt(at, seal) || look_up(at, seal.text) == Status::kAbsent))) {
    // A receipt reads as a miss only once it is on every copy.
    for (const std::string& key : step.keys) {
      if (at.pending_for(Key(key)) == nullptr) submit(at, own_request(at, key), {}, waiter());
    }
    write_tickets(context, id, step, waiter);
  }
  return step.kind;
}

void Assembler::tend_now(cluster::Context& context, const wire::Tend& request,
                         cluster::Waiter waiter) {
  JointAnswer answer(std::move(waiter));
  wire::Tended tended;
  for (const AssemblyId id : request.items) {
    const Step::Kind taken = tend(context, request.queue, id, [&] { return answer.other(); });
    tended.again |= taken == Step::Kind::kWait || taken == Step::Kind::kLeaveReceipt;
  }
  context.guard.unlock();
  answer.own().reply_to<wire::Tend>(tended);
}

void Assembler::tick(cluster::Context& context) {
  for (const auto& [queue, ids] : registry_.take_changed_assemblies()) {
    for (const AssemblyId id : ids) {
      if (tend(context, queue, id, [] { return cluster::Waiter{}; }) != Step::Kind::kNone)
        registry_.with(queue, [&](Queue& its, Time /*now*/) { its.assemblies.look_again(id); });
    }
  }
  context.guard.unlock();
}

}  // namespace leasehold::queue
