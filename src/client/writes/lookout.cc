#include "client/writes/lookout.h"

#include "base/probe.h"
#include "client/writes/canvass.h"

namespace leasehold::client {
namespace {

// Thousands of writers may compare at once, so none asks all of a large cluster. One that found all
// alike the last time asks fewer still.
constexpr size_t kChainsInAComparison = 12;
constexpr size_t kChainsInAnEvenCluster = 4;
constexpr size_t kMostOfAKind = 4;  // Of the homes, and of those that were better the last time.
// Nodes that fill faster than they can be compared must not turn a put away for ever.
constexpr int kMostSpills = 6;

}  // namespace

Comparison Lookout::advise(const Chains& chains, const Chains::View& view, uint64_t size) {
  if (refusal_) ++spills_;
  if (chains.are_one_place() || spills_ > kMostSpills) {
    refusal_.reset();
    return {.bounds = {}};
  }
  const Time now = boot_time();
  const Spilling::Aim aim{prefix_, view.host, size, chains.routes().map.epoch, chains.are_single()};
  Comparison last = placement_.spilling.last(aim, now);
  // Another call may have compared them since this one was turned away.
  const bool is_stale = refusal_
                            ? spills_ > 1 || last.made_at <= compared_at_
                            : !last.better.empty() && placement_.spilling.take_recheck(aim, now);
  if (is_stale) {
    last = compare(chains, view, last, size);
    placement_.spilling.note(aim, last, last.made_at - now);
  }
  refusal_.reset();
  compared_at_ = last.made_at;
  return last;
}

void Lookout::on_spilt(const Chain& chain, std::string_view key) {
  if (!refusal_) refusal_ = {chain.nodes, chain.head(), std::string(key)};
}

// The chain that has refused comes first. No two have the same nodes.
std::vector<const Chain*> Lookout::choose(const Chains& chains, const Chains::View& view,
                                          const Comparison& last, uint64_t size) {
  std::vector<const Chain*> chosen;
  const auto add = [&](std::span<const uint16_t> numbers, size_t most, const auto& suits) {
    most += chosen.size();
    for (size_t left = numbers.size(), next = call_.random(); left > 0 && chosen.size() < most;
         --left) {
      const Chain& chain = chains.all()[numbers[next++ % numbers.size()]];
      if (suits(chain) && std::ranges::count(chosen, chain.nodes, &Chain::nodes) == 0)
        chosen.push_back(&chain);
    }
  };
  const auto is_usable = [&](const Chain& it) { return !is_avoided(it, size); };
  add(chains.numbers(), 1, [&](const Chain& chain) { return has_refused(chain); });
  if (view.is_near()) add(view.nearest, kMostOfAKind, is_usable);
  add(chains.numbers(), kMostOfAKind, [&](const Chain& chain) {
    return std::ranges::count(last.better, chain.nodes) > 0 && is_usable(chain);
  });
  const size_t most = last.found_alike ? kChainsInAnEvenCluster : kChainsInAComparison;
  add(chains.numbers(), std::max(most - std::min(most, chosen.size()), kChainsInAnEvenCluster - 1),
      is_usable);
  return chosen;
}

bool Lookout::has_refused(const Chain& chain) const {
  return refusal_ && chain.nodes == refusal_->nodes && chain.head() == refusal_->head;
}

bool Lookout::is_avoided(const Chain& chain, uint64_t size) const {
  return size >= placement_.avoided.least_size(chain.nodes, boot_time());
}

// A node that does not answer in time counts as empty. A put that then goes there finds out.
Comparison Lookout::compare(const Chains& chains, const Chains::View& view, const Comparison& last,
                            uint64_t size) {
  LH_PROBE("placed.compared");
  const bool passes_over =
      std::ranges::any_of(chains.all(), [&](const Chain& it) { return is_avoided(it, size); });
  const std::vector<const Chain*> chosen = choose(chains, view, last, size);
  if (chosen.empty()) return {.made_at = boot_time()};
  Canvass canvass(call_, chains.routes(), prefix_, size);
  for (const Chain* chain : chosen)
    canvass.add(*chain, chain->members, has_refused(*chain) ? refusal_->key : "");
  canvass.run(placement_.patience.until_doubt({}, spills_), [] { return false; });

  std::vector<Standing> standings;
  size_t next = 0;
  for (const Chain* chain : chosen) {
    Standing& standing = standings.emplace_back(Standing{chain->nodes});
    const auto number = static_cast<uint16_t>(chain - chains.all().data());
    standing.is_home =
        has_refused(*chain) || (view.is_near() && std::ranges::binary_search(view.nearest, number));
    for (const size_t end = next + chain->members.size(); next < end; ++next) {
      standing.is_whole &= canvass[next].has_value();
      if (!canvass[next]) continue;
      standing.outlook = standing.outlook.worst_with(canvass[next]->node.outlook);
      standing.scope = std::max<size_t>(standing.scope, canvass[next]->node.scope);
    }
  }
  Comparison comparison = Comparison::of(standings, boot_time(), last.slow_until);
  comparison.epoch = passes_over ? std::nullopt : std::optional(chains.routes().map.epoch);
  comparison.found_alike = refusal_ && comparison.better.empty();
  return comparison;
}

}  // namespace leasehold::client
