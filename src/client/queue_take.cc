#include "client/queue_take.h"

#include "base/error.h"
#include "client/questions.h"
#include "client/read.h"

namespace leasehold::client {
namespace {

using Via = wire::Take::Via;

constexpr Duration kTimeout = 1s;
constexpr Duration kSweepTimeout = 250ms;
constexpr Duration kHandBackTime = 100ms;
constexpr Duration kAvoidSilent = 4s;
// After a wait this long, every node has had time to offer what it has.
constexpr Duration kLongWait = 100ms;
constexpr uint64_t kAlignment = 64;

}  // namespace

std::vector<Inspected> inspect(Call& call, const Routes& routes, std::string_view queue,
                               Duration silence_timeout) {
  std::vector<Inspected> nodes;
  Questions questions(call);
  for (const uint16_t member : call.core().placement.homes(routes, 0)) {
    if (silence_timeout != kNever && call.core().placement.avoids(routes.map.members[member].id))
      continue;
    nodes.push_back({member});
    questions.add(*routes.endpoints[member], wire::Inspect{queue}, silence_timeout);
  }
  const std::vector<Result<std::string>> answers = questions.ask();
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (!answers[i].ok()) {
      nodes[i].stats = answers[i].error();
    } else if (!wire::decode(*answers[i], *nodes[i].stats)) {
      nodes[i].stats = Error{Errc::kUnavailable, "the node sent a malformed reply"};
    }
  }
  return nodes;
}

void hand_back(Core& core, const std::shared_ptr<Claims>& claims, bool unread) {
  claims->mark_returning(unread);
  Call call = Call::in_background(core, kHandBackTime);
  if (!claims->holds_any() || claims->send(call, false)) return core.renewer.drop(claims);
  core.renewer.keep(claims, Time(0));
}

Taking::Taking(std::shared_ptr<Core> core, std::string_view queue, uint16_t max_deliveries,
               size_t count, const TakeOptions& options)
    : core_(*core),
      count_(count),
      options_(options),
      call_(core_, options.wait),
      taker_(core_.placement.begin_take(queue, call_.started())),
      take_{.queue = queue,
            .taker = core_.next_write_id(),
            .min_step = options.min_step,
            .max_deliveries = max_deliveries,
            .set_aside = options.set_aside},
      next_(options.set_aside ? Next::kSweep : Next::kHome) {
  batch_.core_ = std::move(core);
}

Result<Batch> Taking::run() {
  Result<> going;
  while (next_ != Next::kEnd && going.ok()) {
    const Result<std::shared_ptr<const Routes>> routes = core_.router.routes(call_);
    going = routes.ok() ? step(**routes) : routes.error();
  }
  core_.placement.end_take(take_.queue, taker_, batch_.items_.empty(), boot_time());
  if (going.ok() || (going.error().code == Errc::kUnavailable && !batch_.items_.empty()))
    return std::move(batch_);
  batch_.hand_back_unread();
  return going.error();
}

Result<> Taking::step(const Routes& routes) {
  requests_.clear();
  const std::vector<wire::Lead> leads = std::exchange(heard_, {}).leads;
  if (next_ == Next::kHome) ask_home(routes);
  if (next_ == Next::kSweep) sweep(routes);
  for (const wire::Lead& lead : leads) {
    const std::optional<uint16_t> member = routes.map.find(lead.node);
    if (member && next_ == Next::kLeads && !core_.placement.avoids(lead.node))
      add_request(routes, *member, Via::kLead, lead.count);
  }
  Round round(call_, *this);
  for (size_t i = 0; i < requests_.size(); ++i) {
    round.add(*requests_[i].node, i,
              requests_[i].take.wait + kTimeout + core_.placement.silence_timeout(0));
  }
  round.run();
  asked_ = true;

  const bool whole_request = heard_.items.size() >= wire::kMaxTake;
  const bool alone = isolate_suspect();
  LH_TRY(read_items());
  if (heard_.failure && heard_.failure->code != Errc::kUnavailable) return *heard_.failure;
  const bool failed = heard_.failure || (!heard_.answered && next_ != Next::kLeads);
  next_ = alone ? Next::kEnd : decide(whole_request);
  if (next_ == Next::kEnd) return {};
  if (heard_.failure) call_.note(*heard_.failure);
  if (failed || call_.remaining() <= 0s || call_.interrupted(boot_time())) return call_.pause();
  return {};
}

