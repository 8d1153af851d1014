#include "queue/service.h"

#include "base/prefixed.h"
#include "base/probe.h"
#include "queue/dismantler.h"
#include "queue/item_record.h"
#include "queue/tickets.h"

namespace leasehold::queue {
namespace {

using cluster::Locked;
using wire::Status;
using Queue = Registry::Queue;

constexpr Duration kBetweenSlices = 1ms;  // Clients have the queues to themselves meanwhile.
constexpr Duration kWithheldFor = 50ms;
constexpr Duration kOutgrownFor = 2 * wire::kLongestWaitForATurn;  // Its writer says so after each.
constexpr Duration kLongestTick = 500ms;
constexpr Duration kTimeToCatchUp = 2s;
constexpr const char* kLapsed = "the node's membership has lapsed";

void refuse(const cluster::Waiter& waiter, const Error& error) {
  waiter.reply(error.code == Errc::kUnavailable ? Status::kBusy : Status::kInvalid, 0,
               error.message);
}

// It is all zeros if there is none.
JobRecord job_of_queue(cluster::Engine& engine, std::string_view name) {
  const auto jobs = engine.jobs.current();
  const JobRecord* job = job_of(jobs->records, wire::queue_prefix(name));
  return job != nullptr ? *job : JobRecord{};
}

std::optional<wire::PartKey> part_in(const store::Shard& shard, store::Object object) {
  const std::optional<wire::PartKey> key = wire::PartKey::parse(object.key());
  const bool is_part = key && is_item(object) &&
                       shard.partition_of(hash_key(object.key())) == key->assembly().partition;
  return is_part ? key : std::nullopt;
}

bool has_receipt(const store::Shard& shard, std::string_view queue, AssemblyId item) {
  const std::string key = wire::seal_key(queue, item);
  const store::Object seal = shard.find(Key(key));
  return shard.readable(seal) && cluster::is_receipt(seal);
}

// How long ago its ttl has ended, if it has.
std::optional<Duration> overdue_by(const store::Shard& shard, store::Object object) {
  const int64_t deadline = object.has(store::kHasTerms) ? int64_t{object.terms().deadline} : 0;
  const Duration overdue = shard.now() - Time(deadline);
  return deadline != 0 && overdue >= 0s ? std::optional(overdue) : std::nullopt;
}

}  // namespace

void Service::observe(store::Options& options) {
  options.needs_expired = std::bind_front(&Service::needs_expired, this);
  options.on_kept = [this](const store::Shard& shard, store::Object object, bool live) {
    const std::optional<wire::ItemKey> key = wire::ItemKey::parse(object.key());
    if (!key) return observe_part(shard, object, live);
    const ItemId id{shard.partition_of(hash_key(object.key())), object.version()};
    if (cluster::is_receipt(object)) receipts_.observe(id, object, live);
    if (cluster::is_receipt(object) && key->seal)
      registry_.note_receipt(*key, id.partition, object, live);
    if (!is_item(object)) return;
    live ? registry_.add(*key, id, object, shard.now())
         : registry_.remove(*key, id, !shard.readable(object));
    if (key->standby) standbys_.observe(id, object, live);
  };
}

void Service::observe_part(const store::Shard& shard, store::Object object, bool live) {
  const std::optional<wire::PartKey> key = part_in(shard, object);
  if (!key) return observe_reservation(shard, object, live);
  if (live) return registry_.add_part(*key, object);
  if (const auto overdue = overdue_by(shard, object))
    registry_.note_expired(*key, object, *overdue);
  registry_.remove_part(*key, object);
}

void Service::observe_reservation(const store::Shard& shard, store::Object object, bool live) {
  const std::optional<wire::ReservationKey> key = wire::ReservationKey::parse(object.key());
  if (!key || shard.partition_of(hash_key(object.key())) != key->assembly().partition) return;
  registry_.note_reservation(*key, live, live && has_receipt(shard, key->queue, key->assembly()));
}

// A node that has stood still first reads the renewals that have come meanwhile.
void Service::remove_ended_reservations(Context& context) {
  const Time now = clock_.now();
  if (const Duration away = now - std::exchange(last_tick_, now); away > kLongestTick)
    caught_up_at_ = now + std::min(away, kTimeToCatchUp);
  if (now < caught_up_at_) return;
  for (const auto& [partition, key] : registry_.take_ended_reservations()) {
    const Locked at = engine_->replica.lock(context, partition);
    if (at.partition.ready && at.role().is_head() && at.pending_for(Key(key)) == nullptr)
      submit(at, own_request(at, key), {}, {});
  }
  context.guard.unlock();
}

// Until its item has a receipt, an expired part is all that would tell a new process of the name.
bool Service::needs_expired(const store::Shard& shard, store::Object object) {
  const std::optional<wire::PartKey> key = part_in(shard, object);
  if (!key || has_receipt(shard, key->queue, key->assembly())) return false;
  const Duration overdue = *overdue_by(shard, object);
  return registry_.note_expired(*key, object, overdue) && overdue < wire::kReceiptLasts;
}

void Service::attach(cluster::Engine& engine) {
  engine_ = &engine;
  engine.queues = this;
  store::Store& store = engine.replica.store();
  store::NodeState& state = store.state();
  store::NodeState& singles = store.single_state();
  registry_.attach({state.unbriefed, singles.unbriefed},
                   {{state.highest_deliveries, state.named_deliveries},
                    {singles.highest_deliveries, singles.named_deliveries}},
                   Duration(state.longest_span), store.follows_an_upgrade());
  registry_.tell_jobs_by(
      [&engine](std::string_view name) { return job_of_queue(engine, name).nonce; });
  if (!engine.replica.alone()) return;
  PartitionMap map = lone_map(engine.replica.self(), engine.replica.has_singles());
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    if (store.state().is_damaged(store::shard_of(id))) map.partitions[id].chain.clear();
  }
  adopt(map);
}

