#include "control/membership/lag_watch.h"

#include <cmath>

#include "base/probe.h"

namespace leasehold::control {
namespace {

constexpr Duration kLeastLag = 100ms;  // Sound members of a busy cluster reach tens of these.
constexpr Duration kLagMemory = 300ms;
constexpr Duration kWorkMemory = 1s;
constexpr size_t kWitnesses = 5;
constexpr int kCalmerBy = 8;
constexpr int kQuickerBy = 4;
constexpr double kBusierBy = 1.3;
// Over the time of one round, so that no single stall is enough.
constexpr Duration kTimeToName = 700ms;
constexpr Duration kLongestRoundCounted = kPeerTimeout + kPingPeriod;
// In a cluster that is busy all over, each node asks about this often.
constexpr Duration kLongestRest = 16 * kPingPeriod;

double weight(Duration elapsed, Duration memory) { return 1 - std::exp(-1.0 * elapsed / memory); }

template <typename Range, typename Figure>
auto median(const Range& range, Figure figure) {
  std::vector<decltype(figure(range[0]))> figures;
  std::ranges::transform(range, std::back_inserter(figures), figure);
  std::ranges::sort(figures);
  return figures[figures.size() / 2];
}

// A member that returns with single partitions applies every removal that they have missed. That
// can fill its threads for seconds, and is in no count of its work.
bool heads_a_merge(const PartitionMap& map, NodeId id) {
  const std::optional<uint16_t> member = map.find(id);
  return std::ranges::any_of(map.partitions, [&](const Partition& each) {
    return each.fallback.merging != 0 && !each.no_room && !each.chain.empty() &&
           each.chain[0].member == member && restorer_of(map, each);
  });
}

}  // namespace

void LagWatch::tick(const Report& report) {
  const Time now = context_.now();
  const Duration elapsed = now - std::exchange(last_tick_, now);
  take(report, elapsed);
  const Lag lag = worst();
  if (rest_ > kPingPeriod && lag.wait >= 2 * round_.lag) {
    rest_ = 0s;
    asking_.hurry();
  }
  if (lag.wait < kLeastLag) {
    laggard_ = {};
    debt_.add(-elapsed, kTimeToName);
    rest_ = 0s;
  } else if (asking_.start(now)) {
    begin_round(lag);
  }
}

void LagWatch::take(const Report& report, Duration elapsed) {
  unreachable_ = report.unreachable;
  if (elapsed <= 0s) return;
  const double done = report.work - std::min(report.work, std::exchange(work_, report.work));
  work_rate_ += weight(elapsed, kWorkMemory) * (done / (elapsed / 1.0s) - work_rate_);
  const double share = weight(elapsed, kLagMemory);
  for (auto& [peer, mean] : lags_) mean -= std::chrono::ceil<Duration>(share * mean);
  for (const Lag& lag : report.lags)
    lags_[lag.peer] += std::chrono::floor<Duration>(share * lag.wait);
  std::erase_if(lags_, [](const auto& each) { return each.second < 10us; });
}

Lag LagWatch::worst() const {
  Lag worst;
  const auto consider = [&](NodeId peer, Duration wait) {
    if (wait < kLeastLag) return;
    const auto index = context_.map->find(peer);
    // It keeps to one peer, unless another is markedly worse.
    const auto rank = [&](const Lag& of) { return of.wait * (of.peer == round_.peer.id ? 2 : 1); };
    if (index && context_.map->members[*index].up && rank({peer, wait}) > rank(worst))
      worst = {peer, wait};
  };
  for (const auto& [peer, mean] : lags_) consider(peer, mean);
  if (last_tick_ < told_until_) consider(told_.peer, told_.wait);
  return worst;
}

// A node whose link is slow only outwards sees its writes wait, but cannot judge. Its peer can.
Load LagWatch::answer(const Comparison& asked) {
  if (asked.about == context_.self.id && asked.sender.wait >= kLeastLag) {
    told_ = asked.sender;
    told_until_ = context_.now() + 2 * kLongestRoundCounted;
  }
  Load load{.work_rate = static_cast<uint64_t>(work_rate_)};
  for (const auto& [peer, mean] : lags_) {
    if (peer != asked.about) load.lag = std::max(load.lag, mean);
  }
  return load;
}

void LagWatch::begin_round(const Lag& lag) {
  if (lag.peer != round_.peer.id) {
    laggard_ = {};
    debt_ = {};
  }
  const PartitionMap& map = *context_.map;
  round_ = {map.members[map.find(lag.peer).value()], lag.wait, context_.now(),
            some_others(context_, kWitnesses, lag.peer)};
  ask_next();
}

void LagWatch::ask_next() {
  if (!round_.due.empty()) {
    const Member witness = round_.due.back();
    round_.due.pop_back();
    return time_ping(witness, [this](std::optional<Timing> timing) {
      if (timing) round_.witnesses.push_back(*timing);
      ask_next();
    });
  }
  if (!witnesses_are_calm()) {
    LH_PROBE("control.busy_all_over");
    rest_ = debt_.amount > 0s ? kPingPeriod : std::clamp(2 * rest_, kPingPeriod, kLongestRest);
    return end_round(false, rest_);
  }
  time_ping(round_.peer, [this](std::optional<Timing> timing) {
    rest_ = 0s;
    end_round(timing && stands_out(*timing), kPingPeriod);
  });
}

// A link may be too slow for a large ping. If it passes no small one either, it is cut, unless the
// data plane still hears the peer.
void LagWatch::time_ping(const Member& member, Timed done) {
  const auto own = lags_.find(round_.peer.id);
  const Comparison small{round_.peer.id, {context_.self.id, own != lags_.end() ? own->second : 0s}};
  Comparison large = small;
  large.is_large = true;
  auto answered = [this, member, small, done = std::move(done),
                   sent = context_.now()](const Pong& pong) {
    const bool tries_again = pong.kind == Pong::Kind::kSilent && member.id == small.about;
    const auto finish = [=, this, took = context_.now() - sent](const Pong& last) {
      const bool crawls = tries_again && last.kind == Pong::Kind::kSilent &&
                          std::ranges::count(unreachable_, member.id) == 0;
      done(last.kind == Pong::Kind::kRunning || crawls ? std::optional(Timing{took, last.load})
                                                       : std::nullopt);
    };
    tries_again ? ping(context_, member, finish, {.for_health = true, .comparison = small})
                : finish(pong);
  };
  ping(context_, member, std::move(answered), {.comparison = large});
}

bool LagWatch::witnesses_are_calm() const {
  const size_t calm = std::ranges::count_if(round_.witnesses, [&](const Timing& each) {
    return kCalmerBy * each.load.lag <= round_.lag;
  });
  return calm > 0 && 4 * calm >= 3 * round_.witnesses.size();
}

bool LagWatch::stands_out(const Timing& peer) const {
  const Duration took = median(round_.witnesses, [](const Timing& each) { return each.took; });
  const double rate =
      median(round_.witnesses, [](const Timing& each) { return 1.0 * each.load.work_rate; });
  return peer.took >= kQuickerBy * took && 1.0 * peer.load.work_rate <= kBusierBy * rate &&
         !heads_a_merge(*context_.map, round_.peer.id);
}

void LagWatch::end_round(bool stands_out, Duration pause) {
  const Time now = context_.now();
  const Duration spent = std::min(now - round_.began + kPingPeriod, kLongestRoundCounted);
  debt_.add(stands_out ? spent : -2 * spent, kTimeToName);
  const Lag lag = worst();
  laggard_ = stands_out && debt_.tripped && lag.peer == round_.peer.id ? lag : Lag{};
  asking_.finish(now + pause);
}

}  // namespace leasehold::control
