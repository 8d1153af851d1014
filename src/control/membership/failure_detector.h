// Notices a dead member long before its lease in etcd ends. Each member pings the next. If that one
// stops answering, its registration is erased. A node that is running writes it again, and nothing
// more happens. The editor marks down one that does not.
//
// Each also holds a lifeline to the next, whose kernel tells a process that has ended, and a
// machine that has gone, from one that is busy. Only the first of those bears on safety: any other
// member that is marked down is still fenced by the map.
#pragma once

#include <map>
#include <memory>

#include "control/membership/pings.h"

namespace leasehold::control {

class FailureDetector {
 public:
  // `heard` is given each answer.
  FailureDetector(Context& context, std::function<void(const Pong&)> heard)
      : context_(context), heard_(std::move(heard)) {}

  // Call every kTick. While this node's writes go unanswered, its pings are as large as they may
  // be, so that the editor can tell if the fault is at this end.
  void tick(bool writes_are_stuck);
  // The incarnations that answered pings, and now refuse them.
  std::vector<uint64_t> refusing() const;
  std::vector<NodeId> suspects() const;  // Those that have been challenged, and are still silent.
  // Those that would have lost their leases by now, were etcd there to end them.
  std::vector<NodeId> unanswering() const;
  bool trusts_all() const { return watches_.size() <= 1; }
  // For these two, see Evidence.
  const std::vector<uint64_t>& ended() const { return ended_; }
  std::vector<uint64_t> silent() const;

 private:
  enum class State : uint8_t { kTrusted, kSuspected, kChallenged };
  static constexpr size_t kKnocks = 3;
  struct Watch {
    Member member;
    State state = State::kTrusted;
    bool has_answered = false;
    int refusals = 0;              // In a row.
    std::optional<Time> asked_at;  // The first ping that has had no answer.
    Duration slowest{0};           // Of its answers, fading with time.
    Duration longest_silence{0};   // Of its machine, likewise.
    Pacer pinging;
    Pacer challenging;
    Pacer tying;
    std::shared_ptr<Lifeline> lifeline;
    std::vector<Lifeline::Knock> knocks;  // The last few, if none has been answered.
    Time first_knock{0};
    Time next_knock{0};

    bool is_refusing() const { return has_answered && refusals >= 2; }
    bool is_silent() const { return knocks.size() == kKnocks; }
    void end_silence(Time now);
  };

  void tend(const std::shared_ptr<Watch>& watch);
  void tend_lifeline(const std::shared_ptr<Watch>& watch);
  void knock(Watch& watch);
  bool has_ended(const Watch& watch) const;
  void take(const std::shared_ptr<Watch>& watch, const Pong& pong);
  void challenge(const std::shared_ptr<Watch>& watch);

  Context& context_;
  std::function<void(const Pong&)> heard_;
  std::map<uint64_t, std::shared_ptr<Watch>> watches_;  // By incarnation.
  bool full_sized_ = false;
  std::vector<uint64_t> ended_;  // Of those that the map lists.
};

}  // namespace leasehold::control
