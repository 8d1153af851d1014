#include "client/reads/lookup.h"

#include <bit>

#include "base/checksum.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "base/probe.h"
#include "base/recycler.h"
#include "client/core/race.h"
#include "client/mirrors/mirror.h"
#include "client/reads/copy_choice.h"
#include "client/reads/counts.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/own_reads.h"
#include "client/reads/read_patterns.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr Duration kTimeout = 1s;
constexpr Duration kLastTimeout = 4s;  // Every copy has failed of late, so all may just be busy.
constexpr Duration kSlowAnswer = 20ms;
constexpr Duration kLastLook = 200ms;  // Outlasts a pause between two attempts.
// The editor ends Member::expected a little sooner, unless etcd is down.
constexpr Duration kLongestExpectation = 2500ms;

uint32_t bit(size_t place) { return 1U << place; }

class Lookups final : public Contest {
 public:
  Lookups(Call& call, Keys keys, std::span<Found> items, Want want, CarriedValues* values)
      : call_(call), keys_(keys), items_(items), want_(want), values_(values) {}

  // Gives whether any item is left, and sets `stuck` unless all of those have a new copy to ask.
  bool attempt(const Routes& routes, bool& stuck) {
    asked_at_ = boot_time();
    routes_ = &routes;
    stuck_ = false;
    tick_ = wire::tick_of(routes.map);
    asked_.resize(items_.size());
    for (const Found& item : items_)
      prefetch_to_read(&routes.way(routes.map.partition_of(item.hash)));
    for (size_t i = 0; i < items_.size(); ++i) {
      if (!items_[i].done && !route_straight(routes, i)) route(routes, i);
    }
    race_.run();
    stuck = stuck_;
    return std::any_of(items_.begin(), items_.end(), [](const Found& item) { return !item.done; });
  }

  // The others may have had no second attempt while these were waited for, and get a moment more.
  bool give_up_unanswered(const Error& why) {
    bool any = false;
    for (size_t i = 0; i < items_.size() && why.code == Errc::kUnavailable; ++i) {
      Found& item = items_[i];
      if (item.done || !item.unanswered) continue;
      call_.give_up_on(path_of(i));
      item.error = why;
      any = item.done = true;
    }
    return any;
  }

 private:
  // An item's, in the last attempt.
  struct Asked {
    uint32_t copies = 0;       // A bit for each.
    uint32_t spares = 0;       // Those that may yet have a second try.
    Endpoint* node = nullptr;  // Null if the one to ask is down.
  };

  using Candidates = absl::InlinedVector<Candidate, 4>;

  Path path_of(size_t i) const { return asked_[i].node != nullptr ? Path{asked_[i].node} : Path(); }

  void ask(size_t i, Endpoint& node, Duration silence_timeout) {
    asked_[i].node = &node;
    race_.add(node, i, silence_timeout);
  }

  // The usual first attempt: both copies are in sync, and the better one is sound.
  bool route_straight(const Routes& routes, size_t i) {
    Found& item = items_[i];
    const PartitionId id = routes.map.partition_of(item.hash);
    const Routes::Way& way = routes.way(id);
    if (item.term != 0 || item.turn != 0 || want_ == Want::kNearLease || way.copies != 2 ||
        way.tail == Routes::Way::kNone || call_.gave_up())
      return false;
    const ReadPattern pattern = guess_for(item);
    const std::array copies{candidate(routes, id, way.head, 0, item, pattern),
                            candidate(routes, id, way.tail, 1, item, pattern)};
    if (std::min(copies[0].merit, copies[1].merit) < Merit::kSlow) return false;
    item.term = way.term;
    item.asked = choose_copy(copies);
    asked_[i] = {.copies = 0b11, .spares = 0b11 ^ bit(item.asked)};
    ask(i, *routes.endpoints[item.asked == 0 ? way.head : way.tail], kTimeout);
    return true;
  }

