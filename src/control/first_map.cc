// Deals the partitions out in runs, each with one chain, so that a member has few partners. The
// first map holds no data yet, so its moves finish at once and its chains can be reordered.
#include <cmath>

#include "control/ledger.h"
#include "control/partners.h"

namespace leasehold::control {
namespace {

constexpr int kMaxRounds = 64;
constexpr size_t kStride = 2531;  // Odd, so it reaches every partition.

// Swaps in the copy whose member heads fewest chains for its share.
void choose_head(const Ledger& ledger, std::vector<Copy>& chain) {
  const auto best = std::min_element(chain.begin(), chain.end(), [&](const Copy& a, const Copy& b) {
    return ledger.head_excess(a.member) + 0.5 < ledger.head_excess(b.member);
  });
  std::iter_swap(chain.begin(), best);
}

// Takes the member that is furthest short of its share. Among equals, it evens out heads, and then
// avoids a pair that has a run already. The excesses are floats so that equal shares tie.
MemberIndex next_in_run(const Draft& draft, Ledger& ledger, const Partners& partners,
                        PartitionId id) {
  const std::vector<Copy>& chain = draft.map.partitions[id].chain;
  std::optional<std::tuple<bool, float, float, int, size_t, MemberIndex>> best;
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    const auto member = static_cast<MemberIndex>(i);
    if (!ledger.fits(id, member, Ledger::Fit::kEvenIfDraining, {})) continue;
    const auto heads = static_cast<float>(ledger.head_excess(member));
    const std::tuple rank(ledger.is_crowded(id, member, {}),
                          static_cast<float>(ledger.excess(member)), chain.empty() ? heads : -heads,
                          chain.empty() ? 0 : partners.shared(chain.back().member, member),
                          ledger.draw(1024), member);
    if (!best || rank < *best) best = rank;
  }
  return std::get<MemberIndex>(best.value());
}

// Whatever goes through the partitions in order, such as a drain, then meets the runs well mixed.
PartitionId nth_dealt(size_t n) { return n * kStride % kPartitions; }

// The longer runs come last, so that each member has at most one.
void deal_runs(Draft& draft, Ledger& ledger) {
  Partners partners(draft.map);
  const size_t longest = run_length(draft.map.members.size());
  size_t runs = run_count(draft.map.members.size());
  for (size_t dealt = 0; dealt<kPartitions; runs -= runs> 1 ? 1 : 0) {
    size_t length = std::clamp<size_t>((kPartitions - dealt) / runs, 1, longest);
    const PartitionId first = nth_dealt(dealt);
    const std::vector<Copy>& chain = draft.map.partitions[first].chain;
    while (chain.size() < draft.map.copies) {
      const MemberIndex member = next_in_run(draft, ledger, partners, first);
      length =
          std::min(length, static_cast<size_t>(std::max(1.0, std::ceil(-ledger.excess(member)))));
      ledger.append(first, member, CopyState::kInSync);
    }
    ledger.change(first, [&](auto& each) { choose_head(ledger, each); });
    for (size_t n = dealt + 1; n < dealt + length; ++n) {
      for (const Copy& copy : chain) ledger.append(nth_dealt(n), copy.member, CopyState::kInSync);
    }
    partners.count(chain, static_cast<int>(length));
    dealt += length;
  }
}

}  // namespace

void place_first_copies(Draft& draft) {
  Ledger ledger(draft);
  deal_runs(draft, ledger);
  bool moved = true;
  for (int round = 0; moved && round < kMaxRounds; ++round) {
    moved = false;
    start_moves(draft, ledger);
    for (PartitionId id = 0; id < kPartitions; ++id) {
      ledger.change(id, [&](auto& chain) {
        moved |= std::erase_if(chain, [](const Copy& copy) { return copy.replaced; }) > 0;
        chain.back().state = CopyState::kInSync;
      });
    }
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (PartitionId id = 0; id < kPartitions; ++id)
      ledger.change(id, [&](auto& chain) { choose_head(ledger, chain); });
  }
}

}  // namespace leasehold::control
