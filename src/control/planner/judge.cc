#include "control/planner/judge.h"

#include "control/planner/sponsors.h"

namespace leasehold::control {
namespace {

constexpr size_t kMembersForEachFault = 50;
constexpr size_t kFewestInARack = 3;  // So many are not all silent at once by chance.
constexpr int kFarLater = 3;
// A sound member whose registration has been erased writes it again after its next poll.
constexpr Duration kLongAbsence = kCalmPollPeriod + kPingTimeout;

// What may fail as one.
std::pair<std::string_view, uint64_t> domain_of(const Member& member) {
  if (!member.rack.empty()) return {member.rack, 0};
  return {member.kernel == 0 ? std::string_view(member.host) : "", member.kernel};
}

// One that has most of the cluster is no domain.
std::vector<std::vector<MemberIndex>> domains_of(const PartitionMap& map) {
  std::map<std::pair<std::string_view, uint64_t>, std::vector<MemberIndex>> named;
  for (size_t i = 0; i < map.members.size(); ++i) named[domain_of(map.members[i])].push_back(i);
  std::vector<std::vector<MemberIndex>> domains;
  for (auto& [name, members] : named) {
    if (2 * members.size() <= map.members.size() + 1) {
      domains.push_back(std::move(members));
      continue;
    }
    for (const MemberIndex each : members) domains.push_back({each});
  }
  return domains;
}

}  // namespace

Duration lateness_at(Pace pace) {
  return pace == Pace::kSteady ? 0s : pace == Pace::kUneven ? kLateSilence : 2 * kLateSilence;
}

// In the smallest clusters, two members are no exception.
size_t most_at_fault(const PartitionMap& map) {
  const size_t members = map.members.size();
  return members < 4 ? 1 : std::max<size_t>(members / kMembersForEachFault, 2);
}

bool seems_to_have_ended(const Draft& draft, const Member& member) {
  return draft.ended.contains(member.incarnation) ||
         std::ranges::any_of(draft.newest, [&](const auto& node) {
           return std::ranges::count(node.second->refusing, member.incarnation) > 0;
         });
}

Judge::Judge(const Draft& draft)
    : domains_(domains_of(draft.map)),
      few_(most_at_fault(draft.map)),
      lateness_(draft.map.members.size()) {
  for (size_t i = 0; i < lateness_.size(); ++i) {
    const Member& member = draft.map.members[i];
    note(i, recent_silence_of(draft, member));
    if (!member.up) continue;
    if (const Presence* node = draft.presence(member)) {
      note(i, lateness_at(node->pace));
      const auto laggard = draft.map.find(node->laggard.peer);
      if (laggard && !member.slow.is_held_back()) note(*laggard, node->laggard.wait);
    } else if (draft.running(member.id) == nullptr && !seems_to_have_ended(draft, member)) {
      const Duration absence = draft.timers.age(Timers::Kind::kAbsence, member.id);
      if (absence >= kLongAbsence && is_heard_by_some(draft, member)) note(i, absence);
    }
  }
  note_lost_domains(draft);
}

void Judge::note_lost_domains(const Draft& draft) {
  const auto is_silent = [&](MemberIndex each) {
    const Member& member = draft.map.members[each];
    return draft.presence(member) == nullptr && (!member.up || lateness_[each] > 0s);
  };
  for (const std::vector<MemberIndex>& domain : domains_) {
    if (domain.size() < kFewestInARack || !std::ranges::all_of(domain, is_silent)) continue;
    for (const MemberIndex each : domain) {
      if (draft.map.members[each].up) note(each, kLongestPatience);
    }
  }
}

void Judge::note(MemberIndex member, Duration lateness) {
  lateness_[member] = std::max(lateness_[member], lateness);
}

// Without the domain that has most late members, it goes by the first member past the few.
Duration Judge::patience() const {
  const auto is_late = [this](MemberIndex each) { return lateness_[each] > 0s; };
  const auto worst = std::ranges::max_element(domains_, {}, [&](const auto& domain) {
    Duration sum{0};
    for (const MemberIndex each : domain) sum += lateness_[each];
    return std::pair(std::ranges::count_if(domain, is_late), sum);
  });
  std::vector<Duration> rest;
  for (auto domain = domains_.begin(); domain != domains_.end(); ++domain) {
    for (const MemberIndex each : *domain) {
      if (domain != worst && is_late(each)) rest.push_back(lateness_[each]);
    }
  }
  if (rest.size() < few_) return 0s;
  std::ranges::sort(rest, std::greater());
  return std::min(kFarLater * rest[few_ - 1], kLongestPatience);
}

}  // namespace leasehold::control
