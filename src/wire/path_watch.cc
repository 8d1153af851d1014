#include "wire/path_watch.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>

#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kKnockEvery = 1s;
// If a cut has just ended, the connection gets time to try again. TCP does so ever more rarely.
constexpr Duration kLeastGrace = 1s;
constexpr Duration kMostGrace = 2500ms;
constexpr int kProbesForAMinute = 65;

}  // namespace

PathWatch::PathWatch(const Fd& socket) : socket_(socket) {
  setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPCNT, &kProbesForAMinute, sizeof(int));
}

PathWatch::~PathWatch() {
  probe_when_idle(socket_, false);
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_KEEPCNT, &kVainProbes, sizeof(int));
}

bool PathWatch::is_forgotten(Time now) {
  if (now < next_look_) return false;
  next_look_ = now + kLookEvery;
  if (monitor_.look(socket_, true, now) != LinkMonitor::State::kDoubted) {
    doubt_.reset();
    return false;
  }
  Doubt& doubt = doubt_ ? *doubt_ : doubt_.emplace(Doubt{now});
  if (doubt.verdict_at == kNever && is_knock_answered(doubt, now))
    doubt.verdict_at = now + std::min(kLeastGrace + now - doubt.since, kMostGrace);
  return now >= doubt.verdict_at;
}

// A refusal also shows that packets pass.
bool PathWatch::is_knock_answered(Doubt& doubt, Time now) const {
  if (pollfd state{doubt.knock.get(), POLLOUT}; poll(&state, 1, 0) == 1) {
    const int code = error_of_connect(std::exchange(doubt.knock, {}));
    return code == 0 || code == ECONNREFUSED;
  }
  if (now >= doubt.knock_again_at) {
    doubt.knock_again_at = now + kKnockEvery;
    doubt.knock = begin_second_connection(socket_);
  }
  return false;
}

}  // namespace leasehold::wire