Taking::Next Taking::decide(bool whole_request) {
  const Next first = options_.set_aside ? Next::kSweep : Next::kHome;
  if (missing() == 0) return Next::kEnd;
  if (!heard_.leads.empty()) return Next::kLeads;
  if (heard_.cold && !swept_) return Next::kSweep;
  if (whole_request) return next_ == Next::kSweep ? next_ : first;
  if (batch_.items_.size() >= options_.at_least) return Next::kEnd;
  if (heard_.again) return next_ == Next::kSweep ? next_ : first;
  if (!heard_.answered && next_ != Next::kLeads) return next_;
  if (options_.set_aside) return Next::kEnd;
  if (boot_time() < call_.started() + options_.wait) return Next::kHome;
  return options_.wait < kLongWait && !swept_ ? Next::kSweep : Next::kEnd;
}

Time Taking::now() const { return asked_ ? boot_time() : call_.started(); }

void Taking::add_request(const Routes& routes, uint16_t member, Via via, size_t count) {
  size_t room = missing();
  for (const Request& earlier : requests_) room -= earlier.take.count;
  wire::Take take = take_;
  take.via = via;
  take.waited = now() - taker_.waiting_since;
  take.claim = core_.next_write_id();
  take.count = std::min({count, room, size_t{wire::kMaxTake}});
  if (take.count > 0)
    requests_.push_back({routes.endpoints[member], routes.map.members[member].id, take});
}

void Taking::ask_home(const Routes& routes) {
  const std::optional<uint16_t> home =
      core_.placement.where_to_wait(routes, taker_.supplier, call_.random());
  if (!home) return;
  add_request(routes, *home, Via::kHome, missing());
  take_.home = requests_[0].id;
  wire::Take& take = requests_[0].take;
  if (batch_.items_.size() < options_.at_least)
    take.wait =
        std::clamp<Duration>(call_.started() + options_.wait - now(), 0s, wire::kLongestPark);
}

// Asks every node what it has, and then those with the oldest items for them.
void Taking::sweep(const Routes& routes) {
  swept_ = true;
  std::vector<Inspected> nodes = inspect(call_, routes, take_.queue, kSweepTimeout);
  // Any node may be the only one left that is not being avoided for a fault that has passed.
  if (nodes.empty()) nodes = inspect(call_, routes, take_.queue, kNever);
  std::erase_if(nodes, [&](const Inspected& node) {
    if (node.stats.ok()) return false;
    const NodeId id = routes.map.members[node.member].id;
    core_.placement.avoid(id, id, kAvoidSilent);
    if (node.stats.error().code != Errc::kUnavailable) heard_.failure = node.stats.error();
    call_.note(node.stats.error());
    return true;
  });
  heard_.answered = !nodes.empty();
  std::ranges::stable_sort(nodes, std::greater(),
                           [](const Inspected& node) { return node.stats->oldest; });
  for (const Inspected& node : nodes) {
    add_request(routes, node.member, Via::kSweep,
                options_.set_aside ? node.stats->set_aside : node.stats->ready);
  }
}

bool Taking::emit(size_t item, uint32_t id, Stream& stream) {
  wire::append_request(stream.out.text(), id, requests_[item].take);
  return true;
}

void Taking::on_reply(size_t item, const Reply& reply) {
  if (reply.status != wire::Status::kOk) return on_failure(item, reply.error(), false);
  const Error malformed{Errc::kUnavailable, "the node sent a malformed reply"};
  wire::Outcome outcome;
  wire::Delivery delivery;
  if (!wire::decode(reply.body, outcome) || !wire::decode(outcome.message, delivery) ||
      delivery.items.size() > requests_[item].take.count)
    return on_failure(item, malformed, true);
  heard_.answered = true;
  heard_.again |= delivery.again;
  heard_.cold |= delivery.cold;
  if (requests_[item].take.via == Via::kHome) offered_ = delivery.offered;
  if (!delivery.leads.empty()) heard_.leads = std::move(delivery.leads);
  for (wire::Delivered& each : delivery.items) {
    const std::optional<wire::ItemKey> key = wire::ItemKey::parse(each.key);
    if (!key || each.partition >= kPartitions) continue;
    ttl_ = delivery.ttl;
    if (offered_) taker_.supplier = requests_[item].id;
    // The item is kept, and the stamp shows if it is freed. So its read needs no lease or deadline.
    each.grant.released = true;
    each.grant.ttl = wire::kMaxDuration;
    Leased& leased = heard_.items.emplace_back(
        Leased{{.size = each.grant.size,
                .step = key->step == wire::kNoStep ? std::nullopt : std::optional(key->step),
                .format = key->format,
                .redelivered = each.redelivered,
                .number = found_++},
               {{each.partition, each.grant.version},
                requests_[item].take.claim,
                wire::kMaxDuration,
                each.deliveries}});
    leased.item.key = std::move(each.key);
    leased.holding = std::make_unique<Holding>(core_, reply.endpoint, reply.stream,
                                               std::move(each.grant), reply.now);
  }
}

