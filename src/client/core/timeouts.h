// Stretches every flow's timeouts by what its node, or else the whole cluster, has shown of its
// lateness. Any thread may use it.
//
// Invariant: a node that is dead raises no allowance, however often it is asked. A timeout counts
// against its own node once the late answer has come, and against the cluster only if it follows
// another node's with no answer from anywhere in between.
#pragma once

#include "rpc/endpoint.h"

namespace leasehold::client {

class Timeouts {
 public:
  // A call must keep some of its `timeout` for another node.
  explicit Timeouts(Duration timeout) : longest_(timeout / 3 * 2) {}

  // For a read of any node.
  Duration allowance(Time now) const {
    return std::min(cluster_.allowance(rpc::Effect::kNone, now), longest_);
  }
  Duration allowance(const rpc::Endpoint& node, rpc::Effect effect, Time now) const {
    return std::min(std::max(cluster_.allowance(effect, now), node.lateness.allowance(effect, now)),
                    longest_);
  }

  // The allowance that only the last few seconds call for. Once an overload has ended, a failure
  // must be looked for as soon as in calm.
  Duration recent_allowance(Time now) const {
    const bool is_recent = std::chrono::abs(now - recent_at_.load()) < kRecent;
    return is_recent ? std::min(recent_.load(), longest_) : 0s;
  }

  void note_answer(const rpc::Flow& flow, Time now) {
    if (last_silent_.load(std::memory_order_relaxed) != nullptr) last_silent_ = nullptr;
    if (!flow.is_prompt()) return;
    const Duration wait = rpc::Lateness::counted(flow.longest_wait, flow.allowance);
    note_recent(wait, now);
    cluster_.note_answer(flow.effect, wait, now);
    flow.endpoint->lateness.note_answer(flow.effect, wait, now);
  }

  // Flows that meet one fault side by side count once.
  void note_timeout(const rpc::Flow& flow, Time now) {
    if (!flow.is_prompt()) return;
    const rpc::Endpoint* const earlier = last_silent_.exchange(flow.endpoint);
    if (earlier == nullptr) {
      silent_since_ = now;
    } else if (earlier != flow.endpoint && flow.began_at >= silent_since_.load()) {
      const Duration wait = rpc::Lateness::counted(now - flow.moved_at, flow.allowance);
      note_recent(wait, now);
      cluster_.note_at_least(rpc::Effect::kNone, wait, now);
    }
  }

 private:
  static constexpr Duration kRecent = 8s;

  // Answers that are about as late keep it in force.
  void note_recent(Duration wait, Time now) {
    const Duration needed = rpc::Lateness::needed_for(wait);
    if (needed == 0s || 2 * needed < recent_allowance(now)) return;
    recent_ = needed;
    recent_at_ = now;
  }

  const Duration longest_;
  std::atomic<Duration> recent_{0s};
  std::atomic<Time> recent_at_{Time(0)};
  rpc::Lateness cluster_;
  // The last node to time out, unless any has answered since, and when the first did.
  std::atomic<const rpc::Endpoint*> last_silent_{nullptr};
  std::atomic<Time> silent_since_{Time(0)};
};

}  // namespace leasehold::client
