// Members that a peer has named as far slower than the rest. See membership/lag_watch.h.
//
//                named              named for seconds
//     kNone  ----------->  kDemoted  --------------->  kOut
//       ^   <-----------            <---------------    |
//       |     its wait                  its wait,       | writes wait as long
//       |                            or it is needed    v for another member
//       +------------------------------------------ kExcused
//                           its wait
//
// Nothing shows that an idle member has mended, so it is tried again after a wait that doubles.
// Members that are not in kNone count towards one bound. So in a cluster where the queue would only
// pass from one slow member to the next, few are touched, and none stays out long enough to have
// its copies made elsewhere. A member leaves any stage to make room for one that is far worse.
//
// A member that is out costs its partitions a copy, and its single partitions their only one. And
// the slowest member of a busy cluster has a queue too. So one goes only if it holds up every write
// for longer than a failover would, and no step is taken that the Judge does not allow.
#include "base/probe.h"
#include "control/planner/judge.h"

namespace leasehold::control {
namespace {

using Stage = Slowness::Stage;

constexpr Duration kFirstSlowWait = 10s;  // Doubles each time.
constexpr Duration kFirstExcuse = 1min;   // Likewise.
// A shorter one is meant for a node that will come back empty. This one keeps its data.
constexpr Duration kLeastRejoinWait = 1min;
constexpr int kMarkedlyWorse = 2;
constexpr Duration kLagToLeaveOut = 2s;
constexpr Duration kTrialOfDemotion = 1s;  // For so long, though it heads nothing.

class SlowMembers {
 public:
  SlowMembers(Draft& draft, const Judge& judge) : draft_(draft), named_(draft.map.members.size()) {
    for (const Member& accuser : draft.map.members) {
      const Presence* node = draft.presence(accuser);
      if (node == nullptr || !accuser.up || accuser.slow.is_held_back()) continue;
      const auto index = draft.map.find(node->laggard.peer);
      if (!index || !draft.map.members[*index].up || node->laggard.wait <= named_[*index]) continue;
      if (judge.counts_against(node->laggard.wait) && can_be_spared(draft.map, *index))
        named_[*index] = node->laggard.wait;
    }
  }

  void run() {
    for (size_t i = 0; i < named_.size(); ++i) {
      if (slowness(i) != Slowness{}) review(i);
    }
    std::optional<MemberIndex> worst;
    for (size_t i = 0; i < named_.size(); ++i) {
      if (named_[i] > (worst ? named_[*worst] : 0s) && slowness(i).stage == Stage::kNone) worst = i;
    }
    if (!worst) return;
    if (!has_room()) release_far_quicker(named_[*worst]);
    has_room() ? hold_back(*worst, Stage::kDemoted) : excuse_those_out(named_[*worst]);
  }

 private:
  Slowness& slowness(MemberIndex index) { return draft_.map.members[index].slow; }

  bool counts(const Member& member) const {
    return member.slow.stage != Stage::kNone && draft_.presence(member) != nullptr;
  }

  bool has_room() const {
    return std::cmp_less(
        std::ranges::count_if(draft_.map.members, std::bind_front(&SlowMembers::counts, this)),
        most_outcasts(draft_.map));
  }

  // Another may have gone in this edit, so it asks again whether the member can be spared.
  bool must_go(MemberIndex index) {
    const NodeId id = draft_.map.members[index].id;
    return named_[index] >= kLagToLeaveOut &&
           draft_.timers.age(Timers::Kind::kSlowness, id, 0) >= kTrialOfDemotion &&
           may_shun_another(draft_) && can_be_spared(draft_.map, index);
  }

  void enter(MemberIndex index, Stage stage) {
    slowness(index).stage = stage;
    slowness(index).since = draft_.map.epoch;
  }

  void hold_back(MemberIndex index, Stage stage) {
    LH_PROBE("control.slow_member_held_back");
    enter(index, stage);
    count_failure(slowness(index).times);
    slowness(index).lag = named_[index];
    if (stage != Stage::kOut) return;
    shun(draft_, index);
    Duration& awaited_for = draft_.map.members[index].rejoin_wait;
    awaited_for = std::max(awaited_for, kLeastRejoinWait);
  }

  void review(MemberIndex index) {
    const Member& member = draft_.map.members[index];
    Slowness& slow = slowness(index);
    const Duration age = draft_.timers.age(Timers::Kind::kSlowness, member.id, slow.since);
    const Duration wait = back_off(kFirstSlowWait, slow.times);
    const Duration lag = named_[index];
    switch (slow.stage) {
      case Stage::kNone:
        if (age >= wait + kShunMemory) slow = {};
        return;
      case Stage::kDemoted:
        if (lag == 0s && age >= wait) return enter(index, Stage::kNone);
        if (must_go(index)) hold_back(index, Stage::kOut);
        return;
      case Stage::kOut:
        if (age >= wait || !member.shunned || !can_be_spared(draft_.map, index))
          enter(index, Stage::kDemoted);
        return;
      case Stage::kExcused:
        if (lag >= kMarkedlyWorse * slow.lag) return hold_back(index, Stage::kDemoted);
        if (age >= back_off(kFirstExcuse, slow.times)) enter(index, Stage::kNone);
        return;
    }
  }

  // A member that was a little slow must not shield one that is far worse. Each such change at
  // least doubles the lag, so two members cannot take turns for long.
  void release_far_quicker(Duration lag_of_another) {
    std::optional<MemberIndex> quickest;
    const auto lag = [&](MemberIndex index) {
      return std::max(slowness(index).lag, named_[index]);
    };
    for (size_t i = 0; i < named_.size(); ++i) {
      if (counts(draft_.map.members[i]) && (!quickest || lag(i) < lag(*quickest))) quickest = i;
    }
    if (quickest && lag_of_another >= kMarkedlyWorse * lag(*quickest))
      enter(*quickest, Stage::kNone);
  }

  // Each returns if its absence has gained little. It must now be markedly worse than that other
  // member to be held back again.
  void excuse_those_out(Duration lag_of_another) {
    for (size_t i = 0; i < named_.size(); ++i) {
      Slowness& slow = slowness(i);
      if (slow.stage != Stage::kOut || slow.lag >= kMarkedlyWorse * lag_of_another) continue;
      LH_PROBE("control.slow_member_excused");
      enter(i, Stage::kExcused);
      slow.lag = std::max(slow.lag, lag_of_another);
    }
  }

  Draft& draft_;
  std::vector<Duration> named_;  // How long writes wait for each that is named, and can be spared.
};

}  // namespace

void hold_back_slow_members(Draft& draft, const Judge& judge) { SlowMembers(draft, judge).run(); }

}  // namespace leasehold::control
