#include "cluster/job_shares.h"

#include "cluster/queue_service.h"

namespace leasehold::cluster {
namespace {

constexpr Duration kLongestRest = 1min;  // Between two rounds of moves.
constexpr uint64_t kTrimmedInATick = 4096;

bool holds(const leasehold::Partition& partition, std::optional<uint16_t> self) {
  const auto has_own = [&](const auto& copies) {
    return std::ranges::any_of(copies, [&](const auto& copy) { return copy.member == self; });
  };
  return has_own(partition.chain) || has_own(partition.fallback.old_copies) ||
         std::ranges::any_of(partition.dormant, has_own);
}

bool is_moving(const leasehold::Partition& partition) {
  return std::ranges::count(partition.chain, CopyState::kJoining, &Copy::state) > 0;
}

// The partitions that the member would hold, were they spread by memory over those that stay.
uint32_t even_part(const PartitionMap& map, const Member& self) {
  double memory = 0;
  for (const Member& member : map.members) {
    if (!member.draining || &member == &self) memory += static_cast<double>(member.memory);
  }
  const double part = static_cast<double>(self.memory) * map.copies / std::max(memory, 1.0);
  return static_cast<uint32_t>(std::min(part, 1.0) * kPartitions);
}

uint64_t share_of(const JobRecord& job, uint32_t partitions) {
  if (job.state == JobState::kClosing) return 0;
  return job.limit / kPartitions * partitions + job.limit % kPartitions * partitions / kPartitions;
}

}  // namespace

std::vector<store::Account*> JobShares::adopt(const PartitionMap& map) {
  const Lock lock(mutex_);
  const std::vector<Share> before = std::exchange(shares_, {});
  for (const JobRecord& job : map.jobs) {
    Share& share = shares_.emplace_back(Share{job, map.may_have_singles_with(job.prefix)});
    const auto was =
        std::ranges::find(before, job.nonce, [](auto& each) { return each.job.nonce; });
    if (was != before.end() && was->job.limit <= job.limit) {
      share.bytes = was->bytes;
      share.account = was->account;
    } else if (!has_adopted_) {  // Nothing tells what its share was before this node restarted.
      share.bytes = share_of(job, kPartitions * map.copies);
    }
  }
  has_adopted_ = true;
  held_ = 0;
  unswept_.clear();
  const std::optional<uint16_t> self = map.find(replica_.self().id);
  for (uint32_t shard = 0; shard < store::kShards && !shares_.empty(); ++shard) {
    for (size_t id = shard; id < map.ordinary().size(); id += store::kShards)
      holds(map.partitions[id], self) ? void(++held_) : unswept_.push_back(id);
  }
  even_ = self ? even_part(map, map.members[*self]) : 0;
  const bool takes_singles = map.partitions.any([&](const leasehold::Partition& each) {
    const auto own = std::ranges::find(each.chain, self, &Copy::member);
    return each.single && own != each.chain.end() &&
           (own->state == CopyState::kJoining || each.fallback.merging != 0);
  });
  takes_singles_ |= takes_singles;
  const bool moves =
      (self && map.members[*self].draining) || std::ranges::any_of(map.partitions, is_moving);
  moves_until_ = moves ? kNever : std::min(moves_until_, clock_.now() + kLongestRest);
  std::vector<store::Account*> accounts;
  for (const store::Owner& owner : allow(partitions_to_allow())) accounts.push_back(owner.account);
  takes_singles_ = takes_singles;
  return accounts;
}

void JobShares::tick() {
  const Lock lock(mutex_);
  if (shares_.empty()) return;
  const uint32_t partitions = partitions_to_allow();
  const auto has_changed = [&](const Share& share) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return bytes_for(share, partitions) != share.bytes;
  };
  if (partitions != allowed_ || std::ranges::any_of(shares_, has_changed)) allow(partitions);
  for (const Share& share : shares_) {
    if (replica_.serving() && !(share.has_singles && takes_singles_))
      replica_.store().trim(*share.account, UINT64_MAX, kTrimmedInATick);
  }
}

// A put makes its own room, so only the values that come with a partition add to what is used.
uint64_t JobShares::bytes_for(const Share& share, uint32_t partitions) {
  const uint64_t by_partitions = share_of(share.job, partitions);
  if (!share.has_singles || share.job.state == JobState::kClosing) return by_partitions;
  if (share.account == nullptr || replica_.store().is_counting(*share.account))
    return std::max(by_partitions, share.bytes);
  const uint64_t used = share.account->used;
  return std::max(by_partitions, takes_singles_ ? used : std::min(used, share.bytes));
}

uint32_t JobShares::partitions_to_allow() {
  store::Guard guard(replica_.store());
  std::erase_if(unswept_,
                [&](PartitionId id) { return guard.lock(store::shard_of(id)).empty(id); });
  // The last to be swept may be fuller than the rest.
  const uint32_t present =
      unswept_.empty() ? held_ : std::max<uint32_t>(held_ + unswept_.size(), allowed_);
  return clock_.now() < moves_until_ ? std::max(present, even_) : present;
}

store::Owners JobShares::allow(uint32_t partitions) {
  allowed_ = partitions;
  store::Owners owners;
  for (Share& share : shares_) {
    share.bytes = bytes_for(share, partitions);
    owners.push_back({share.job.prefix, share.bytes});
  }
  const double load = even_ == 0 ? 1 : std::max(static_cast<double>(partitions) / even_, 1.0);
  replica_.store().set_owners(owners, load, is_receipt);
  for (size_t i = 0; i < owners.size(); ++i) shares_[i].account = owners[i].account;
  return owners;
}

}  // namespace leasehold::cluster
