#include "replication/peer_clock.h"

namespace leasehold::replication {
namespace {

constexpr Duration kQuick = 2ms;
// With no quick answer, a measurement takes so many, over so long.
constexpr int kAnswers = 3;
constexpr Duration kPatience = 100ms;

}  // namespace

std::optional<Duration> PeerClock::lead(Time measured_since) const {
  const Lock lock(mutex_);
  if (!measured_ || measured_->asked_at < measured_since) return std::nullopt;
  return measured_->lead;
}

uint32_t PeerClock::ask(Time now, uint64_t link) {
  const Lock lock(mutex_);
  if (std::exchange(asked_on_, link) == link) return 0;
  asked_at_ = now;
  return id_ = id_ % (kAllPartitions - 1) + 1;
}

void PeerClock::take_answer(uint32_t id, Time now, Time peers_uptime) {
  const Lock lock(mutex_);
  if (id != id_ || !std::exchange(asked_on_, std::nullopt)) return;
  const Sample sample{asked_at_, peers_uptime - asked_at_};
  const bool quick = now - asked_at_ <= kQuick;
  if (next_.answers++ == 0) next_.first_answered_at = now;
  if (next_.answers == 1 || quick || sample.lead < next_.best.lead) next_.best = sample;
  if (quick || (next_.answers >= kAnswers && now - next_.first_answered_at >= kPatience))
    measured_ = std::exchange(next_, {}).best;
}

}  // namespace leasehold::replication
