#include "control/membership/survey.h"

namespace leasehold::control {
namespace {

constexpr Duration kSurveyTime = 2 * kComplaintWait;

}  // namespace

bool Survey::is_of_interest(const Member& member) const {
  return (member.up || member.shunned) && member.id != context_.self.id;
}

void Survey::take_request() { until_ = context_.now() + kSurveyTime; }

void Survey::tick(bool has_trouble) {
  const PartitionMap& map = *context_.map;
  if (!has_trouble) last_calm_ = context_.now();
  // An ordinary failover is over by then.
  has_trouble &= context_.now() - last_calm_ >= kAbsenceWait + kPingPeriod;
  const auto is_up = [&](const auto& each) {
    return map.find(each.first) && map.members[*map.find(each.first)].up;
  };
  if (has_trouble || std::ranges::any_of(missed_, is_up)) take_request();
  if (context_.now() >= until_) return missed_.clear();
  const auto has_gone = [&](NodeId id) {
    return !map.find(id) || !is_of_interest(map.members[*map.find(id)]);
  };
  std::erase_if(missed_, [&](const auto& each) { return has_gone(each.first); });
  while (!due_.empty() && has_gone(due_.back())) due_.pop_back();
  if (!pinging_.start(context_.now())) return;
  if (due_.empty()) {
    for (const Member& member : map.members) due_.push_back(member.id);
    // Each node has its own order, so that together they soon cover a large cluster.
    const uint64_t seed = context_.self.incarnation + ++rounds_;
    std::ranges::sort(due_, {}, [seed](NodeId id) { return hash_bytes(wire::encode(id), seed); });
    return pinging_.finish(context_.now() + kPingPeriod);
  }
  const Member& next = map.members[*map.find(due_.back())];
  due_.pop_back();
  const auto done = [this](const Pong& pong) {
    pinging_.finish(context_.now());
    if (context_.now() < until_) note(pong);
  };
  ping(context_, next, done, {.asks_for_survey = has_trouble});
}

void Survey::note(const Pong& pong) {
  if (!pong.error) {
    missed_.erase(pong.from);
  } else if (pong.error->reason != Reason::kNeverSent) {
    missed_[pong.from] = pong.denies_secret();
  }
}

SurveyReport Survey::report() const {
  SurveyReport report;
  for (const auto& [id, denied] : missed_) {
    report.missed.push_back(id);
    if (denied) report.denied.push_back(id);
  }
  return report;
}

}  // namespace leasehold::control
