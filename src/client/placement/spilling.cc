#include "client/placement/spilling.h"

#include <cmath>

namespace leasehold::client {
namespace {

constexpr int kMuchMoreOpen = Outlook::kAllOpen / 4;
constexpr Duration kRoomKnownFor = 10s;
constexpr int kMuchSlower = 3;
constexpr uint8_t kHasTimeToSpare = 80;
// Where the others have queues too, a put that leaves its host only adds a crossing to them. Waits
// there also differ tenfold by chance.
constexpr int kMuchSlowerThanBusy = 32;
constexpr std::chrono::duration<double> kHalfLifeOfAWait = 5s;
constexpr int kWaitsAway = 8;
constexpr Duration kShortestAway = 1s;
constexpr Duration kLongestAway = 4s;
constexpr int kRestsForAComparison = 10;  // In times what it took.
constexpr size_t kMostComparisons = 64;

// By the median of the other chains. One that was too slow to answer counts as the slowest home.
Age bound_on_waits(std::span<const Standing> chains) {
  Outlook home;
  for (const Standing& chain : chains) {
    if (chain.is_home) home = home.worst_with(chain.outlook);
  }
  const bool all_are_homes = std::ranges::all_of(chains, &Standing::is_home);
  std::vector<Duration> bounds;
  for (const Standing& chain : chains) {
    if (chain.is_home && !all_are_homes) continue;
    const Outlook other = chain.is_whole ? chain.outlook : chain.outlook.worst_with(home);
    const bool has_time = other.busy < kHasTimeToSpare;
    bounds.push_back((has_time ? kMuchSlower : kMuchSlowerThanBusy) * Duration(other.wait));
  }
  std::ranges::sort(bounds);
  return to_age(Spill::kQuick + bounds[bounds.size() / 2]);
}

}  // namespace

// Room comes before speed. Ages differ by chance, so another chain must keep values twice as long.
// But one that is mostly unread also gives way to any whose victims were read, and are no younger.
Comparison Comparison::of(std::span<const Standing> answers, Time now, Time slow_until) {
  std::vector<Standing> chains(answers.begin(), answers.end());
  for (Standing& chain : chains) {
    if (chain.is_home && now < slow_until) chain.outlook.busy = Spill::kSaturated;
  }
  Spill bounds;
  for (const Standing& chain : chains) {
    const int below = std::min<int>(chain.outlook.open - kMuchMoreOpen, Spill::kReserve);
    bounds.open_below = static_cast<uint8_t>(std::max<int>(bounds.open_below, below));
  }
  for (const Standing& chain : chains) {
    if (chain.outlook.open < bounds.open_below) continue;
    bounds.younger_than = std::max(bounds.younger_than, chain.outlook.age / 2);
    if (chain.outlook.unread == Outlook::kSafe)
      bounds.mostly_younger_than = std::max(bounds.mostly_younger_than, chain.outlook.age);
  }
  const auto is_past = [&](const Standing& chain) { return bounds.applies_to(chain.outlook); };
  Age quickest = Age::max();
  for (const Standing& chain : chains) {
    if (!is_past(chain)) quickest = std::min(quickest, chain.outlook.wait);
  }
  bounds.slower_than =
      std::max(bound_on_waits(chains), to_age(Spill::kQuick + 2 * Duration(quickest)));

  Comparison comparison{.bounds = bounds, .made_at = now};
  if (std::ranges::any_of(chains, &Standing::is_whole))
    comparison.scope = std::ranges::max_element(chains, {}, &Standing::scope)->scope;
  if (std::ranges::none_of(chains, [&](const Standing& it) { return it.is_home && is_past(it); }))
    return comparison;
  comparison.slow_until = slow_until;
  for (const Standing& chain : answers) {
    if (!chain.is_home || !Spill{.slower_than = bounds.slower_than}.applies_to(chain.outlook))
      continue;
    comparison.slow_until =
        now + std::clamp<Duration>(kWaitsAway * chain.outlook.wait, kShortestAway, kLongestAway);
  }
  for (const bool is_whole : {true, false}) {
    if (!comparison.better.empty()) break;
    for (const Standing& chain : chains) {
      if (chain.is_whole == is_whole && !is_past(chain)) comparison.better.push_back(chain.nodes);
    }
  }
  return comparison;
}

// The others may have been emptied since. So no value that was put after the comparison is evicted
// unread on the strength of it. A chain that it did not see may have had room all along.
Comparison Spilling::last(const Aim& aim, Time now) const {
  const Lock lock(mutex_);
  const auto entry =
      std::ranges::find_if(entries_, [&](const Entry& it) { return it.is_for(aim); });
  if (entry == entries_.end()) return {};
  Comparison aged = entry->comparison;
  Spill& bounds = aged.bounds;
  const Duration since = std::chrono::abs(now - aged.made_at);
  bounds.younger_than = std::max(bounds.younger_than, to_age(since));
  if (since > (aged.epoch == aim.epoch ? kRoomKnownFor : kRecheck)) {
    const Age slower_than = bounds.slower_than;
    bounds = Spill::at_any_risk();
    bounds.slower_than = slower_than;
  }
  bounds.slower_than = Spill::kQuick + std::chrono::ceil<Age>((bounds.slower_than - Spill::kQuick) *
                                                              std::exp2(-since / kHalfLifeOfAWait));
  return aged;
}

bool Spilling::take_recheck(const Aim& aim, Time now) {
  const Lock lock(mutex_);
  const auto entry =
      std::ranges::find_if(entries_, [&](const Entry& it) { return it.is_for(aim); });
  if (entry == entries_.end() || now < entry->recheck_at) return false;
  entry->recheck_at = now + kRecheck;
  return true;
}

void Spilling::note(const Aim& aim, Comparison comparison, Duration took) {
  const Time recheck_at =
      comparison.better.empty()
          ? kNever
          : std::max(comparison.slow_until,
                     comparison.made_at + std::max(kRecheck, kRestsForAComparison * took));
  Entry entry{std::string(aim.prefix.substr(0, comparison.scope)),
              std::string(aim.host),
              aim.whole_mib(),
              std::move(comparison),
              recheck_at,
              aim.single};
  const Lock lock(mutex_);
  std::erase_if(entries_, [&](const Entry& it) {
    return it.has_room_of(aim) && it.whole_mib >= aim.whole_mib();
  });
  if (entries_.size() == kMostComparisons) entries_.pop_back();
  entries_.insert(entries_.begin(), std::move(entry));
}

}  // namespace leasehold::client