void Service::adopt(const PartitionMap& map) {
  registry_.note_settled(SettledVersions(engine_->replica.first_unsettled()));
  const Heads heads = registry_.adopt(map, engine_->replica.self(), lease_time());
  standbys_.adopt(heads, map.lost_partitions + map.lost_singles);
  receipts_.adopt(heads);
  send_briefings();
}

void Service::send_briefings() {
  registry_.send_briefings([this](const wire::Briefed& word) {
    return engine_->replica.awaits_earlier_removes(word.partition, word.term);
  });
}

void Service::tick(Context& context) {
  context.guard.unlock();
  if (registry_.tick()) engine_->tick_within(kBetweenSlices);
  send_briefings();
  follow_up(context);
  assembler().tick(context);
  remove_ended_reservations(context);
  standbys_.tick(*engine_, context, clock_.now());
  receipts_.tick(*engine_, context);
}

// The ticks stand still while the process does, and a client's estimate of them does not.
void Service::shut_out(std::string_view prefix) {
  const cluster::Replica& replica = engine_->replica;
  const uint64_t ticks = replica.ticks();
  fence_.raise(
      prefix, ticks + cluster::Replica::ticks_in(replica.time_since(ticks, replica.clock().now())));
  registry_.end_waits(prefix);
}

std::vector<store::ItemState> Service::item_states(PartitionId partition, std::string_view prefix) {
  std::vector<store::ItemState> states;
  registry_.add_states(partition, prefix, states);
  receipts_.add_states(partition, states);
  return states;
}

// The chain takes no notice of a value that it has already, but the layer's count may be higher.
void Service::merge_count(const Locked& at, const cluster::Operation& restored) {
  const std::optional<wire::ItemKey> key = wire::ItemKey::parse(restored.key);
  if (!key) return;
  const wire::Passed count{
      .lease = {.item = {at.id, restored.version}, .deliveries = restored.deliveries.count},
      .max_deliveries = restored.deliveries.limit};
  registry_.with(key->queue, [&](Queue& queue, Time now) { queue.backlog.inherit(count, now); });
}

void Service::follow_remove(const Locked& at, const cluster::Operation& remove) {
  if (!wire::is_seal(remove.key)) return;
  const wire::ItemKey seal = *wire::ItemKey::parse(remove.key);
  registry_.with(seal.queue, [&](Queue& queue, Time /*now*/) {
    queue.assemblies.note_name_freed({at.id, seal.id});
  });
}

