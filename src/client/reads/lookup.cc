#include "client/reads/lookup.h"

#include <bit>

#include "base/checksum.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "base/recycler.h"
#include "client/mirrors/mirror.h"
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
constexpr uint64_t kGolden = 0x9e3779b97f4a7c15;

// A node decides for each run of lookups whether they had better be fetched. More than that surely
// had.
uint32_t inline_limit(size_t items_for_the_node) {
  return items_for_the_node <= wire::kLongestRun ? wire::kMaxInline : wire::kAlwaysInline;
}

// Of a copy, as the one to ask. Only the last is not hedged against.
enum Merit : uint8_t { kUnusable, kDamaged, kSuspect, kSlow, kSound, kTail, kNear, kWorthAWait };

class Lookups final : public Conversation {
 public:
  Lookups(Call& call, Keys keys, std::span<Found> items, Want want, CarriedValues* values)
      : call_(call), keys_(keys), items_(items), want_(want), values_(values) {}

  // Gives whether any item is left, and sets `stuck` unless all of those have a new copy to ask.
  bool attempt(const Routes& routes, bool& stuck) {
    asked_at_ = answered_at_ = boot_time();
    stuck_ = false;
    tick_ = wire::tick_of(routes.map);
    asked_.resize(items_.size());
    for (const Found& item : items_)
      prefetch_to_read(&routes.way(routes.map.partition_of(item.hash)));
    for (size_t i = 0; i < items_.size(); ++i) {
      if (!items_[i].done && !route_straight(routes, i)) route(routes, i);
    }
    round_.run();
    if (answered_at_ > asked_at_) call_.core().hedging.note_round(answered_at_ - asked_at_);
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
    Endpoint* node = nullptr;  // Null if the one to ask is down.
  };

  Path path_of(size_t i) const { return asked_[i].node != nullptr ? Path{asked_[i].node} : Path(); }

  // The usual first attempt: the chain is whole, and the copy that suits the key is sound.
  bool route_straight(const Routes& routes, size_t i) {
    Found& item = items_[i];
    const Routes::Way& way = routes.way(routes.map.partition_of(item.hash));
    if (item.term != 0 || item.turn != 0 || want_ < Want::kLeasedValue || way.copies != 2 ||
        way.tail == Routes::Way::kNone || call_.gave_up())
      return false;
    Core& core = call_.core();
    const ReadPattern pattern = core.part<ReadPatterns>().guess(keys_[item.index]);
    const auto is_sound = [&](uint16_t member) {
      return merit_of(routes, member, item, kSound) == kSound;
    };
    if (pattern == ReadPattern::kHeavy || !is_sound(way.head) || !is_sound(way.tail)) return false;
    const bool at_tail = pattern == ReadPattern::kLight;
    Endpoint& node = *routes.endpoints[at_tail ? way.tail : way.head];
    item.term = way.term;
    item.asked = at_tail ? 1 : 0;
    asked_[i] = {0b11, &node};
    round_.add(node, i, at_tail ? std::min(kTimeout, core.hedging.after()) : kTimeout);
    return true;
  }

  bool route_to_layer(const Routes& routes, const leasehold::Partition& partition, size_t i) {
    const std::optional<uint16_t> holder = restorer_of(routes.map, partition);
    if (!holder || call_.gave_up()) {
      items_[i].on_layer = 0;
      return false;
    }
    asked_[i].node = routes.endpoints[*holder];
    round_.add(*routes.endpoints[*holder], i, kTimeout);
    return true;
  }

