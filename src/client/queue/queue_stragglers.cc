#include "client/queue/queue_stragglers.h"

namespace leasehold::client {

LowestSteps choose_lowest_steps(const Census& census, uint64_t min_step, size_t least,
                                size_t most) {
  // Among equal steps the nodes take turns, so that none is left with old items.
  struct Ready {
    uint64_t step;
    size_t rank;
    size_t node;
    auto operator<=>(const Ready&) const = default;
  };
  std::vector<Ready> ready;
  uint64_t straggler = wire::kNoStep;
  for (size_t node = 0; node < census.nodes.size(); ++node) {
    straggler = std::min(straggler, census.nodes[node].lowest_reserved);
    for (size_t rank = 0; const uint64_t step : census.nodes[node].ready_steps)
      ready.push_back({step, rank++, node});
  }
  std::ranges::sort(ready);
  ready.resize(std::min(ready.size(), most));
  LowestSteps chosen{std::vector<size_t>(census.nodes.size())};
  if (!census.whole || ready.empty() || ready.size() < least) return chosen;
  const bool is_due = straggler != wire::kNoStep && straggler <= min_step;
  if (is_due && (ready.size() < most || ready.back().step > straggler)) return chosen;
  for (const Ready& each : ready) ++chosen.counts[each.node];
  chosen.max_step = ready.back().step;
  return chosen;
}

}  // namespace leasehold::client