bool Service::screen(const Locked& at, cluster::Upload& write) {
  cluster::Operation& op = write.op;
  if (op.origin == cluster::Origin::kRestore && op.deliveries.count > 0) merge_count(at, op);
  if (op.origin == cluster::Origin::kChain && op.kind == cluster::Kind::kRemove)
    follow_remove(at, op);
  if (op.origin != cluster::Origin::kClient) return true;
  const bool is_part = wire::PartKey::parse(op.key).has_value();
  if ((!is_part && !wire::ItemKey::parse(op.key)) || !at.partition.ready || !at.role().is_head() ||
      op.term != at.role().term)
    return true;
  if (op.kind == cluster::Kind::kRemove) {
    if (std::optional<AssemblyName> item = AssemblyName::of(op.key, at.id))
      return Dismantler(registry_, *std::move(item)).screen(at, write);
    return is_part || screen_remove(at, write);
  }
  const Version first = first_version(op.term);
  const std::optional<uint64_t> height =
      fence_.refuses(op.key, op.floor - std::min(op.floor, first));
  if (!height)
    return screen_readers(wire::root_of(op.key), write) &&
           (is_part ? assembler().screen(at, write) : assembler().screen_item(at, write));
  at.state().raise_last_version(first + *height);
  write.waiter.reply(Status::kStale, first + *height);
  return false;
}

// It passes what a load puts, and a retry, whose first attempt may have been stored.
bool Service::screen_readers(std::string_view queue, const cluster::Upload& put) {
  const cluster::Operation& op = put.op;
  const std::optional<wire::PartKey> part = wire::PartKey::parse(op.key);
  const std::string_view readers = part ? part->readers : "";
  if ((op.id & wire::kLoadsBit) != 0 || op.first_floor != 0 || (part && part->addition))
    return true;
  Result<> agreed;
  if (!readers.empty() || registry_.has_seen_readers())
    registry_.with(queue, [&](Queue& its, Time /*now*/) { agreed = its.check_readers(readers); });
  if (agreed.ok() && part && part->parts != 1 && engine_->replica.has_singles())
    registry_.with(queue,
                   [&](Queue& its, Time /*now*/) { agreed = its.check_copies(part->single); });
  if (agreed.ok() && announced_readers_.differ(queue, readers))
    agreed = Error{Errc::kInvalidArgument, "another handle of the queue has other readers",
                   Reason::kOtherReaders};
  if (!agreed.ok())
    put.waiter.reply(Status::kInvalid, 0, {agreed.error().message, agreed.error().reason});
  return agreed.ok();
}

bool Service::screen_remove(const Locked& at, cluster::Upload& write) {
  const wire::ItemKey key = *wire::ItemKey::parse(write.op.key);
  if (at.pending_for(write.key()) != nullptr) {
    write.waiter.reply(Status::kBusy, 0, kUnsettled);
    return false;
  }
  if (!key.seal) spare_receipt(at, write);
  const store::Object entry = at.find(write.key());
  if (!at.shard.readable(entry) || !is_item(entry)) return true;
  registry_.with(key.queue, [&](Queue& queue, Time /*now*/) {
    if (Item* item = queue.backlog.find({at.id, entry.version()}))
      item->fate = Item::Fate::kExpired;
  });
  return true;
}

void Service::save(Context& context, std::string_view queue, ItemId id) {
  if (id.partition < kAllPartitions)
    registry_.save(queue, id, engine_->replica.lock(context, id.partition).shard);
}

// A copy that has taken over answers a letter too, and may have given the items to another taker.
void Service::answer(Handout& handout) {
  if (!handout.delivery.items.empty() && !engine_->replica.serving()) registry_.recall(handout);
  handout.waiter.reply_to<wire::Take>(handout.delivery);
}

void Service::follow_up(Context& context) {
  while (std::optional<Registry::Due> due = registry_.take_due()) {
    for (const auto& [queue, id] : due->unsaved) save(context, queue, id);
    for (Handout& handout : due->handouts) answer(handout);
    for (auto& [queue, taker] : due->takers) {
      taker.request.queue = queue;
      on(context, taker.request, taker.waiter);
    }
    for (const Message& message : due->messages) {
      if (const auto peer = engine_->replica.peer(message.to))
        context.links.send(peer, message.traffic, message.frame);
    }
  }
}

