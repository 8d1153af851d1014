#include "control/readiness.h"

#include <spdlog/spdlog.h>

#include "control/draft.h"
#include "control/pings.h"

namespace leasehold::control {
namespace {

constexpr Duration kNotePeriod = 10s;

bool has_new_segment(const Member& member) { return member.boots <= 1; }

// Whether the cluster is doing something about a partition that is short of copies.
bool is_under_repair(const PartitionMap& map, const Partition& partition) {
  const auto is_up = [&](const Copy& copy) { return map.members[copy.member].up; };
  const std::vector<Copy>& chain = partition.chain;
  if (!std::all_of(chain.begin(), chain.end(), is_up)) return true;
  if (!partition.dormant.empty() &&
      std::any_of(partition.dormant[0].begin(), partition.dormant[0].end(), is_up))
    return true;
  const auto joiner = std::find_if(chain.begin(), chain.end(), is_joining);
  if (joiner == chain.end() || joiner - chain.begin() >= map.copies) return false;
  // Above a layer, an old copy cannot be checked.
  return partition.dormant.empty() || !partition.fallback.unchecked(joiner->member);
}

bool has_copy_to_bring_back(const Partition& partition, MemberIndex member) {
  const auto in_layer = [member](const Layer& layer) { return holds(layer, member); };
  return partition.fallback.find(member) != nullptr ||
         std::any_of(partition.dormant.begin(), partition.dormant.end(), in_layer);
}

}  // namespace

size_t partitions_to_wait_for(const PartitionMap& map, uint16_t member) {
  const bool waits_for_all = has_new_segment(map.members[member]);
  return std::count_if(map.partitions.begin(), map.partitions.end(), [&](const Partition& each) {
    if (!is_under_repair(map, each)) return false;
    if (waits_for_all) return true;
    return has_copy_to_bring_back(each, member) && !each.no_room && !fill_is_put_off(map, each);
  });
}

// The node that this one stands for may have had another address, and may still be listed as up.
void Readiness::update() {
  const Member* self = context_.listed();
  if (caught_up_ || self == nullptr || !self->up) return;
  const PartitionMap& map = *context_.map;
  const Time now = context_.now();
  if (std::exchange(judged_, map.epoch) != map.epoch) {
    const auto index = static_cast<MemberIndex>(self - map.members.data());
    waiting_for_ = partitions_to_wait_for(map, index);
    awaits_heads_ = awaits_first_heads(map, index);
  }
  all_running_ |= !has_new_segment(*self) || self->changed == 1;
  caught_up_ = all_running_ && waiting_for_ == 0 && !awaits_heads_;
  if (!all_running_ && pinging_.start(now)) {
    ping_all(context_, [this](const std::vector<Pong>& pongs) {
      pinging_.finish(context_.now() + kPingPeriod);
      all_running_ = std::all_of(pongs.begin(), pongs.end(), [](const Pong& pong) {
        return pong.kind == Pong::Kind::kRunning;
      });
    });
  }
  if (next_note_ == Time{0}) next_note_ = now + kNotePeriod;
  if (caught_up_ || now < next_note_) return;
  next_note_ = now + kNotePeriod;
  spdlog::info("serving, but not ready: {} partitions are under repair{}", waiting_for_,
               all_running_ ? "" : ", and a member that is listed as up does not answer");
}

}  // namespace leasehold::control
