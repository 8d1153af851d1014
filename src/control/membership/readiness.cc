#include "control/membership/readiness.h"

#include <spdlog/spdlog.h>

#include "control/membership/pings.h"
#include "control/planner/absent_copies.h"
#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr Duration kNotePeriod = 10s;
constexpr size_t kPingsAtOnce = 32;

// Whether the cluster is doing something about a partition that is short of copies, or with
// `counts_put_off`, is going to once a member is no longer awaited.
bool is_under_repair(const PartitionMap& map, const Partition& partition, bool counts_put_off) {
  const auto is_up = [&](const Copy& copy) { return map.members[copy.member].up; };
  const std::vector<Copy>& chain = partition.chain;
  if (!std::all_of(chain.begin(), chain.end(), is_up)) return true;
  if (restorer_of(map, partition) || (!partition.dormant.empty() && !is_closed(map, partition)))
    return true;
  const auto joiner = std::find_if(chain.begin(), chain.end(), is_joining);
  if (joiner == chain.end() || are_enough(map, partition, std::not_fn(is_joining)) ||
      (fill_is_put_off(map, partition) && !counts_put_off))
    return false;
  // Above a layer, an old copy cannot be checked.
  return partition.dormant.empty() || !partition.fallback.unchecked(joiner->member);
}

// Room may come only once a holder that is down has taken its share back, or one that is awaited
// has relieved its stand-ins.
bool can_bring_copy_back(const PartitionMap& map, const Partition& partition, MemberIndex member) {
  const bool has_copy = partition.fallback.find(member) != nullptr ||
                        (!partition.dormant.empty() && holds(partition, member));
  if (!has_copy || !partition.no_room) return has_copy;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (map.members[i].awaited() || (!map.members[i].up && has_data(partition, i))) return false;
  }
  return true;
}

bool fills_an_heir(const Partition& partition, MemberIndex member) {
  return !partition.no_room && holds(partition.chain, member) &&
         std::ranges::any_of(partition.chain, [&](const Copy& copy) {
           return is_joining(copy) && std::ranges::count(partition.fallback.heirs, copy.member) > 0;
         });
}

}  // namespace

size_t partitions_to_wait_for(const PartitionMap& map, uint16_t member, bool untried, bool heir) {
  const Machines machines(map);
  const size_t places = machines.places(
      machines.limit(), [](const Member& each) { return each.up && !each.draining; });
  return std::ranges::count_if(map.partitions, [&](const Partition& each) {
    if (is_under_repair(map, each, untried && !heir) &&
        (untried || can_bring_copy_back(map, each, member) || fills_an_heir(each, member)))
      return true;
    if (each.single) {  // Its values are safe only once the record of removals has been merged.
      return each.dormant.empty() && each.absent_on(map.members[member].id) != nullptr &&
             !each.no_room && has_returned_copies(map, each);
    }
    // Its copies have come together on a machine or in a rack, and are being moved apart.
    return !each.fallback.spread.is_within(machines.limit()) && is_whole(map, each) &&
           count_apart(map, each.chain, machines.limit(), std::not_fn(is_joining)) < places;
  });
}

void Readiness::note_predecessor() {
  const PartitionMap& map = *context_.map;
  const auto member = std::ranges::find(map.members, context_.self.address, &Member::address);
  if (heir_ || member == map.members.end() || member->id == context_.self.id) return;
  heir_ = std::ranges::any_of(map.ordinary(), [&](const Partition& each) {
    return has_data(each, member - map.members.begin());
  });
}

bool Readiness::awaits_a_source(MemberIndex self) const {
  const PartitionMap& map = *context_.map;
  if (map.copies == 1) return false;  // No member has what another has lost.
  std::set<MemberIndex> absent;
  for (const Partition& each : map.ordinary()) {
    if (heir_ && !is_meant_for(each, self)) continue;
    for (const MemberIndex index : absent_from_last_chains(map, each)) absent.insert(index);
  }
  return std::ranges::any_of(absent, [&](MemberIndex source) {
    // Otherwise the whole cluster has been down since.
    return std::ranges::any_of(map.members, [&](const Member& each) {
      return each.up && each.changed < map.members[source].changed;
    });
  });
}

// The node that this one stands for may have had another address, and may still be listed as up. It
// ended before this one began, so one answer clears a member. A few are asked at a time, or a large
// cluster's handshakes would outlast the calls, and hold up this node's others.
void Readiness::ping_unheard() {
  std::vector<Member> unheard;
  for (const Member& member : context_.map->members) {
    if (member.up && member.id != context_.self.id && !heard_.contains(member.incarnation) &&
        unheard.size() < kPingsAtOnce)
      unheard.push_back(member);
  }
  ping_each(context_, unheard, [this, unheard](const std::vector<Pong>& pongs) {
    size_t running = 0;
    for (const Pong& pong : pongs) {
      if (pong.kind != Pong::Kind::kRunning) continue;
      heard_.insert(std::ranges::find(unheard, pong.from, &Member::id)->incarnation);
      ++running;
    }
    all_running_ = running == unheard.size() && running < kPingsAtOnce;
    pinging_.finish(context_.now() + (running == unheard.size() ? 0s : kPingPeriod));
  });
}

void Readiness::update(bool want_heads) {
  const Member* self = context_.listed();
  if (self == nullptr) note_predecessor();
  if (caught_up_ || self == nullptr || !self->up) return;
  const PartitionMap& map = *context_.map;
  const Time now = context_.now();
  if (judged_ == 0) untried_ = self->untried;
  if (std::exchange(judged_, map.epoch) != map.epoch) {
    const auto index = static_cast<MemberIndex>(self - map.members.data());
    waiting_for_ = partitions_to_wait_for(map, index, untried_, heir_);
    awaits_heads_ = awaits_first_heads(map, index);
    awaits_source_ = untried_ && awaits_a_source(index);
  }
  all_running_ |= !untried_;
  caught_up_ =
      all_running_ && waiting_for_ == 0 && !awaits_source_ && !(want_heads && awaits_heads_);
  if (caught_up_ && !self->rack.empty() && (map.copies == 1 || Machines(map).racks() < 2)) {
    spdlog::warn(
        "ready, but the loss of a rack would lose data; safety takes --rack on every node, two "
        "racks and two copies");
  }
  if (!all_running_ && pinging_.start(now)) ping_unheard();
  if (next_note_ == Time{0}) next_note_ = now + kNotePeriod;
  if (caught_up_ || now < next_note_) return;
  next_note_ = now + kNotePeriod;
  spdlog::info(
      "serving, but not ready: {} partitions are under repair, or have copies to move apart{}{}",
      waiting_for_, all_running_ ? "" : ", and a member that is listed as up does not answer",
      awaits_source_ ? "; others wait for a member that is down, which `leasehold stat` names"
                     : "");
}

}  // namespace leasehold::control