void Service::on_peer_reply(Context& context, const wire::Header& header, std::string_view body) {
  if (Receipts::awaits(header.id)) {
    if (const auto census = wire::reply_to<wire::Decided>(header.status, body); census.ok())
      receipts_.on_reply(header.id, *census);
    return;
  }
  if (!Outbox::awaits(header.id)) return standbys_.on_reply(header);
  if (const auto heard = wire::reply_to<wire::Handover>(header.status, body); heard.ok())
    registry_.on_handover_reply(header.id, *heard);
  follow_up(context);
}

Duration Service::lease_time() const { return engine_->replica.store().options().timing.of_item(); }

bool Service::serve(Context& context, const wire::Frame& frame, wire::Role role, Waiter waiter) {
  const wire::Type type = frame.header.type;
  if (role == wire::Role::kPeer) {
    Waiter none;
    return (type == wire::Supersede::kType && handle<wire::Supersede>(context, frame, waiter)) ||
           (type == wire::Decided::kType && handle<wire::Decided>(context, frame, waiter)) ||
           (type == wire::QueueNotice::kType && handle<wire::QueueNotice>(context, frame, none)) ||
           (type == wire::Handover::kType && handle<wire::Handover>(context, frame, waiter));
  }
  if (type == wire::Confirm::kType && frame.header.id == 0) waiter = {};
  return (type == wire::Finish::kType && handle<wire::Finish>(context, frame, waiter)) ||
         (type == wire::Take::kType && handle<wire::Take>(context, frame, waiter)) ||
         (type == wire::Confirm::kType && handle<wire::Confirm>(context, frame, waiter)) ||
         (type == wire::Hold::kType && handle<wire::Hold>(context, frame, waiter)) ||
         (type == wire::Admit::kType && handle<wire::Admit>(context, frame, waiter)) ||
         (type == wire::Inspect::kType && handle<wire::Inspect>(context, frame, waiter)) ||
         (type == wire::KeepPlaces::kType && handle<wire::KeepPlaces>(context, frame, waiter)) ||
         (type == wire::Tend::kType && handle<wire::Tend>(context, frame, waiter)) ||
         (type == wire::Turn::kType && handle<wire::Turn>(context, frame, waiter));
}

template <typename Request>
bool Service::handle(Context& context, const wire::Frame& frame, Waiter& waiter) {
  Request request;
  if (!wire::decode(frame.body, request)) return false;
  on(context, request, waiter);
  follow_up(context);
  return true;
}

// If it is false, the request has been answered.
template <typename Work>
bool Service::with_queue(std::string_view name, const Waiter& waiter, Work work) {
  if (name.empty() || (name.size() > wire::kMaxQueueName && !wire::ReaderName::parse(name))) {
    waiter.reply(Status::kInvalid, 0, wire::check_queue_name(name).error().message);
    return false;
  }
  if (registry_.with(name, work)) return true;
  waiter.reply(Status::kBusy, 0, "the node has too many queues in use");
  return false;
}

