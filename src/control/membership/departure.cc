#include "control/membership/departure.h"

#include "base/probe.h"
#include "control/membership/pings.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

constexpr Duration kTogether = 50ms;  // Nodes that are told to stop within this time stop together.
constexpr Duration kLongestDeparture = 1s;

}  // namespace

void Departure::advance(bool can_be_heard) {
  if (step_ == Step::kDone) return;
  const Member* self = context_.listed();
  const Duration age = context_.now() - began_;
  if (self == nullptr || !self->up || !can_be_heard || age >= kLongestDeparture) return finish();
  if (step_ == Step::kCounting) return announce_once_counted();
  if (step_ != Step::kWaiting) return;
  const auto index = static_cast<MemberIndex>(self - context_.map->members.data());
  if (!can_be_spared(*context_.map, index)) return finish();
  if (age >= kTogether) ask_partners(index);
}

void Departure::ask_partners(MemberIndex self) {
  step_ = Step::kAsking;
  std::set<MemberIndex> seen{self};
  std::vector<Member> partners;
  for (const Partition& partition : context_.map->partitions) {
    if (!holds(partition.chain, self)) continue;
    for (const Copy& copy : partition.chain) {
      if (seen.insert(copy.member).second) partners.push_back(context_.map->members[copy.member]);
    }
  }
  ping_each(context_, partners, [this](const std::vector<Pong>& pongs) {
    const auto stays = [](const Pong& pong) {
      return pong.kind == Pong::Kind::kRunning && !pong.stopping;
    };
    if (step_ == Step::kDone) return;
    if (!std::ranges::all_of(pongs, stays)) return finish();
    data_.depart();
    step_ = Step::kCounting;
    announce_once_counted();
  });
}

void Departure::announce_once_counted() {
  if (data_.is_counting()) return;
  LH_PROBE("control.departure_announced");
  step_ = Step::kAnnounced;
  announce_();
}

void Departure::finish() {
  step_ = Step::kDone;
  done_();
}

}  // namespace leasehold::control