  bool route_to_layer(const Routes& routes, const leasehold::Partition& partition, size_t i) {
    const std::optional<uint16_t> holder = restorer_of(routes.map, partition);
    if (!holder || call_.gave_up()) {
      items_[i].on_layer = 0;
      return false;
    }
    ask(i, *routes.endpoints[*holder], kTimeout);
    return true;
  }

  // Such a value can be made again, so its reader waits only for a node that may be busy, and stops
  // in time to say why. The map must be from this call.
  bool is_only_copy_down(const Routes& routes, const leasehold::Partition& partition, Found& item) {
    if (!partition.single || !lacks_its_holder(routes.map, partition) ||
        !call_.core().router.was_confirmed_since(call_.started()) ||
        call_.core().router.current().get() != &routes)
      return false;
    if (expects_its_holder(routes.map, partition) && call_.remaining() > kLastLook &&
        boot_time() - routes.adopted_at < kLongestExpectation)
      return false;
    LH_PROBE("single.only_copy_down");
    item.error = {Errc::kUnavailable, "the node with the value's only copy is down",
                  Reason::kOnlyCopyDown};
    return item.done = true;
  }

  void route(const Routes& routes, size_t i) {
    Found& item = items_[i];
    const leasehold::Partition& partition = routes.partition(routes.map.partition_of(item.hash));
    const Term earlier = std::exchange(item.term, partition.term);
    if (earlier != partition.term) item.lacking = 0;
    asked_[i] = {.copies = asked_[i].copies};
    if (item.on_layer != 0 && route_to_layer(routes, partition, i)) return;
    if (earlier != 0 && is_only_copy_down(routes, partition, item)) return;
    const size_t copies = std::min<size_t>(partition.chain.size(), 32);
    item.head_is_damaged =
        copies > 0 && call_.core().part<DamagedCopies>().contains(
                          item.hash, routes.endpoints[partition.chain[0].member]->id());
    asked_[i].copies = static_cast<uint32_t>((uint64_t{1} << copies) - 1);
    uint32_t unheard = 0;
    uint32_t up = 0;
    for (size_t place = 0; place < copies; ++place) {
      const Copy& copy = partition.chain[place];
      unheard |= copy.state == CopyState::kInSync ? bit(place) & ~item.lacking : 0;
      up |= routes.map.members[copy.member].up ? bit(place) : 0;
    }
    const bool only_head = std::exchange(item.at_head, false);
    item.conceding = item.lacking != 0 && unheard == 0;
    // Conceding goes in the chain's order, since values travel that way.
    const uint32_t usable = up & (item.conceding ? bit(std::countr_one(item.lacking))
                                  : only_head    ? unheard & bit(0)
                                                 : unheard);
    Candidates all = candidates(routes, item, usable);
    if (usable != 0) item.asked = choose(all, item, earlier != 0);
    asked_[i].node = usable != 0 ? routes.endpoints[partition.chain[item.asked].member] : nullptr;
    if (call_.gave_up() && call_.has_given_up_on(path_of(i))) {
      item.error = call_.gave_up();
      item.done = true;
      return;
    }
    if (usable == 0) {
      stuck_ = item.unanswered = true;
      item.lacking = 0;
      return call_.note({Errc::kUnavailable, "a copy that may hold the key is down"});
    }
    const Merit merit = all[item.asked].merit;
    for (size_t place = 0; place < copies; ++place) {
      if (place != item.asked && all[place].merit > Merit::kDamaged) asked_[i].spares |= bit(place);
    }
    if (merit == Merit::kNeeded && want_ == Want::kNearLease) asked_[i].spares = 0;
    ask(i, *asked_[i].node,
        std::has_single_bit(usable) ? kNever
        : merit <= Merit::kSuspect  ? kLastTimeout
                                    : kTimeout);
  }

  // Retries go round the copies whatever their waits, and a miss goes along the chain.
  static size_t choose(Candidates& all, const Found& item, bool has_asked) {
    if (item.turn == 0 && item.lacking == 0) return choose_copy(all);
    const size_t first = item.lacking != 0 ? item.turn
                         : has_asked       ? item.asked + 1
                                           : choose_copy(all) + item.turn;
    for (size_t step = 0; step < all.size(); ++step) {
      Candidate& copy = all[(first + step) % all.size()];
      copy = {.merit = copy.merit, .rank = all.size() - step};
    }
    return choose_copy(all);
  }