void Service::on(Context& context, const wire::Take& request, Waiter& waiter) {
  if (request.count == 0 || request.count > wire::kMaxTake || request.claim == 0 ||
      request.max_deliveries == 0 || request.via > wire::Take::Via::kSweep)
    return waiter.reply(Status::kInvalid, 0, "a field of the take is out of range");
  if (!engine_->replica.serving()) return waiter.reply(Status::kBusy, 0, kLapsed);
  context.guard.unlock();
  wire::Delivery delivery{.ttl = engine_->replica.store().options().timing.ttl};
  Backlog::Picks picks;
  bool parked = false;
  Result<> agreed;
  std::string holder;  // Of the items.
  const bool known = with_queue(request.queue, waiter, [&](Queue& queue, Time now) {
    if (queue.matcher.abandoned(request.claim)) return;
    if (agreed = queue.check_asker(); !agreed.ok()) return;
    if (!queue.prepare(request.by_step, registry_.slice())) {
      agreed = Error{Errc::kUnavailable, kCatchingUp};
      return;
    }
    queue.drop_unfinished(request.min_step, registry_.slice());
    // A take that does not wait must find a put that has returned, and may overtake its
    // confirmation.
    if (request.wait <= 0s && request.via != wire::Take::Via::kLead)
      queue.backlog.admit_arrivals(now);
    Matcher::Plan plan = request.set_aside ? Matcher::Plan{.here = request.count}
                                           : queue.matcher.plan(request, queue.supply(now), now);
    picks = queue.pick(request, plan.here, now, lease_time());
    if (request.min_step > 0) delivery.dropped_names = queue.take_dropped();
    if (!picks.taken.empty()) {
      holder = queue.holder().name;
      queue.quota.gathering() = {};
      if (request.by_step)
        queue.holder().taker_links.note(request.claim, waiter, now, lease_time());
    }
    if (!picks.stale.empty()) delivery.dropped = queue.backlog.stats(now).dropped;
    delivery.leads = std::move(plan.leads);
    delivery.cold = plan.cold;
    // A cold node cannot tell whose items are the oldest. And a new taker that wants many does
    // better to ask all the nodes than to wait for the first.
    delivery.again = plan.cold && queue.supply(now).ready > 0;
    const bool sweeps = delivery.again || (plan.cold && request.waited == 0s && request.count > 1);
    delivery.again |= plan.outdated || !delivery.dropped_names.empty();
    parked = request.wait > 0s && plan.here == 0 && delivery.leads.empty() && !sweeps &&
             request.least_age <= 0s && delivery.dropped_names.empty();
    if (parked) queue.matcher.park(request, waiter, now);
    if (request.via == wire::Take::Via::kLead)
      queue.matcher.advertise_to(request.home, plan.here == 0, queue.supply(now), now);
    queue.matcher.dispatch(queue.supply(now), now);
  });
  if (!known || parked) return;
  if (!agreed.ok()) return refuse(waiter, agreed.error());
  deliver(context, request, picks, delivery);
  Handout handout{std::move(holder), request.claim, std::move(delivery), std::move(waiter)};
  handout.delivery.items.empty() ? answer(handout) : registry_.send(std::move(handout));
}

// The item's object, if a lookup of its key would be given it now.
store::Object Service::servable(const Locked& at, const Backlog::Picked& picked) {
  const store::Object object = at.shard.holder_of(picked.item.slot, picked.item.stamp);
  const bool served = at.role().is_head() && !at.role().handing_over() &&
                      at.shard.readable(object) &&
                      !at.shard.snapshots().hold(at.id, object.key(), at.shard.now()) &&
                      engine_->reads.contains(at.context, {object.key()}).status == Status::kOk;
  return served ? object : store::Object{};
}

void Service::drop(Context& context, std::string_view queue, const Backlog::Picked& stale,
                   wire::Delivery& delivery) {
  const Locked at = engine_->replica.lock(context, stale.id.partition);
  const store::Object object = servable(at, stale);
  if (!object) return;
  const std::string key(object.key());
  std::string name = key;
  if (const wire::ItemKey parsed = *wire::ItemKey::parse(key); parsed.seal) {
    registry_.with(queue, [&](Queue& its, Time /*now*/) {
      if (const Assembly* assembly = its.assemblies.find({at.id, parsed.id}))
        name = assembly->name();
    });
  }
  remove(context, own_request(at, key), Item::Fate::kDropped, {});
  // One that could not be removed yet is met again.
  const Locked after = engine_->replica.lock(context, stale.id.partition);
  if (!servable(after, stale)) delivery.dropped_names.push_back(std::move(name));
}

bool Service::describe_parts(const Locked& at, const wire::Take& request,
                             const Backlog::Picked& picked, std::string_view key,
                             std::vector<wire::DeliveredPart>& parts) {
  if (wire::is_ticket(key))
    return Tickets(*engine_, registry_).describe(at, request.queue, picked, parts);
  return assembler().describe(at, *wire::ItemKey::parse(key), parts) &&
         parts.size() == picked.item.parts;
}