void Taking::on_failure(size_t item, const Error& error, bool sent) {
  const Request& request = requests_[item];
  if (sent) core_.renewer.abandon(*request.node, take_.queue, request.take.claim);
  if (error.code == Errc::kUnavailable) core_.placement.avoid(request.id, request.id, kAvoidSilent);
  if (!heard_.failure || heard_.failure->code == Errc::kUnavailable) heard_.failure = error;
}

void Taking::give_up(std::span<const Leased> items, bool unread) {
  if (items.empty()) return;
  const auto claims = std::make_shared<Claims>(take_.queue, ttl_);
  for (const Leased& each : items) claims->add(each.lease);
  hand_back(core_, claims, unread);
}

// An item that makes its taker fail would take the rest of its batch with it, each time. So one
// that has had half of its deliveries comes alone. True if this has been given one.
bool Taking::isolate_suspect() {
  std::vector<Leased>& items = heard_.items;
  const auto suspects = std::stable_partition(items.begin(), items.end(), [&](const Leased& each) {
    return options_.set_aside || each.lease.deliveries <= (take_.max_deliveries + 1) / 2;
  });
  if (suspects == items.end()) return false;
  if (batch_.items_.empty()) std::swap(items.front(), *suspects);
  const auto rest = batch_.items_.empty() ? items.begin() + 1 : suspects;
  give_up({rest, items.end()}, true);
  items.erase(rest, items.end());
  return true;
}

void Taking::give_buffers(std::span<TakenItem> items) {
  if (options_.buffers) return options_.buffers(items);
  uint64_t total = 0;
  for (const TakenItem& item : items) total += round_up(item.size, kAlignment);
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  std::byte* next =
      batch_.memory_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(total)).get();
  for (TakenItem& item : items)
    item.data = std::exchange(next, next + round_up(item.size, kAlignment));
}

// An item that cannot be read goes back, and that counts as a delivery, in case it is damaged.
Result<> Taking::read_items() {
  std::vector<Leased>& leased = heard_.items;
  if (leased.empty()) return {};
  const Time leased_at = boot_time();
  // These keep the leases through a long read, and hand them back if the caller's code throws.
  Batch reading;
  reading.core_ = batch_.core_;
  reading.claims_ = std::make_shared<Claims>(take_.queue, ttl_);
  for (Leased& each : leased) {
    reading.claims_->add(each.lease);
    reading.items_.push_back(std::move(each.item));
  }
  core_.renewer.keep(reading.claims_, leased_at + ttl_ / 3);
  give_buffers(reading.items_);
  std::vector<RangeRead> reads;
  for (size_t i = 0; i < leased.size(); ++i) {
    const TakenItem& item = reading.items_[i];
    if (item.data == nullptr && item.size > 0) {
      reading.hand_back_unread();
      return fail(Errc::kInvalidArgument, "no buffer was given for {}", format_size(item.size));
    }
    reads.push_back({leased[i].holding.get(), {item.data, item.size}});
  }
  read_all(call_, reads);

  if (!batch_.claims_) {
    batch_.claims_ = std::make_shared<Claims>(take_.queue, ttl_);
    core_.renewer.keep(batch_.claims_, leased_at + ttl_ / 3);
  }
  for (size_t i = 0; i < leased.size(); ++i) {
    if (reads[i].result.ok()) {
      batch_.claims_->add(leased[i].lease);
      batch_.items_.push_back(std::move(reading.items_[i]));
      reading.claims_->mark_done(i);
    } else if (const Error& error = reads[i].result.error(); error.code == Errc::kInterrupted) {
      heard_.failure = error;
    } else if (!heard_.failure) {
      heard_.failure = Error{Errc::kUnavailable, error.message};
      heard_.again = true;
    }
  }
  if (heard_.failure && heard_.failure->code == Errc::kInterrupted) reading.hand_back_unread();
  return {};
}

}  // namespace leasehold::client
