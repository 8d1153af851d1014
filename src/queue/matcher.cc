#include "queue/matcher.h"

#include <absl/container/inlined_vector.h>

#include "base/probe.h"

namespace leasehold::queue {
namespace {

using Kind = wire::QueueNotice::Kind;
using Via = wire::Take::Via;

constexpr Duration kPromiseTime = 10ms;
// An item reaches a taker on another node within this, unless its put alone took longer.
constexpr Duration kPrompt = 20ms;
// A taker that asked this lately is as likely to be alive as one that is asking now.
constexpr Duration kSurelyAlive = 100ms;
constexpr Duration kRefreshEvery = 1s;
constexpr size_t kRepeatsInARefresh = 16;  // Of an idle queue, however many peers there are.
// Each thread has its own links, so a notice can be overtaken by one that was sent this much later.
constexpr Duration kOvertakenBy = 100ms;
// A trainer may come for a batch only once in a long step, and should then know where to go.
constexpr Duration kTakersRemembered = 120s;
// A taker gets the items of its own node first, unless another's are this much older.
constexpr Duration kHomeAdvantage = 100ms;
// An item goes to a taker on its own node, unless another's has waited this much longer.
constexpr Duration kStarving = 1s;
constexpr Duration kAdvertiseAfter = 50ms;
constexpr Duration kAdvertiseEvery = 100ms;  // To any one peer.
// While a node has takers of its own, only takers that wait are sent to it for items this young.
constexpr Duration kLeftToHome = 1s;
constexpr size_t kTicksInALap = 16;  // Of adverts. With kLeftToHome, it bounds the order.
// A lead is good while its node's items are not much younger than this and the next best node's.
constexpr Duration kLeadAdvantage = 500ms;
constexpr Duration kLongestLead = 2s;
constexpr Duration kTimeToWarm = 500ms;  // More than a lap of adverts.
constexpr size_t kAbandonedClaims = 256;

uint32_t capped(uint64_t count) { return std::min<uint64_t>(count, UINT32_MAX); }

}  // namespace

void Matcher::set_peers(std::span<const Member> members) {
  std::vector<Peer> peers;
  for (const Member& member : members) {
    const Peer* known = peer(member.id);
    const bool same = known != nullptr && known->incarnation == member.incarnation;
    peers.push_back(same ? *known : Peer{member.id, member.incarnation});
  }
  std::sort(peers.begin(), peers.end(), [](const Peer& a, const Peer& b) { return a.id < b.id; });
  peers_ = std::move(peers);
}

Matcher::Peer* Matcher::peer(NodeId id) {
  const auto found = std::partition_point(peers_.begin(), peers_.end(),
                                          [&](const Peer& each) { return each.id < id; });
  return found != peers_.end() && found->id == id ? &*found : nullptr;
}

size_t Matcher::unpromised(Supply supply) const {
  size_t left = supply.ready;
  for (const Promise& promise : promises_) left -= std::min<size_t>(left, promise.count);
  return left;
}

// Gives how much of the count had been promised.
uint32_t Matcher::settle(uint64_t to, uint32_t count) {
  uint32_t settled = 0;
  std::erase_if(promises_, [&](Promise& promise) {
    const uint32_t part = promise.to == to ? std::min(count - settled, promise.count) : 0;
    settled += part;
    return (promise.count -= part) == 0;
  });
  return settled;
}

void Matcher::note_want(Peer& from, uint32_t count, Duration waited, Time now) {
  from.wanted_at = now;
  from.wants = count;
  from.waiting_since = now - std::min<Duration>(waited, wire::kMaxDuration);
  from.starving = waited > kStarving;
}

// The takers that were offered them find nothing, which costs far less than the items' crossing.
void Matcher::withdraw_offers(Supply supply, uint32_t needed) {
  uint64_t spoken_for = std::min<uint64_t>(needed, supply.ready);
  for (const Promise& promise : promises_) spoken_for += promise.count;
  uint64_t excess = spoken_for - std::min<uint64_t>(spoken_for, supply.ready);
  std::erase_if(promises_, [&](Promise& promise) {
    const uint32_t part = promise.yields ? std::min<uint64_t>(excess, promise.count) : 0;
    if (part > 0) LH_PROBE("queue.offer_withdrawn");
    excess -= part;
    return (promise.count -= part) == 0;
  });
}

// Nodes are drawn on in order of their oldest item. Young items elsewhere are left to the takers
// there, unless this node has none.
Matcher::Plan Matcher::plan(const wire::Take& request, Supply supply, Time now) {
  const size_t promised =
      settle(request.via == Via::kLead ? request.home : request.taker, request.count);
  if (request.via == Via::kHome) withdraw_offers(supply, request.count);
  // Where more has been promised than there is, the first to come has it.
  const size_t claim = request.via == Via::kSweep ? supply.ready : std::min(promised, supply.ready);
  const bool outdated = supply.oldest < request.least_age;
  const uint32_t here = outdated ? 0 : capped(std::max(claim, unpromised(supply)));
  if (here > 0) misses_ = 0;
  // It will wait again, but its home would not say so until the next refresh.
  if (Peer* home = peer(request.home);
      home != nullptr && request.via == Via::kLead && here == 0 && request.waited > kStarving)
    note_want(*home, request.count, request.waited, now);
  if (request.via != Via::kHome)
    return {.here = std::min(here, request.count), .outdated = outdated};

  // A crowd that starts together does not all ask every node, unless it might pass over older
  // items.
  const bool is_first = now >= has_takers_until_;
  if (is_first) cold_until_ = now + kTimeToWarm;
  Plan plan{.cold = !peers_.empty() &&
                    (is_first || (now < cold_until_ && supply.ready > 0 && !request.has_swept))};
  attended_until_ = now + kLeftToHome;
  has_takers_until_ = now + kTakersRemembered;
  if (plan.cold && supply.ready > 0) return plan;
  absl::InlinedVector<std::pair<Duration, Peer*>, 8> sources;
  if (here > 0) sources.emplace_back(supply.oldest * 5 / 4 + kHomeAdvantage, nullptr);
  for (Peer& each : peers_) {
    if (each.supply.ready > 0 && now < each.supply_until &&
        (here == 0 || each.supply.oldest >= kAdvertiseAfter))
      sources.emplace_back(each.supply.oldest + (now - each.supply_at), &each);
  }
  std::sort(sources.begin(), sources.end(), std::greater());
  uint32_t left = request.count;
  for (const auto& [age, source] : sources) {
    if (left == 0) {
      for (wire::Lead& lead : plan.leads) lead.least_age = (age - kLeadAdvantage) * 4 / 5;
      break;
    }
    const uint32_t count = std::min(left, source == nullptr ? here : capped(source->supply.ready));
    left -= count;
    if (source == nullptr) {
      plan.here = count;
    } else {
      source->supply.ready -= count;
      plan.leads.push_back({source->id, count});
    }
  }
  return plan;
}

void Matcher::park(const wire::Take& request, cluster::Waiter waiter, Time now) {
  const Time deadline = now + std::min(request.wait, wire::kLongestPark);
  const auto taker =
      parked_.emplace(now - std::clamp<Duration>(request.waited, 0s, wire::kMaxDuration),
                      Parked{request, now, deadline, std::move(waiter)});
  taker->second.request.queue = {};
  wanted_ += request.count;
  next_deadline_ = std::min(next_deadline_, deadline);
  tell_wants(now);
}

Matcher::Line::iterator Matcher::leave(Line::iterator taker) {
  wanted_ -= taker->second.request.count;
  return parked_.erase(taker);
}

Matcher::Line::iterator Matcher::answer(Line::iterator taker, const wire::Delivery& delivery) {
  taker->second.waiter.reply_to<wire::Take>(delivery);
  return leave(taker);
}

bool Matcher::anyone_waits() {
  while (!parked_.empty() && parked_.begin()->second.waiter.outlet->closed())
    answer(parked_.begin(), {});
  return !parked_.empty();
}

void Matcher::abandon(uint64_t claim) {
  if (abandoned_.size() == kAbandonedClaims) abandoned_.pop_front();
  abandoned_.push_back(claim);
  const auto taker = std::find_if(parked_.begin(), parked_.end(), [&](const auto& each) {
    return each.second.request.claim == claim;
  });
  if (taker != parked_.end()) answer(taker, {});
}

bool Matcher::abandoned(uint64_t claim) const {
  return std::find(abandoned_.begin(), abandoned_.end(), claim) != abandoned_.end();
}

void Matcher::end_waits_that_drop() {
  for (auto taker = parked_.begin(); taker != parked_.end();)
    taker = taker->second.request.min_step == 0 ? std::next(taker) : answer(taker, {});
}

void Matcher::tell_want(Peer& to, Time now, uint64_t min_step) {
  to.told = !parked_.empty();
  if (to.told) min_step = std::max(min_step, parked_.begin()->second.request.min_step);
  const Duration waited = to.told ? now - parked_.begin()->first : 0s;
  to.said = {waited > kStarving, min_step};
  notices_.push_back(
      {to.id,
       {.kind = Kind::kWant, .count = capped(wanted_), .time = waited, .min_step = min_step}});
}

uint32_t Matcher::longest_rest() const { return peers_.size() / kRepeatsInARefresh + 1; }

void Matcher::tell_wants(Time now) {
  if (parked_.empty()) return;
  for (Peer& each : peers_) {
    if (!each.told) tell_want(each, now);
  }
}

void Matcher::refresh_wants(Time now) {
  uint64_t min_step = 0;
  for (auto taker = parked_.begin(); taker != parked_.end();) {
    const bool gone = taker->second.waiter.outlet->closed();
    if (!gone) min_step = std::max(min_step, taker->second.request.min_step);
    taker = gone ? answer(taker, {}) : std::next(taker);
  }
  const bool waits = !parked_.empty();
  // A taker whose wait has just ended usually asks again at once.
  const bool have_left = !std::exchange(waited_at_refresh_, waits) && !waits;
  const bool starving = waits && now - parked_.begin()->first > kStarving;
  for (Peer& each : peers_) {
    const Said said = each.said;
    const bool is_news = (each.told ? have_left : waits) || min_step > said.min_step;
    if (!is_news && said.left > 0 && (said.starving || !starving)) {
      --each.said.left;
      continue;
    }
    tell_want(each, now, min_step);
    if (is_news) continue;
    each.said.rest = std::min(2 * said.rest, longest_rest());
    each.said.left = each.said.rest - 1;
  }
}

uint32_t Matcher::spare(Supply supply, Time now) const {
  return now < attended_until_ && supply.oldest < kLeftToHome ? 0 : capped(unpromised(supply));
}

void Matcher::tell_supply(Peer& to, Kind kind, uint32_t count, Supply supply, Time now) {
  to.advertised_at = now;
  notices_.push_back(
      {to.id, {.kind = kind, .count = count, .ready = spare(supply, now), .time = supply.oldest}});
}

// Its home has taken the count off what it knew, so a node that has just run out need not say so.
void Matcher::advertise_to(NodeId home, bool in_vain, Supply supply, Time now) {
  Peer* to = peer(home);
  if (to != nullptr &&
      (in_vain || spare(supply, now) > 0 || now - to->advertised_at > kAdvertiseAfter))
    tell_supply(*to, Kind::kAdvert, 0, supply, now);
}

void Matcher::hear(const wire::QueueNotice& notice, Time now) {
  Peer* from = peer(notice.node);
  if (from == nullptr) return;
  const Duration time = std::clamp<Duration>(notice.time, 0s, wire::kMaxDuration);
  if (notice.kind != Kind::kWant) from->said.left = 0;  // It has items, and may have lost an offer.
  if (notice.kind == Kind::kWant) {
    from->has_takers_until = now + 3 * longest_rest() * kRefreshEvery;
    if (notice.count == 0 && now < from->wanted_at + kOvertakenBy) return;
    note_want(*from, notice.count, time, now);
  } else if (notice.kind == Kind::kHeld) {
    from->holds_until = now + std::min(time, kLeftToHome) + kOvertakenBy;
  } else if (notice.kind == Kind::kPass) {
    settle(from->id, notice.count);
    ++misses_;
  } else {
    from->supply = {notice.ready, time};
    from->supply_at = now;
    from->supply_until = now + std::clamp(2 * time, kAdvertiseAfter, kLongestLead);
    if (notice.kind != Kind::kOffer) return;
    on_offer(*from, notice.count);
    tell_wants(now);
  }
}

void Matcher::on_offer(Peer& from, uint32_t count) {
  from.told = false;
  while (count > 0 && anyone_waits()) {
    const uint32_t wanted = parked_.begin()->second.request.count;
    count -= std::min(count, wanted);
    answer(parked_.begin(), {.leads = {{from.id, wanted}}, .offered = true});
  }
  if (count == 0) return;
  LH_PROBE("queue.offer_passed");
  from.supply.ready += count;
  notices_.push_back({from.id, {.kind = Kind::kPass, .count = count}});
}

Matcher::Peer* Matcher::longest_waiting_peer() {
  Peer* longest = nullptr;
  for (Peer& each : peers_) {
    if (each.wants > 0 &&
        (longest == nullptr || std::pair(!each.starving, each.waiting_since) <
                                   std::pair(!longest->starving, longest->waiting_since)))
      longest = &each;
  }
  return longest;
}

void Matcher::note_put(Duration took) {
  slow_put_ = took > kPrompt ? std::min(took, kLeftToHome) : 0s;
}

// Where copying an item is slow, so is sending it to another node's taker. Those of this node then
// get as long to come for it. The first call starts that time.
bool Matcher::has_head_start(Time now) {
  unclaimed_since_ = std::min(unclaimed_since_, now);
  return now < attended_until_ && now < unclaimed_since_ + slow_put_;
}

void Matcher::tell_of_hold(uint32_t count, Time now) {
  const Time until = unclaimed_since_ + slow_put_;
  for (Peer& each : peers_) {
    if (each.wants > 0 && std::exchange(each.told_of_hold_until, until) != until)
      notices_.push_back({each.id, {.kind = Kind::kHeld, .count = count, .time = until - now}});
  }
}

// A taker whose wait ends does not leave with nothing while an offer is being held back.
wire::Delivery Matcher::last_word(Time now) const {
  const auto holds = [&](const Peer& each) { return now < each.holds_until; };
  return {.held_elsewhere = std::ranges::any_of(peers_, holds)};
}

void Matcher::wake_first(uint32_t unspoken_for, Time now) {
  auto& [since, first] = *parked_.begin();
  promises_.push_back(
      {first.request.taker, std::clamp(unspoken_for, 1U, first.request.count), now + kPromiseTime});
  if (unspoken_for == 0 || now - first.came >= kSurelyAlive)
    return void(answer(parked_.begin(), {.again = true}));
  LH_PROBE("queue.taker_resumed");
  first.request.waited = now - since;
  first.request.wait = first.deadline - now;
  resumed_.push_back({first.request, std::move(first.waiter)});
  leave(parked_.begin());
}

void Matcher::offer(Peer& to, uint32_t unspoken_for, Supply supply, Time now) {
  const uint32_t count = std::clamp(unspoken_for, 1U, std::exchange(to.wants, 0));
  promises_.push_back({to.id, count, now + kPromiseTime, !to.starving});
  tell_supply(to, Kind::kOffer, count, supply, now);
}

// Wants go stale, and takers die. After each promise that comes to nothing, but the first, one more
// is made than there are items for. So a line of n that are gone is passed in log n rounds.
void Matcher::dispatch(Supply supply, Time now) {
  if (supply.ready == 0) {
    misses_ = 0;
    unclaimed_since_ = kNever;
  }
  while (unpromised(supply) > 0 || promises_.size() < misses_) {
    const uint32_t unspoken_for = capped(unpromised(supply));
    Peer* away = longest_waiting_peer();
    const bool at_home =
        anyone_waits() && (away == nullptr || !away->starving ||
                           parked_.begin()->first <= away->waiting_since + kStarving);
    if (at_home) {
      wake_first(unspoken_for, now);
    } else if (away != nullptr && (away->starving || !has_head_start(now))) {
      offer(*away, unspoken_for, supply, now);
    } else {
      if (away != nullptr) tell_of_hold(unspoken_for, now);
      return;
    }
  }
}

// A few peers at each tick, so that they do not all send their takers at once.
void Matcher::advertise(Supply supply, Time now) {
  if (supply.oldest < kAdvertiseAfter || spare(supply, now) == 0) return;
  size_t left = peers_.size() / kTicksInALap + 1;
  for (size_t tried = 0; tried < peers_.size() && left > 0; ++tried) {
    Peer& to = peers_[next_advert_++ % peers_.size()];
    if (now >= to.has_takers_until || now - to.advertised_at < kAdvertiseEvery) continue;
    tell_supply(to, Kind::kAdvert, 0, supply, now);
    --left;
  }
}

void Matcher::tick(Supply supply, Time now) {
  if (now >= next_deadline_) {
    next_deadline_ = kNever;
    for (auto taker = parked_.begin(); taker != parked_.end();) {
      const Time deadline = taker->second.deadline;
      if (now < deadline) next_deadline_ = std::min(next_deadline_, deadline);
      taker = now < deadline ? std::next(taker) : answer(taker, last_word(now));
    }
  }
  misses_ += std::erase_if(promises_, [&](const Promise& each) { return now >= each.until; });
  dispatch(supply, now);
  advertise(supply, now);
  if (now < has_takers_until_ && now >= next_refresh_) {
    next_refresh_ = now + kRefreshEvery;
    refresh_wants(now);
  }
  tell_wants(now);
}

}  // namespace leasehold::queue