void Service::deliver(Context& context, const wire::Take& request, const Backlog::Picks& picks,
                      wire::Delivery& delivery) {
  std::vector<ItemId> withheld;
  delivery.items.reserve(picks.taken.size());
  for (const Backlog::Picked& picked : picks.taken) {
    const Locked at = engine_->replica.lock(context, picked.id.partition);
    const store::Object object = servable(at, picked);
    std::vector<wire::DeliveredPart> parts;
    if (!object || ((picked.item.parts > 0 || wire::is_seal(object.key())) &&
                    !describe_parts(at, request, picked, object.key(), parts))) {
      LH_PROBE("queue.item_withheld");
      withheld.push_back(picked.id);
      continue;
    }
    save_record(object, picked.item, at.shard.now());
    wire::Delivered& item = delivery.items.emplace_back(
        wire::Delivered{std::string(object.key()), at.id, picked.item.deliveries,
                        picked.item.deliveries > 1 || picked.item.seen});
    cluster::describe_for_reader(at.shard, object, item.grant);
    item.parts = std::move(parts);
    item.step = picked.item.step;
  }
  for (const Backlog::Picked& stale : picks.stale) drop(context, request.queue, stale, delivery);
  context.guard.unlock();
  delivery.again |= !withheld.empty() || !picks.stale.empty();
  if (picks.taken.empty()) return;
  registry_.with(request.queue, [&](Queue& queue, Time now) {
    Backlog& backlog = queue.holder().backlog;
    for (const ItemId id : withheld) backlog.withhold(id, request.claim, now + kWithheldFor);
    const size_t gone = std::erase_if(delivery.items, [&](const wire::Delivered& item) {
      return !backlog.commit({item.partition, item.grant.version}, request.claim, item.redelivered);
    });
    delivery.again |= gone > 0;
  });
}

void Service::on(Context& context, const wire::Hold& request, Waiter& waiter) {
  if (const Result<> name = wire::check_name_in_request(request.queue); !name.ok())
    return waiter.reply(Status::kInvalid, 0, name.error().message);
  if (!request.only_asks) {
    const bool heads_all = registry_.hold(request, lease_time());
    for (const wire::Held& held : request.items) save(context, request.queue, held.item);
    registry_.with(request.queue, [&](Queue& queue, Time now) {
      for (const wire::Held& held : request.items) {
        if (held.time > 0s) queue.taker_links.note(held.claim, waiter, now, lease_time());
      }
    });
    if (!heads_all) return waiter.reply(Status::kWrongNode);
  }
  const wire::Standings standings{engine_->replica.store().options().timing.ttl,
                                  registry_.standings(request)};
  // The partitions may have another head by now.
  if (!engine_->replica.serving() && !request.items.empty())
    return waiter.reply(Status::kBusy, 0, kLapsed);
  waiter.reply_to<wire::Hold>(standings);
}

// The sender counts on its leases outlasting this process.
void Service::on(Context& context, const wire::Handover& request, Waiter& waiter) {
  const wire::Heard heard = registry_.inherit(request);
  for (const auto& [queue, items, limit] : request.queues) {
    if (limit != 0) registry_.note_limit(queue, limit);
    for (const wire::Passed& passed : items) save(context, queue, passed.lease.item);
  }
  waiter.reply_to<wire::Handover>(heard);
}

void Service::on(Context& context, const wire::Finish& request, Waiter& waiter) {
  const bool is_part = wire::PartKey::parse(request.key).has_value();
  if ((!is_part && !wire::ItemKey::parse(request.key)) || !check_key(request.key).ok() ||
      wire::is_ticket(request.key))
    return waiter.reply(Status::kInvalid, 0, "that is not the key of an item");
  if (!is_part) return remove(context, request, Item::Fate::kDone, std::move(waiter));
  const Locked at = engine_->replica.lock(context, Key(request.key));
  if (spare_namesake(at, request, waiter)) submit(at, request, {}, std::move(waiter));
}

// Nothing means not yet.
std::optional<Service::Leave> Service::what_to_leave(const Locked& at, const Key& key,
                                                     uint64_t claim, Item::Fate fate) {
  if (at.pending_for(key) != nullptr) return std::nullopt;
  const store::Object entry = at.find(key);
  if (!entry && at.role().incomplete()) return std::nullopt;
  if (!at.shard.readable(entry)) return Leave::kNothing;
  if (!is_item(entry)) return Leave::kWhatIsThere;
  std::optional<Leave> leave;
  const wire::ItemKey parsed = *wire::ItemKey::parse(key.text);
  registry_.with(parsed.queue, [&](Queue& queue, Time now) {
    Item* item = queue.backlog.find({at.id, entry.version()});
    if (item == nullptr || item->standby) return;
    if (!parsed.standby && item->awaits_confirmation(now)) return;
    if (const auto standing = item->standing_of(claim);
        claim != 0 && standing != wire::Standing::kLive) {
      if (standing == wire::Standing::kEnded) leave = Leave::kTheItem;
      return;
    }
    item->fate = fate;
    leave = item->confirmed ? Leave::kNothing : Leave::kReceipt;
  });
  return leave;
}