  void route(const Routes& routes, size_t i) {
    Found& item = items_[i];
    const PartitionId id = routes.map.partition_of(item.hash);
    const leasehold::Partition& partition = routes.partition(id);
    if (std::exchange(item.term, partition.term) != partition.term) item.lacking = 0;
    if (item.on_layer != 0 && route_to_layer(routes, partition, i)) return;
    const size_t copies = std::min<size_t>(partition.chain.size(), 32);
    const size_t first =
        (item.lacking != 0 ? 0 : (call_.core().salt ^ id * kGolden >> 32) % 720) + item.turn;
    const bool only_head = std::exchange(item.at_head, false);
    const ReadPattern pattern = want_ == Want::kPresence
                                    ? ReadPattern::kHeavy
                                    : call_.core().part<ReadPatterns>().guess(keys_[item.index]);
    Merit best = kUnusable;
    int candidates = 0;
    int sound = 0;
    item.head_is_damaged =
        copies > 0 && call_.core().part<DamagedCopies>().contains(
                          item.hash, routes.endpoints[partition.chain[0].member]->id());
    asked_[i].copies = static_cast<uint32_t>((uint64_t{1} << copies) - 1);
    item.conceding = item.lacking != 0;
    for (size_t step = 0; step < copies; ++step) {
      const size_t place = (first + step) % copies;
      const Copy& copy = partition.chain[place];
      if (copy.state != CopyState::kInSync || (item.lacking >> place & 1) != 0) continue;
      item.conceding = false;
      if (!routes.map.members[copy.member].up || (only_head && place != 0)) continue;
      ++candidates;
      const Merit merit =
          merit_of(routes, copy.member, item, merit_of_place(pattern, place, copies));
      sound += merit >= kSound ? 1 : 0;
      if (merit > best) item.asked = place;
      best = std::max(best, merit);
    }
    if (item.conceding) {  // In the chain's order, since values travel that way.
      item.asked = std::countr_one(item.lacking);
      candidates = routes.map.members[partition.chain[item.asked].member].up ? 1 : 0;
    }
    asked_[i].node =
        candidates > 0 ? routes.endpoints[partition.chain[item.asked].member] : nullptr;
    if (call_.gave_up() && call_.has_given_up_on(path_of(i))) {
      item.error = call_.gave_up();
      item.done = true;
      return;
    }
    if (candidates == 0) {
      stuck_ = item.unanswered = true;
      item.lacking = 0;
      return call_.note({Errc::kUnavailable, "a copy that may hold the key is down"});
    }
    const size_t member = partition.chain[item.asked].member;
    round_.add(*routes.endpoints[member], i,
               candidates == 1                   ? kNever
               : best <= kSuspect                ? kLastTimeout
               : sound > 1 && best < kWorthAWait ? std::min(kTimeout, call_.core().hedging.after())
                                                 : kTimeout);
  }

  Merit merit_of_place(ReadPattern pattern, size_t place, size_t copies) const {
    if (pattern == ReadPattern::kCounted && place == 0) return kWorthAWait;
    return pattern == ReadPattern::kLight && want_ != Want::kNearLease && place + 1 == copies
               ? kTail
               : kSound;
  }

  Merit merit_of(const Routes& routes, size_t member, const Found& item, Merit of_place) const {
    const Endpoint& node = *routes.endpoints[member];
    if (call_.core().part<DamagedCopies>().contains(item.hash, node.id())) return kDamaged;
    if (node.suspect(asked_at_)) return kSuspect;
    if (item.turn == 0 && want_ == Want::kNearLease && routes.on_this_host[member])
      return kWorthAWait;
    if (node.slow(asked_at_)) return kSlow;
    if (item.turn != 0) return kSound;
    return std::max(of_place, routes.on_this_host[member] ? kNear : kSound);
  }

  rpc::Effect effect() const override {
    return want_ == Want::kPresence ? rpc::Effect::kNone : rpc::Effect::kLease;
  }

  bool emit(size_t i, uint32_t id, Stream& stream) override {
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
      const uint32_t limit =
          want_ <= Want::kNearLease || stream.segment ? 0 : inline_limit(round_.company());
      wire::append_request(
          stream.out.text(), id,
          wire::Lookup{key, limit, want_ == Want::kValue && call_.core().options.release,
                       stream.deadline_in_ticks(call_.deadline(), round_.now(), tick_), search});
    }
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    Found& item = items_[i];
    answered_at_ = reply.now;
    if (reply.status == Status::kAbsent) {
      on_absent(i, reply);
    } else if (reply.status == Status::kBusy && !item.conceding) {
      on_busy(item, reply);
    } else if (reply.status == Status::kAskHead) {
      on_ask_head(item, reply);
    } else if (reply.status != Status::kOk || item.conceding) {
      const Error error = reply.error();
      call_.note(error);
      try_again(item, error);
      if (wire::Outcome left; reply.status == Status::kUnknown && wire::decode(reply.body, left))
        item.on_layer = left.version;
    } else if (want_ != Want::kPresence &&
               !(item.holding = hold(call_, reply, asked_at_, &item.carried))) {
      try_again(item, {Errc::kUnavailable, "the node sent a malformed grant"});
    } else {
      item.done = item.present = true;
      if (grants_are_progress_) call_.progressed(reply.now);
      if (item.holding) on_grant(item, *item.holding);
    }
    item.unanswered = false;
  }

  void on_grant(Found& item, Holding& holding) {
    const std::string_view key = keys_[item.index];
    holding.key_hash = item.hash;
    if (item.carried.empty() && worth_mirroring(holding, key)) holding.key = key;
    if (holding.grant.counted) holding.count_under(key);
    call_.core().part<ReadPatterns>().note(key, pattern_of(holding.grant));
    item.carried = values_ != nullptr ? values_->keep(item.carried) : Bytes();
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
  Round round_{call_, *this};
  Duration tick_{1};
  Time asked_at_{0};
  Time answered_at_{0};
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