  ReadPattern guess_for(const Found& item) const {
    return want_ == Want::kPresence ? ReadPattern::kLight
                                    : call_.core().part<ReadPatterns>().guess(keys_[item.index]);
  }

  // One for each place of the chain.
  Candidates candidates(const Routes& routes, const Found& item, uint32_t usable) const {
    const PartitionId id = routes.map.partition_of(item.hash);
    const std::vector<Copy>& chain = routes.partition(id).chain;
    const ReadPattern pattern = guess_for(item);
    Candidates all(std::min<size_t>(chain.size(), 32));
    for (size_t place = 0; place < all.size(); ++place) {
      if ((usable & bit(place)) != 0)
        all[place] = candidate(routes, id, chain[place].member, place, item, pattern);
    }
    return all;
  }

  Candidate candidate(const Routes& routes, PartitionId id, size_t member, size_t place,
                      const Found& item, ReadPattern pattern) const {
    const Endpoint& node = *routes.endpoints[member];
    const bool spreads = pattern == ReadPattern::kHeavy || want_ == Want::kNearLease;
    const bool only_grants = pattern == ReadPattern::kCounted && place == 0;
    return {merit_of(routes, member, only_grants, item),
            rank_of(node.id(), call_.core().salt + (spreads ? id : 0)),
            node.waits.expected(asked_at_)};
  }

  Merit merit_of(const Routes& routes, size_t member, bool only_grants, const Found& item) const {
    const Endpoint& node = *routes.endpoints[member];
    const bool is_near = routes.on_this_host[member];
    if (call_.core().part<DamagedCopies>().contains(item.hash, node.id())) return Merit::kDamaged;
    if (node.suspect(asked_at_)) return Merit::kSuspect;
    if (item.turn == 0 && want_ == Want::kNearLease && is_near) return Merit::kNeeded;
    if (node.slow(asked_at_)) return Merit::kSlow;
    if (item.turn != 0) return Merit::kSound;
    if (only_grants) return Merit::kNeeded;
    if (is_near) return Merit::kNear;
    return routes.duties[member].heads > 0 ? Merit::kSound : Merit::kSpared;
  }

  Endpoint* next_node(size_t i) override {
    if (asked_[i].spares == 0) return nullptr;
    const size_t place = choose_copy(candidates(*routes_, items_[i], asked_[i].spares));
    asked_[i].spares ^= bit(place);
    const PartitionId id = routes_->map.partition_of(items_[i].hash);
    return routes_->endpoints[routes_->partition(id).chain[place].member];
  }

  rpc::Effect effect() const override {
    return want_ == Want::kPresence ? rpc::Effect::kNone : rpc::Effect::kLease;
  }

  // A node that has just been overtaken may be again, and its value would then cross twice.
  bool emit(size_t i, uint32_t id, Stream& stream) override {
    emit(i, id, stream,
         values_ == nullptr || stream.endpoint->on_trial()
             ? wire::kAlwaysInline
             : values_->limit_among(race_.company(), stream));
    return true;
  }

  // The first copy may be sending the value.
  void emit_again(size_t i, uint32_t id, Stream& stream) override {
    emit(i, id, stream, wire::kAlwaysInline);
  }

  void emit(size_t i, uint32_t id, Stream& stream, uint32_t largest_value) {
    const std::string_view key = keys_[items_[i].index];
    const Found& item = items_[i];
    const bool head_lacks = (item.lacking & 1) != 0 && item.up_to >= first_version(item.term);
    const wire::Search search{item.waited_for, head_lacks ? item.up_to : 0, item.head_is_damaged,
                              std::exchange(items_[i].on_layer, 0)};
    if (item.conceding) {
      wire::append_request(stream.out.text(), id, wire::Concede{key, item.term, item.up_to});
    } else if (want_ == Want::kPresence) {
      wire::append_request(stream.out.text(), id, wire::Contains{key, search});
    } else {
      const uint32_t limit = want_ <= Want::kNearLease || stream.segment ? 0 : largest_value;
      wire::append_request(
          stream.out.text(), id,
          wire::Lookup{key, limit, want_ == Want::kValue && call_.core().options.release,
                       stream.deadline_in_ticks(call_.deadline(), stream.queued_at, tick_),
                       search});
    }
  }