Receipt Service::new_receipt(Context& context) {
  return {.room = empty_room(engine_->replica, context)};
}

// Where a receipt is already, only a retry of the write that left it is answered kOk.
void Service::remove(Context& context, const wire::Finish& request, Item::Fate fate,
                     Waiter waiter) {
  const Key key(request.key);
  for (std::optional<Receipt> receipt;; receipt = new_receipt(context)) {
    const Locked at = engine_->replica.lock(context, key);
    if (!spare_namesake(at, request, waiter)) return;
    const std::optional<Leave> leave = what_to_leave(at, key, request.claim, fate);
    if (!leave) return waiter.reply(Status::kBusy, 0, kUnsettled);
    if (leave == Leave::kTheItem) return waiter.reply(Status::kLeaseInvalid, 0, wire::kClaimEnded);
    // While the item is there, no earlier attempt has taken effect, whatever the log remembers.
    wire::Finish write = request;
    if (const store::Object entry = at.find(key); at.shard.readable(entry) && is_item(entry))
      write.first_floor = 0;
    if (leave == Leave::kNothing && may_be_overruled(at, write))
      return waiter.reply(Status::kTooOld, 0, "the node cannot tell which taker was first");
    if (leave == Leave::kNothing) return submit(at, write, {}, std::move(waiter));
    if (!receipt) continue;
    receipt->owner = hash_bytes(wire::encode(request.id));
    receipt->if_absent = leave == Leave::kWhatIsThere;
    // The log may have an attempt that reached no other copy, and that a merge has since overruled.
    if (receipt->if_absent && !receipt->is(at.find(key))) {
      write.id = own_request(at, key.text).id;
      write.first_floor = 0;
    }
    return submit(at, write, std::move(receipt), std::move(waiter));
  }
}

// A receipt that names this standby already is written again, which shows that it is on every copy.
void Service::on(Context& context, const wire::Supersede& request, Waiter& waiter) {
  if (!wire::ItemKey::parse(request.key) || !check_key(request.key).ok())
    return waiter.reply(Status::kInvalid);
  const Key key(request.key);
  Receipt receipt = new_receipt(context);
  receipt.owner = request.standby;
  const Locked at = engine_->replica.lock(context, key);
  if (at.pending_for(key) != nullptr) return waiter.reply(Status::kBusy);
  const store::Object entry = at.find(key);
  receipt.if_absent = !(at.shard.readable(entry) && receipt.is(entry));
  wire::Finish write = own_request(at, request.key);
  write.term = request.term;
  submit(at, write, std::move(receipt), std::move(waiter));
}

void Service::on(Context& /*context*/, const wire::Confirm& request, Waiter& waiter) {
  if (request.limit != 0) registry_.note_limit(request.queue, request.limit);
  bool has_readers = false;
  const bool known = with_queue(request.queue, waiter, [&](Queue& queue, Time now) {
    for (const ItemId id : request.items) queue.backlog.confirm(id);
    queue.matcher.note_put(request.took);
    queue.quota.end(request.admission, now);
    queue.quota.serve(now);
    queue.matcher.dispatch(queue.supply(now), now);
    has_readers = !queue.children.empty();
  });
  if (has_readers) registry_.dispatch(request.queue);
  if (known) waiter.reply(Status::kOk);
}

void Service::on(Context& context, const wire::Admit& request, Waiter& waiter) {
  if (request.small_job != 0) {
    const uint64_t limit = job_of_queue(*engine_, request.queue).limit;
    if (limit != 0 && limit <= request.small_job) return waiter.reply_to<wire::Admit>({limit});
  }
  const AssemblyId earlier{request.item.partition, request.weak_hash};
  if (request.item != AssemblyId{}) {
    if (earlier.partition >= kAllPartitions || request.parts.size() > wire::kMaxParts)
      return waiter.reply(Status::kInvalid, 0, "a field of the admission is out of range");
    if (!engine_->replica.lock(context, earlier.partition).role().is_head())
      return waiter.reply(Status::kWrongNode);
    if (assembler().has_ended(context, request.queue, request.item) ||
        assembler().has_ended(context, request.queue, earlier))
      return waiter.reply_to<wire::Admit>({});
  }
  with_queue(request.queue, waiter, [&](Queue& queue, Time now) {
    if (queue.is_changing_hands()) return waiter.reply(Status::kBusy, 0, kCatchingUp);
    wire::Admit as_begun = request;
    if (queue.assemblies.find(earlier) != nullptr) as_begun.item = earlier;
    queue.quota.ask(as_begun, waiter, now);
  });
}

