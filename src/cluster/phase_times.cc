#include "cluster/phase_times.h"

#include "wire/queue_messages.h"

namespace leasehold::cluster {
namespace {

constexpr Duration kSampleGap = 1ms;
constexpr Duration kSampleBurst = 100 * kSampleGap;
constexpr size_t kMostTimedAtOnce = 4096;

}  // namespace

bool PhaseTimes::sample(Phase phase, Time now) {
  std::atomic<Time>& sampled_until = phases_[static_cast<size_t>(phase)].sampled_until;
  const Duration ahead = sampled_until.load(std::memory_order_relaxed) - now;
  const bool clock_went_back = ahead > 2 * kSampleBurst;
  if (ahead >= kSampleBurst && !clock_went_back) return false;
  const Duration owed = clock_went_back ? 0s : std::max<Duration>(ahead, 0s);
  sampled_until.store(now + owed + kSampleGap, std::memory_order_relaxed);
  return true;
}

void RequestTimer::on_request(const wire::Header& header) {
  using wire::Type;
  end_receiving();
  if (header.id == 0) return;  // It wants no reply.
  if (header.type == Type::kLookup) {
    times_lookups_ = times_lookups_ || times_.sample(Phase::kLookup, turn_);
  } else if (header.type == Type::kPut) {
    if (times_.sample(Phase::kCopy, turn_)) start(receiving_.emplace(header.id), Phase::kReceive);
  } else if (header.type == Type::kCount) {
    if (times_.sample(Phase::kCount, turn_)) start(header.id, Phase::kCount);
  } else if (header.type == Type::kReserve) {
    start(header.id, Phase::kRoom);
  } else if (header.type == Type::kWatch) {
    start(header.id, Phase::kKey);
  } else if (header.type == wire::Admit::kType) {
    start(header.id, Phase::kLimit);
  } else if (header.type == wire::Take::kType) {
    start(header.id, Phase::kItem);
  }
}

void RequestTimer::start(uint32_t id, Phase phase) {
  if (running_.size() < kMostTimedAtOnce) running_[id] = {phase, turn_};
}

void RequestTimer::end_receiving() {
  if (!receiving_) return;
  const auto put = running_.find(*std::exchange(receiving_, std::nullopt));
  if (put == running_.end() || turn_ == kNever) return;
  times_.of(Phase::kReceive).add(turn_ - put->second.since);
  put->second = {Phase::kCopy, turn_};
}

void RequestTimer::stop(uint32_t id) {
  if (receiving_ == id) end_receiving();
  const auto request = running_.extract(id);
  if (!request) return;
  const auto [phase, since] = request.mapped();
  if (phase == Phase::kCopy || phase == Phase::kCount) {
    times_.of(phase).add(times_.last_peer_reply() - since);
  } else if (since != turn_) {
    times_.of(phase).add(clock_.now() - since);
  }
}

void RequestTimer::end_turn(bool within_value) {
  if (!within_value) end_receiving();
  if (std::exchange(times_lookups_, false)) times_.of(Phase::kLookup).add(clock_.now() - turn_);
  turn_ = kNever;
}

}  // namespace leasehold::cluster