  void on_overtaken(Stream& stream) override {
    if (want_ >= Want::kLeasedValue && !stream.segment)
      wire::append_request(stream.out.text(), 0, wire::Overtaken{});
  }

  // A miss needs the first copy's word too, and a refusal may not be that copy's.
  bool accept(size_t i, const Reply& reply) override {
    if (reply.status != Status::kOk || !take_grant(items_[i], reply)) return false;
    items_[i].unanswered = false;
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    Found& item = items_[i];
    if (reply.status == Status::kAbsent) {
      on_absent(i, reply);
    } else if (reply.status == Status::kBusy && !item.conceding) {
      on_busy(item, reply);
    } else if (reply.status == Status::kLost) {
      item.error = {Errc::kUnavailable, "the value's only copy was on a node that has been lost",
                    Reason::kLost};
      item.done = true;
    } else if (reply.status == Status::kAskHead) {
      on_ask_head(item, reply);
    } else if (reply.status != Status::kOk || item.conceding) {
      const Error error = reply.error();
      call_.note(error);
      try_again(item, error);
      if (wire::Outcome left; reply.status == Status::kUnknown && wire::decode(reply.body, left))
        item.on_layer = left.version;
    } else if (!take_grant(item, reply)) {
      try_again(item, {Errc::kUnavailable, "the node sent a malformed grant"});
    }
    item.unanswered = false;
  }

  bool take_grant(Found& item, const Reply& reply) {
    if (want_ != Want::kPresence && !(item.holding = hold(call_, reply, asked_at_, &item.carried)))
      return false;
    item.done = item.present = true;
    if (grants_are_progress_) call_.progressed(reply.now);
    if (item.holding) on_grant(item, *item.holding, reply.stream);
    return true;
  }

  void on_grant(Found& item, Holding& holding, const Stream& stream) {
    const std::string_view key = keys_[item.index];
    holding.key_hash = item.hash;
    if (item.carried.empty() && worth_mirroring(holding, key)) holding.key = key;
    if (holding.grant.counted) holding.count_under(key);
    call_.core().part<ReadPatterns>().note(key, pattern_of(holding.grant));
    item.carried = values_ != nullptr ? values_->keep(item.carried, stream.connection) : Bytes();
  }

  // The first way to the head needs no pause. A node that the map wrongly has as the head does.
  void on_ask_head(Found& item, const Reply& reply) {
    call_.core().part<ReadPatterns>().note(keys_[item.index], ReadPattern::kCounted);
    item.at_head = !item.head_is_damaged;
    if (std::exchange(item.lacking, 0) == 0 && item.asked != 0) return;
    call_.note(reply.error());
    stuck_ = true;
  }

  void on_busy(Found& item, const Reply& reply) {
    call_.note(reply.error());
    stuck_ = true;
    wire::Outcome outcome;
    if (wire::decode(reply.body, outcome)) reply.stream.note_ticks(outcome.ticks, reply.now);
    if (item.waited_for < first_version(item.term)) item.waited_for = outcome.version;
    if (std::exchange(item.lacking, 0) == 0) item.turn = item.next_turn();
  }

  void on_absent(size_t i, const Reply& reply) {
    Found& item = items_[i];
    wire::Outcome outcome;
    if (!wire::decode(reply.body, outcome) || outcome.version >> kTermShift > item.term)
      return try_again(item, {Errc::kUnavailable, "the key's partition has changed"});
    if (!item.conceding)
      item.up_to = item.lacking == 0 ? outcome.version : std::min(item.up_to, outcome.version);
    // The value may have passed from this copy to a later one since that answered.
    item.lacking = (item.lacking & ((1U << item.asked) - 1)) | 1U << item.asked;
    item.done = (asked_[i].copies & ~item.lacking) == 0;
  }