void Service::on(Context& /*context*/, const wire::Inspect& request, Waiter& waiter) {
  if (const Result<> name = wire::check_name_in_request(request.queue); !name.ok())
    return waiter.reply(Status::kInvalid, 0, name.error().message);
  if (!engine_->replica.serving()) return waiter.reply(Status::kBusy, 0, kLapsed);
  const Result<wire::Inspection> seen = registry_.inspect(request);
  if (seen.ok() && request.checks_readers) announced_readers_.hear(request);
  seen.ok() ? waiter.reply_to<wire::Inspect>(*seen) : refuse(waiter, seen.error());
}

void Service::on(Context& context, const wire::Tend& request, Waiter& waiter) {
  const auto is_in_range = [](AssemblyId id) { return id.partition < kAllPartitions; };
  if (!wire::check_queue_name(request.queue).ok() || request.items.size() > wire::kMaxTake ||
      !std::ranges::all_of(request.items, is_in_range))
    return waiter.reply(Status::kInvalid, 0, "a field of the request is out of range");
  registry_.dispatch(request.queue);
  assembler().tend_now(context, request, std::move(waiter));
}

void Service::on(Context& context, const wire::KeepPlaces& request, Waiter& waiter) {
  const auto is_in_range = [](const auto& each) { return each.item.partition < kAllPartitions; };
  if (!wire::check_queue_name(request.queue).ok() || request.items.size() > wire::kMaxTake ||
      !std::ranges::all_of(request.items, is_in_range))
    return waiter.reply(Status::kInvalid, 0, "a field of the reservation is out of range");
  store::Store& store = engine_->replica.store();
  wire::Places places{store.options().timing.ttl, store.capacity()};
  for (const wire::KeepPlaces::Reservation& each : request.items) {
    const Locked at = engine_->replica.lock(context, each.item.partition);
    wire::ItemPlace& place = places.items.emplace_back();
    const bool known = with_queue(request.queue, waiter, [&](Queue& queue, Time now) {
      place = queue.place_of(each.item, each.id);
      place.renewed |= queue.reservations.renew(each.item, each.id, now + lease_time());
      if (request.waits_for_room > 0s)
        queue.reservations.note_outgrown(each.item,
                                         now + std::min(request.waits_for_room, kOutgrownFor));
    });
    if (!known) return;
    place.finished |= assembler().has_ended(context, request.queue, each.item);
    place.known = at.partition.ready && at.role().is_head() && !at.role().incomplete();
  }
  if (!engine_->replica.serving()) return waiter.reply(Status::kBusy, 0, kLapsed);
  waiter.reply_to<wire::KeepPlaces>(places);
}

void Service::on(Context& context, const wire::Turn& request, Waiter& waiter) {
  if (request.kind > wire::Turn::Kind::kEnd)
    return waiter.reply(Status::kInvalid, 0, "a field of the turn is out of range");
  const Locked at = engine_->replica.lock(context, wire::partition_of_line(request.queue));
  if (!at.partition.ready || !at.role().is_head() || at.role().handing_over())
    return waiter.reply(Status::kWrongNode);
  if (!engine_->replica.serving()) return waiter.reply(Status::kBusy, 0, kLapsed);
  with_queue(request.queue, waiter,
             [&](Queue& queue, Time now) { queue.turns.ask(request, waiter, now); });
}

void Service::on(Context& context, const wire::Decided& /*request*/, Waiter& waiter) {
  waiter.reply_to<wire::Decided>(standbys_.census(engine_->replica, context));
}

void Service::on(Context& /*context*/, const wire::QueueNotice& notice, Waiter& waiter) {
  with_queue(notice.queue, waiter, [&](Queue& queue, Time now) {
    queue.drop_unfinished(notice.min_step, registry_.slice());
    queue.matcher.hear(notice, now);
    queue.matcher.dispatch(queue.supply(now), now);
  });
}

}  // namespace leasehold::queue
