#include "node/hearing.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "wire/socket.h"

namespace leasehold::node {
namespace {

// Both come on top of an allowance for the queues on the path.
constexpr Duration kDoubtAfter = 250ms;
constexpr Duration kCutAfter = 900ms;
constexpr Duration kLongestAllowance = 3s;

}  // namespace

Hearing::State Hearing::look(const Fd& socket, bool awaited, Time now) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  if (std::exchange(probing_, awaited) != awaited) wire::probe_when_idle(socket, awaited);

  if (info.tcpi_unacked == 0 && info.tcpi_probes == 0) {
    reset();
    return State::kIdle;
  }
  const bool first = !waiting_since_;
  if (first || now - std::chrono::milliseconds(info.tcpi_last_ack_recv) > *waiting_since_) {
    waiting_since_ = now;
    return first ? State::kWaiting : State::kHeard;
  }
  const std::chrono::microseconds slow_round_trip(info.tcpi_rtt + uint64_t{4} * info.tcpi_rttvar);
  const Duration overdue =
      now - *waiting_since_ - std::min<Duration>(2 * slow_round_trip, kLongestAllowance);
  return overdue >= kCutAfter     ? State::kCut
         : overdue >= kDoubtAfter ? State::kDoubted
                                  : State::kWaiting;
}

}  // namespace leasehold::node
