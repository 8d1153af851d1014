// Deals each partition to the emptiest member and the rest of its replica set. The first map holds
// no data yet, so its moves finish at once and its chains can be reordered.
#include "control/planner/ledger.h"
#include "control/planner/replica_sets.h"

namespace leasehold::control {
namespace {

constexpr int kMaxRounds = 64;

// The members of a set head in turn, and so share each shard's partitions too.
void take_turns(const PartitionMap& map, std::vector<Copy>& chain, std::vector<size_t>& turns) {
  if (mates_in(map, chain, chain[0].member) + 1 < map.copies) return;
  std::ranges::sort(chain, {}, &Copy::member);
  std::rotate(chain.begin(), chain.begin() + turns[chain[0].member]++ % map.copies, chain.end());
}

void deal(Draft& draft, Ledger& ledger) {
  const std::vector<std::vector<MemberIndex>> mates = mates_of(draft.map);
  std::vector<size_t> turns(mates.size());
  for (uint32_t turn = 0; turn < kPartitions; ++turn) {
    const PartitionId id = shard_by_shard(turn);
    const std::vector<Copy>& chain = draft.map.partitions[id].chain;
    while (chain.size() < draft.map.copies) {
      auto member = ledger.pick(id, Ledger::Fit::kGood);
      if (!member) member = ledger.pick(id, Ledger::Fit::kEvenIfCut);
      ledger.append(id, member.value(), CopyState::kInSync);
      for (const MemberIndex mate : mates[*member]) {
        if (chain.size() < draft.map.copies && ledger.excess(mate) < 0 &&
            ledger.fits(id, mate, Ledger::Fit::kGood, {}))
          ledger.append(id, mate, CopyState::kInSync);
      }
    }
    ledger.change(id, [&](auto& dealt) { take_turns(draft.map, dealt, turns); });
  }
}

}  // namespace

void place_first_copies(Draft& draft) {
  Ledger ledger(draft);
  form_replica_sets(draft.map, ledger.shares());
  deal(draft, ledger);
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
  order_first_chains(draft.map);
}

}  // namespace leasehold::control