  void on_failure(size_t i, const Error& error, bool sent) override {
    // A client that closes gives a slow node a moment to send such grants.
    if (sent && error.code == Errc::kInterrupted && boot_time() - asked_at_ >= kSlowAnswer)
      asked_[i].node->note_slow(boot_time());
    try_again(items_[i], error);
  }

  void try_again(Found& item, const Error& error) {
    if (item.conceding) item.lacking = 0;
    item.turn = item.next_turn();
    if (error.code == Errc::kUnavailable) {
      stuck_ = item.unanswered = true;
    } else {
      item.done = true;
      item.error = error;
    }
  }

  Call& call_;
  Keys keys_;
  std::span<Found> items_;
  // They are not if the keys are being looked up again, since their reads may fail for ever.
  const bool grants_are_progress_ = items_.size() > 1 && items_[0].turn == 0;
  Want want_;
  CarriedValues* values_;
  absl::InlinedVector<Asked, 4> asked_;
  Race race_{call_, *this};
  const Routes* routes_ = nullptr;  // During an attempt.
  Duration tick_{1};
  Time asked_at_{0};
  bool stuck_ = false;
};

void await_own_counts(Call& call, std::span<Found> items) {
  absl::InlinedVector<uint64_t, 4> hashes;
  for (const Found& item : items) hashes.push_back(item.hash);
  const Result<> settled = settle_own_reads(call, hashes);
  if (settled.ok()) return;
  call.progressed(boot_time());
  for (Found& item : items) {
    if (!call.core().part<Counts>().has_any_for(item.hash)) continue;
    item.error = settled.error();
    item.done = true;
  }
}

}  // namespace

Result<> check_wait(Duration wait) {
  if (wait >= 0s && wait <= wire::kMaxDuration) return {};
  return Error{Errc::kInvalidArgument, "wait must be from 0 to 50 years"};
}

std::shared_ptr<Holding> hold(Call& call, const Reply& reply, Time asked_at, Bytes* value) {
  wire::Grant grant;
  if (!wire::decode(reply.body, grant)) return nullptr;
  uint64_t covered = 0;
  for (const Extent& extent : grant.extents)
    covered += std::min(extent.length, segment::kMaxMemory);
  if (covered != grant.size || grant.checksums.size() != chunk_count(grant.size) ||
      grant.ttl <= 0s || grant.ttl > wire::kMaxDuration ||
      !(grant.value.empty() ||
        (grant.value.size() == grant.size && grant.size <= wire::kMaxInline))) {
    return nullptr;
  }
  if (value != nullptr) *value = as_bytes(grant.value);
  grant.value = {};
  return std::allocate_shared<Holding>(Recycler<Holding>(), call.core(), reply.endpoint,
                                       reply.stream, std::move(grant), asked_at);
}

void look_up(Call& call, Keys keys, std::span<Found> items, Want want, CarriedValues* values) {
  bool any = false;
  for (Found& item : items) {
    item = {.index = item.index, .hash = hash_key(keys[item.index]), .turn = item.turn};
    if (const Result<> valid = check_key(keys[item.index]); !valid.ok()) item.error = valid.error();
    item.done = item.error.has_value();
    any |= !item.done;
  }
  if (!call.core().part<Counts>().empty()) await_own_counts(call, items);
  Lookups lookups(call, keys, items, want, values);
  Result<> going;
  while (any && going.ok()) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    bool stuck = false;
    if (routes.ok() && !lookups.attempt(**routes, stuck)) return;
    going = !routes.ok() ? Result<>(routes.error()) : stuck ? call.pause() : Result<>();
    if (!going.ok() && lookups.give_up_unanswered(going.error())) {
      call.progressed(boot_time());
      going = {};
    }
  }
  for (Found& item : items) {
    if (!item.done) item.error = going.error();
  }
}

}  // namespace leasehold::client
