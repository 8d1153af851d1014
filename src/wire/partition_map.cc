#include "wire/partition_map.h"

#include <absl/container/inlined_vector.h>

#include <functional>

namespace leasehold {

size_t Partition::digest() const {
  size_t sum = term;
  const auto add = [&sum](const auto& copies) {
    for (const auto& copy : copies) sum = (sum * 65'599 + copy.member) * 65'599 + copy.since;
  };
  add(chain);
  std::ranges::for_each(dormant, add);
  add(fallback.old_copies);
  return sum;
}

PartitionMap lone_map(Member self, bool with_singles) {
  self.up = true;
  PartitionMap map{.epoch = with_singles ? kLoneEpochWithSingles : kLoneEpoch,
                   .members = {std::move(self)}};
  const std::vector chain{Copy{.since = 1}};
  std::vector<uint16_t> picks(kPartitions);
  if (with_singles) picks.resize(kAllPartitions, 1);
  map.partitions =
      Partitions::unfold({{{.chain = chain}, {.chain = chain, .single = true}}, std::move(picks)});
  return map;
}

void add_singles(PartitionMap& map, Term term) {
  map.partitions.resize(kAllPartitions, {.term = term, .single = true});
}

size_t count_apart(const PartitionMap& map, const std::vector<Copy>& chain, Spread spread,
                   absl::FunctionRef<bool(const Copy&)> test) {
  absl::InlinedVector<uint16_t, 8> counted;
  for (const Copy& copy : chain) {
    if (!test(copy)) continue;
    Neighbours neighbours(map.members[copy.member]);
    for (const uint16_t other : counted) neighbours.count(map.members[other]);
    if (neighbours.leave_room(spread)) counted.push_back(copy.member);
  }
  return counted.size();
}

bool are_enough(const PartitionMap& map, const Partition& partition,
                absl::FunctionRef<bool(const Copy&)> test) {
  return count_apart(map, partition.chain, partition.fallback.spread, test) >=
         map.copies_of(partition);
}

std::vector<uint16_t> expected_back(const PartitionMap& map, const Partition& partition) {
  std::vector<uint16_t> expected;
  const auto note = [&](uint16_t index) {
    const Member& member = map.members[index];
    if (member.awaited() || (member.up && !partition.dormant.empty())) expected.push_back(index);
  };
  for (const OldCopy& old : partition.fallback.old_copies) {
    if (old.has_claim()) note(old.member);
  }
  for (const Layer& layer : partition.dormant) {
    for (const Copy& holder : layer) {
      if (!holder.sparse) note(holder.member);
    }
  }
  for (const uint16_t heir : partition.fallback.heirs) {
    const auto is_heir = [heir](const Copy& copy) { return copy.member == heir && !copy.sparse; };
    if (std::ranges::none_of(partition.chain, is_heir) && std::ranges::count(expected, heir) == 0)
      note(heir);
  }
  return expected;
}

std::optional<uint16_t> restorer_of(const PartitionMap& map, const Partition& partition) {
  if (partition.dormant.empty() || has_lost_layer(partition)) return std::nullopt;
  const auto is_back = [&](const Layer& layer) {
    return std::ranges::any_of(layer, std::bind_front(speaks_for_layer, std::cref(map)));
  };
  if (partition.single && !std::ranges::all_of(partition.dormant, is_back)) return std::nullopt;
  const Copy& first = partition.dormant[0][0];
  return speaks_for_layer(map, first) ? std::optional(first.member) : std::nullopt;
}

bool fill_is_put_off(const PartitionMap& map, const Partition& partition) {
  const std::vector<Copy>& chain = partition.chain;
  const size_t in_sync =
      chain.size() - std::ranges::count(chain, CopyState::kJoining, &Copy::state);
  if (in_sync >= map.copies_of(partition) || has_lost_layer(partition)) return false;
  if (!partition.dormant.empty()) {
    const Member& restorer = map.members[partition.dormant[0][0].member];
    if (partition.fallback.merging == 0 || !(restorer.up || restorer.awaited()) ||
        std::ranges::any_of(chain, &Copy::replaced))
      return false;
  }
  return in_sync + expected_back(map, partition).size() >= map.copies_of(partition);
}

static bool lacks_a_holder(const PartitionMap& map, const Partition& partition, auto counts) {
  const auto is_away = [&](const std::vector<Copy>& copies) {
    return !copies.empty() && std::ranges::none_of(copies, [&](const Copy& copy) {
      return counts(map.members[copy.member]) && copy.state != CopyState::kJoining;
    });
  };
  return partition.dormant.empty() ? is_away(partition.chain)
                                   : std::ranges::any_of(partition.dormant, is_away);
}

bool lacks_its_holder(const PartitionMap& map, const Partition& partition) {
  return lacks_a_holder(map, partition, [](const Member& each) { return each.up; });
}

bool expects_its_holder(const PartitionMap& map, const Partition& partition) {
  return !lacks_a_holder(map, partition,
                         [](const Member& each) { return each.up || each.expected; });
}

bool is_giving_way(const Partition& partition) {
  return !partition.dormant.empty() && !partition.chain.empty() &&
         std::ranges::count(partition.chain, CopyState::kInSync, &Copy::state) == 0;
}

bool well_formed(const PartitionMap& map) {
  const auto exists = [](PartitionId id) { return id < kPartitions; };
  const auto is_sound = [&](const Displaced& member) {
    return std::ranges::all_of(member.held, exists) && std::ranges::all_of(member.lost, exists);
  };
  return (map.partitions.size() == kPartitions || map.partitions.size() == kAllPartitions) &&
         std::ranges::all_of(map.displaced, is_sound) &&
         !map.partitions.any([&](const Partition& partition) {
           return !well_formed(partition, map.members.size());
         });
}

bool well_formed(const Partition& partition, size_t members) {
  const auto known = [&](const std::vector<Copy>& copies) {
    return std::ranges::all_of(copies, [&](const Copy& copy) {
      return copy.member < members && copy.state <= CopyState::kJoining;
    });
  };
  return known(partition.chain) && std::ranges::all_of(partition.dormant, known) &&
         std::ranges::all_of(partition.fallback.old_copies,
                             [&](const OldCopy& copy) { return copy.member < members; });
}

}  // namespace leasehold
