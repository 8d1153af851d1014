// Notices a dead member long before its lease in etcd ends. Each member pings the next. If that one
// stops answering, its registration is erased. A node that is running writes it again, and nothing
// more happens. The editor marks down one that does not.
//
// Nothing here bears on safety, since a member that is marked down is still fenced by the map.
#pragma once

#include <map>
#include <memory>

#include "control/pings.h"

namespace leasehold::control {

class FailureDetector {
 public:
  // `heard` is given each answer.
  FailureDetector(Context& context, std::function<void(const Pong&)> heard)
      : context_(context), heard_(std::move(heard)) {}

  // Call every kTick.
  void tick();
  // The incarnations that answered pings, and now refuse them.
  std::vector<uint64_t> refusing() const;
  std::vector<NodeId> suspects() const;  // Those that have been challenged, and are still silent.

 private:
  enum class State : uint8_t { kTrusted, kSuspected, kChallenged };
  struct Watch {
    Member member;
    State state = State::kTrusted;
    bool has_answered = false;
    int refusals = 0;              // In a row.
    std::optional<Time> asked_at;  // The first ping that has had no answer.
    Duration slowest{0};           // Of its answers, fading with time.
    Pacer pinging;
    Pacer challenging;

    bool is_refusing() const { return has_answered && refusals >= 2; }
  };

  void tend(const std::shared_ptr<Watch>& watch);
  void take(const std::shared_ptr<Watch>& watch, const Pong& pong);
  void challenge(const std::shared_ptr<Watch>& watch);

  Context& context_;
  std::function<void(const Pong&)> heard_;
  std::map<uint64_t, std::shared_ptr<Watch>> watches_;  // By incarnation.
};

}  // namespace leasehold::control
