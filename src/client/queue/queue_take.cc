#include "client/queue/queue_take.h"

#include "base/error.h"
#include "client/core/stopwatch.h"
#include "client/internals.h"
#include "client/placement/placement.h"
#include "client/queue/queue_items.h"
#include "client/queue/queue_renewer.h"
#include "client/queue/queue_stragglers.h"
#include "client/reads/read.h"

namespace leasehold::client {
namespace {

using wire::Return;
using Via = wire::Take::Via;

constexpr Duration kTimeout = 1s;
constexpr Duration kSweepTimeout = 250ms;
// After a wait this long, every node has had time to offer what it has.
constexpr Duration kLongWait = 100ms;

}  // namespace

Taking::Taking(const Client& client, std::string_view queue, const QueueOptions& bounds,
               size_t count, const TakeOptions& options)
    : client_(client),
      core_(*Internals::core(client)),
      count_(count),
      options_(options),
      call_(core_, options.wait),
      taker_(core_.part<Placement>().begin_take(queue, call_.started())),
      take_{.queue = queue,
            .taker = core_.next_write_id(),
            .min_step = options.stale == Stale::kDrop ? options.min_step : 0,
            .max_deliveries = static_cast<uint16_t>(bounds.max_deliveries),
            .set_aside = options.set_aside,
            .keeps_limits = options.keeps_max_deliveries,
            .by_step = options.stale == Stale::kWait},
      next_(first_step()) {
  batch_.core_ = Internals::core(client);
}

Result<Batch> Taking::run() {
  Stopwatch watch(call_, "take", take_.queue, count_);
  const Stopwatch::During phase(call_, Stopwatch::Phase::kItem);
  const Result<> going = options_.group ? gather_with_group() : gather();
  core_.part<Placement>().end_take(take_.queue, taker_, batch_.items_.empty(), boot_time());
  if (batch_.claims_) {
    batch_.claims_->uncaught_at_take = std::uncaught_exceptions();
    batch_.claims_->handled_at_take = std::current_exception();
  }
  if (going.ok() || (going.error().code == Errc::kUnavailable && !batch_.items_.empty()))
    return std::move(batch_);
  return going.error();
}

// Each rank first takes only its share, or one could have them all.
Result<> Taking::gather_with_group() {
  const size_t count = std::exchange(count_, options_.at_least);
  Result<> going = gather();
  if (const Stopwatch::During phase(call_, Stopwatch::Phase::kRanks);
      !options_.group(missing() == 0 && going.ok())) {
    batch_.hand_back_unread();
    batch_.items_.clear();
    return going;
  }
  call_.progressed(boot_time());  // The other ranks may have been slow.
  count_ = count;
  next_ = missing() == 0 ? Next::kEnd : first_step();
  // The other ranks keep their items, whatever becomes of the rest of this one's.
  if (!gather().ok()) hand_back_the_rest();
  return {};
}

void Taking::hand_back_the_rest() {
  absl::flat_hash_set<size_t> kept;
  for (const TakenItem& item : batch_.items_) kept.insert(item.number);
  for (const Leased& each : heard_.items) {
    if (!kept.contains(each.item.number))
      batch_.claims_->mark_returning(each.item.number, Return::kUnread);
  }
  core_.part<Renewer>().hand_back(batch_.claims_);
}

Result<> Taking::gather() {
  Result<> going = core_.part<Renewer>().start();
  while (next_ != Next::kEnd && going.ok()) {
    std::optional<rpc::OwnSteps> own_steps;  // With items in hand, the take does not fail.
    if (!batch_.items_.empty()) own_steps.emplace();
    const Result<std::shared_ptr<const Routes>> routes = core_.router.routes(call_);
    going = routes.ok() ? step(*routes) : routes.error();
    const bool may_give_items = !options_.group || missing() == 0;
    if ((next_ == Next::kEnd || !going.ok()) && may_give_items && !say_it_ends())
      next_ = take_.by_step ? Next::kSweep : Next::kHome;
  }
  return going;
}

// A save then knows that no caller has had these items.
void Taking::say_it_waits(const Routes& routes) {
  Words words;
  batch_.claims_->collect_waiting(routes, words);
  renew(words);
}

// False if some items have had to go back, since their head did not hear.
bool Taking::say_it_ends() {
  if (!batch_.claims_) return true;
  for (const bool again : {false, true}) {
    if (again) core_.router.refresh(call_);
    Words words;
    batch_.claims_->collect_ending(*core_.router.current(), words);
    renew(words);
    if (batch_.claims_->waiting().empty()) return true;
  }
  for (const size_t number : batch_.claims_->waiting()) leave_out(number);
  batch_.claims_->untried = batch_.items_.size() < options_.at_least;
  core_.part<Renewer>().hand_back(batch_.claims_);
  return false;
}

void Taking::renew(const Words& words) {
  if (words.empty()) return;
  Call brief = call_.patiently(kTimeout);
  core_.part<Renewer>().keep(batch_.claims_, tell_heads(brief, words).next_due);
}

Result<> Taking::step(std::shared_ptr<const Routes> newest) {
  const Routes& routes = *(routes_ = std::move(newest));
  requests_.clear();
  const std::vector<wire::Lead> leads = std::exchange(heard_, {}).leads;
  if ((next_ == Next::kHome || take_.by_step) && !batch_.items_.empty() &&
      batch_.items_.size() < options_.at_least && now() < call_.started() + options_.wait)
    say_it_waits(routes);
  if (next_ == Next::kHome) ask_home(routes);
  if (next_ == Next::kSweep) take_.by_step ? sweep_by_step(routes) : sweep(routes);
  for (const wire::Lead& lead : leads) {
    const std::optional<uint16_t> member = routes.map.find(lead.node);
    // An offer shows that its node is alive.
    if (member && next_ == Next::kLeads && (offered_ || !core_.part<Placement>().avoids(lead.node)))
      add_request(routes, *member, Via::kLead, lead.count, lead.least_age);
  }
  asked_at_ = now();
  Round round(call_, *this);
  for (size_t i = 0; i < requests_.size(); ++i) {
    round.add(*requests_[i].node, i,
              requests_[i].take.wait + kTimeout + core_.part<Placement>().silence_timeout(0));
  }
  round.run();
  asked_ = true;

  const bool whole_request = heard_.pieces >= wire::kMaxTake;
  const bool alone = isolate_suspect();
  LH_TRY(read_items());
  if (batch_.claims_) {
    // One that comes alone always counts, or it would cut every take short for ever.
    batch_.claims_->untried = !alone && batch_.items_.size() < options_.at_least;
    core_.part<Renewer>().hand_back(batch_.claims_);
  }
  if (heard_.failure && heard_.failure->code != Errc::kUnavailable) return *heard_.failure;
  const bool failed = heard_.failure || (!heard_.answered && next_ != Next::kLeads);
  next_ = alone && !batch_.items_.empty() ? Next::kEnd
          : take_.by_step                 ? decide_for_stragglers(routes)
                                          : decide(whole_request);
  if (next_ == Next::kEnd) return {};
  if (heard_.failure) call_.note(*heard_.failure);
  if (failed || call_.remaining() <= 0s || call_.interrupted(boot_time())) return call_.pause();
  return {};
}

Taking::Next Taking::first_step() const {
  return options_.set_aside || options_.stale == Stale::kWait ? Next::kSweep : Next::kHome;
}

// No node can tell it when to look again, since that depends on them all.
Taking::Next Taking::decide_for_stragglers(const Routes& routes) {
  const bool was_cut_short = heard_.pieces >= wire::kMaxTake && missing() > 0;
  if (batch_.items_.size() >= options_.at_least && !was_cut_short) return Next::kEnd;
  if (!requests_.empty() || !heard_.answered || heard_.passed_over) return Next::kSweep;
  const Duration left = call_.started() + options_.wait - asked_at_;
  if (left <= 0s) return Next::kEnd;
  rpc::sleep(std::min(time_between_censuses(routes, idle_sweeps_++), left));
  return Next::kSweep;
}

Taking::Next Taking::decide(bool whole_request) {
  const Next first = first_step();
  if (missing() == 0) return Next::kEnd;
  // Its home would only send it to the same items again.
  if (heard_.unread && batch_.items_.size() < options_.at_least) return Next::kSweep;
  if (!heard_.leads.empty()) return Next::kLeads;
  if ((heard_.cold && !swept_) || heard_.held_elsewhere) return Next::kSweep;
  if (whole_request) return next_ == Next::kSweep ? next_ : first;
  if (batch_.items_.size() >= options_.at_least) return Next::kEnd;
  if (heard_.again || heard_.passed_over) return next_ == Next::kSweep ? next_ : first;
  if (!heard_.answered && next_ != Next::kLeads) return next_;
  if (options_.set_aside) return Next::kEnd;
  if (boot_time() < call_.started() + options_.wait) return Next::kHome;
  return next_ != Next::kSweep &&
                 (options_.wait < kLongWait ? !swept_ : core_.part<Placement>().avoids_any())
             ? Next::kSweep
             : Next::kEnd;
}

Time Taking::now() const { return asked_ ? boot_time() : call_.started(); }

void Taking::add_request(const Routes& routes, uint16_t member, Via via, size_t count,
                         Duration least_age) {
  size_t room = missing();
  for (const Request& earlier : requests_) room -= earlier.take.count;
  wire::Take take = take_;
  take.via = via;
  take.has_swept = swept_;
  take.least_age = least_age;
  take.waited = now() - taker_.waiting_since;
  take.claim = core_.next_write_id();
  take.count = std::min({count, room, size_t{wire::kMaxTake}});
  if (take.count > 0)
    requests_.push_back({routes.endpoints[member], routes.map.members[member].id, take});
}

void Taking::ask_home(const Routes& routes) {
  const std::optional<uint16_t> home =
      core_.part<Placement>().where_to_wait(routes, taker_.supplier, call_.random());
  if (!home) return;
  add_request(routes, *home, Via::kHome, missing());
  take_.home = requests_[0].id;
  wire::Take& take = requests_[0].take;
  if (batch_.items_.size() < options_.at_least)
    take.wait =
        std::clamp<Duration>(call_.started() + options_.wait - now(), 0s, wire::kLongestPark);
}

// It leaves out those that do not answer.
Census Taking::ask_every_node(const Routes& routes) {
  const bool is_first = !std::exchange(swept_, true);
  wire::Inspect question{.queue = take_.queue, .min_step = take_.min_step, .checks_readers = true};
  if (take_.by_step) question.ready_steps = std::min<size_t>(missing(), wire::kMostReadySteps);
  question.lacks_items = lacks_items_;
  Census census = take_census(call_, routes, question, kSweepTimeout);
  const auto answered = [](const Census::Node& node) { return node.stats.ok(); };
  if (std::ranges::none_of(census.nodes, answered))
    census = take_census(call_, routes, question, kNever);
  const auto id_of = [&](const Census::Node& node) { return routes.map.members[node.member].id; };
  std::erase_if(census.nodes, [&](const Census::Node& node) {
    if (answered(node)) return false;
    core_.part<Placement>().avoid_if_silent(id_of(node), node.stats.error());
    if (node.stats.error().code != Errc::kUnavailable) heard_.failure = node.stats.error();
    call_.note(node.stats.error());
    return true;
  });
  heard_.answered = !census.nodes.empty();
  // Only one new map earns another sweep, or a cluster whose map keeps changing would get no rest.
  if (!census.whole && is_first) {
    core_.router.refresh(call_);
    heard_.passed_over = core_.router.current().get() != &routes;
  }
  std::ranges::move(census.dropped_names, std::back_inserter(batch_.dropped_));
  return census;
}

void Taking::sweep_by_step(const Routes& routes) {
  const bool may_wait = boot_time() < call_.started() + options_.wait;
  const size_t had = std::min(batch_.items_.size(), options_.at_least);
  const Census census = ask_every_node(routes);
  const size_t most = std::min<size_t>(missing(), wire::kMostReadySteps);
  const size_t least = may_wait ? std::min(options_.at_least - had, most) : 0;
  size_t ready = 0;
  for (const Census::Node& node : census.nodes) ready += node.ready_steps.size();
  lacks_items_ = ready < most;
  const LowestSteps chosen = choose_lowest_steps(census, options_.min_step, least, most);
  // The wait may have ended during the census, and a short batch be due.
  heard_.passed_over |= may_wait && boot_time() >= call_.started() + options_.wait;
  take_.max_step = chosen.max_step;
  for (size_t i = 0; i < census.nodes.size(); ++i)
    add_request(routes, census.nodes[i].member, Via::kSweep, chosen.counts[i]);
}

// Asks every node what it has, and then those with the oldest items for them. One that is being
// avoided may have recovered, so it is asked too, but comes late. Last come those that this
// take could not read from.
void Taking::sweep(const Routes& routes) {
  Census census = ask_every_node(routes);
  const auto id_of = [&](const Census::Node& node) { return routes.map.members[node.member].id; };
  std::ranges::stable_sort(census.nodes, std::greater(), [&](const Census::Node& node) {
    return std::tuple(!unreadable_.contains(id_of(node)),
                      !core_.part<Placement>().avoids(id_of(node)), node.stats->oldest);
  });
  for (const Census::Node& node : census.nodes) {
    const uint64_t count = options_.set_aside ? node.stats->set_aside : node.stats->ready;
    const size_t asked = requests_.size();
    add_request(routes, node.member, Via::kSweep, count);
    heard_.passed_over |= count > 0 && requests_.size() == asked;
  }
}

bool Taking::emit(size_t item, uint32_t id, Stream& stream) {
  wire::Take& take = requests_[item].take;
  // To get the map and a connection may have taken much of the wait.
  take.wait =
      std::clamp<Duration>(call_.started() + options_.wait - stream.queued_at, 0s, take.wait);
  wire::append_request(stream.out.text(), id, take);
  return true;
}

void Taking::on_reply(size_t item, const Reply& reply) {
  if (reply.status != wire::Status::kOk) return on_failure(item, reply.error(), false);
  wire::Delivery delivery;
  if (!wire::decode(reply.body, delivery) || delivery.items.size() > requests_[item].take.count)
    return on_failure(item, wire::malformed_reply(), true);
  heard_.answered = true;
  std::ranges::move(delivery.dropped_names, std::back_inserter(batch_.dropped_));
  heard_.again |= delivery.again;
  heard_.cold |= delivery.cold;
  heard_.held_elsewhere |= delivery.held_elsewhere;
  if (requests_[item].take.via == Via::kHome) offered_ = delivery.offered;
  if (!delivery.leads.empty()) heard_.leads = std::move(delivery.leads);
  if (delivery.dropped != 0 &&
      std::exchange(dropped_[requests_[item].id], delivery.dropped) != delivery.dropped)
    call_.progressed(reply.now);
  for (const NodeId copy : delivery.misinformed) {
    const std::shared_ptr<const Routes> routes = core_.router.current();
    const std::optional<uint16_t> member = routes->map.find(copy);
    if (member && routes->map.members[*member].up)
      core_.part<Renewer>().abandon(routes, *routes->endpoints[*member], take_.queue,
                                    requests_[item].take.claim);
  }
  if (delivery.items.empty()) return;
  if (offered_) taker_.supplier = requests_[item].id;
  if (!batch_.claims_)
    batch_.claims_ = std::make_shared<Claims>(
        options_.reader.empty() ? take_.queue
                                : wire::lane_name(wire::root_of(take_.queue), options_.reader));
  for (wire::Delivered& each : delivery.items) enter(each, requests_[item], delivery.ttl, reply);
  core_.part<Renewer>().keep(batch_.claims_, Claims::renewal_time(asked_at_, delivery.ttl));
}

void Taking::enter(wire::Delivered& delivered, const Request& request, Duration ttl,
                   const Reply& reply) {
  const std::optional<wire::ItemKey> key = wire::ItemKey::parse(delivered.key);
  if (!key || delivered.partition >= kAllPartitions || (key->seal && delivered.parts.empty()))
    return;
  const wire::Held lease{{delivered.partition, delivered.grant.version},
                         request.take.claim,
                         wire::kMaxDuration,
                         delivered.deliveries};
  Claims& claims = *batch_.claims_;
  auto [known, is_new] = numbers_.try_emplace(delivered.key);
  size_t& number = known->second;
  // The item that it has was removed, and this is another of the same name.
  if (!is_new && key->seal && claims.version(number) != lease.item.version) {
    leave_out(number);
    is_new = heard_.again = true;
  }
  const bool had = !is_new && claims.state(number) == Claims::State::kHeld;
  if (is_new) {
    number = claims.add(lease, ttl, asked_at_);
  } else {
    claims.replace(number, lease, ttl, asked_at_);
  }
  // A head that has not heard of this take's lease has given it the same item again.
  if (had) {
    heard_.again = true;
    for (TakenItem& item : batch_.items_) item.redelivered |= item.number == number;
    for (Leased& each : heard_.items) each.item.redelivered |= each.item.number == number;
    return;
  }
  Leased& leased = heard_.items.emplace_back(Leased{
      describe_item(*key, delivered.step, delivered.grant.size, delivered.redelivered, number),
      request.id,
      !options_.set_aside && !options_.group && lease.deliveries > (take_.max_deliveries + 1) / 2});
  leased.item.key = std::move(delivered.key);
  // It is kept, and the stamp shows if it is freed. So its read needs no lease or deadline.
  const auto hold = [&](wire::Grant& grant) {
    grant.released = true;
    grant.ttl = wire::kMaxDuration;
    leased.holdings.push_back(std::make_unique<Holding>(core_, reply.endpoint, reply.stream,
                                                        std::move(grant), reply.now));
    ++heard_.pieces;
  };
  if (delivered.parts.empty()) hold(delivered.grant);
  for (wire::DeliveredPart& part : delivered.parts) {
    add_part(leased.item, std::move(part.key), part.grant.size);
    hold(part.grant);
  }
}

void Taking::leave_out(size_t number) {
  batch_.claims_->mark_returning(number, Return::kUnread);
  std::erase_if(batch_.items_, [&](const TakenItem& item) { return item.number == number; });
  std::erase_if(heard_.items, [&](const Leased& each) { return each.item.number == number; });
}

void Taking::on_failure(size_t item, const Error& error, bool sent) {
  const Request& request = requests_[item];
  if (sent) core_.part<Renewer>().abandon(routes_, *request.node, take_.queue, request.take.claim);
  core_.part<Placement>().avoid_if_silent(request.id, error);
  if (!heard_.failure || heard_.failure->code == Errc::kUnavailable) heard_.failure = error;
}

// An item that makes its taker fail would take the rest of its batch with it, each time. So one
// that has had half of its deliveries comes alone. The others go back, since it would starve if it
// gave way to them. True if this has been given one.
bool Taking::isolate_suspect() {
  std::vector<Leased>& items = heard_.items;
  const auto suspect = std::ranges::find(items, true, &Leased::suspect);
  if (suspect == items.end()) return false;
  std::iter_swap(items.begin(), suspect);
  for (; items.size() > 1; items.pop_back())
    batch_.claims_->mark_returning(items.back().item.number, Return::kUnread);
  for (const TakenItem& item : std::exchange(batch_.items_, {}))
    batch_.claims_->mark_returning(item.number, Return::kUnread);
  batch_.memory_.clear();
  return true;
}

void Taking::map_items(std::span<TakenItem> pieces) {
  std::vector<Version> versions;
  for (const Leased& each : heard_.items) {
    for (const auto& holding : each.holdings) versions.push_back(holding->grant.version);
  }
  map_pieces(client_, pieces, versions);
}

Result<> Taking::read_items() {
  std::vector<Leased>& leased = heard_.items;
  if (leased.empty()) return {};
  if (!options_.fetch) {
    for (Leased& each : leased) batch_.items_.push_back(std::move(each.item));
    call_.progressed(boot_time());
    return {};
  }
  std::vector<TakenItem> pieces;
  pieces.reserve(heard_.pieces);
  for (Leased& each : leased) std::ranges::move(pieces_of(each.item), std::back_inserter(pieces));
  if (options_.view) map_items(pieces);
  const size_t blocks = batch_.memory_.size();
  if (Result<> given = give_buffers(pieces, options_.buffers, batch_.memory_); !given.ok()) {
    const auto piece = std::ranges::find_if(pieces, &TakenItem::too_large);
    if (piece != pieces.end()) batch_.claims_->mark_returning(piece->number, Return::kFailed);
    return given;
  }
  std::vector<RangeRead> reads;
  reads.reserve(pieces.size());
  for (Leased& each : leased) {
    for (size_t i = 0; i < each.holdings.size(); ++i) {
      const TakenItem& piece = pieces_of(each.item)[i] = std::move(pieces[reads.size()]);
      reads.push_back({each.holdings[i].get(), {piece.data, piece.view ? 0 : piece.size}});
    }
  }
  read_all(call_, reads);
  const auto read = [](const RangeRead& each) { return each.result.ok(); };
  std::ranges::any_of(reads, read) ? call_.progressed(boot_time()) : batch_.memory_.resize(blocks);
  std::span<const RangeRead> left = reads;
  for (Leased& each : leased) {
    keep_if_read(each, left.first(each.holdings.size()));
    left = left.subspan(each.holdings.size());
  }
  return {};
}

// An item that cannot be read goes back. That counts as a delivery only if it is damaged.
void Taking::keep_if_read(Leased& leased, std::span<const RangeRead> reads) {
  const auto failed =
      std::ranges::find_if(reads, [](const RangeRead& each) { return !each.result.ok(); });
  if (failed == reads.end()) return batch_.items_.push_back(std::move(leased.item));
  const bool damaged = std::ranges::any_of(reads, &RangeRead::damaged);
  batch_.claims_->mark_returning(leased.item.number, damaged ? Return::kFailed : Return::kUnread);
  unreadable_.insert(leased.from);
  heard_.unread = true;
  if (const Error& error = failed->result.error(); error.code == Errc::kInterrupted) {
    heard_.failure = error;
  } else if (!heard_.failure) {
    heard_.failure = Error{Errc::kUnavailable, error.message};
  }
}

}  // namespace leasehold::client
