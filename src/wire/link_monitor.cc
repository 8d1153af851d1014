#include "wire/link_monitor.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr Duration kDoubtAfter = 250ms;
constexpr Duration kLongestAllowance = 3s;

tcp_info info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

bool has_unsent(const Fd& socket) {
  int bytes = 0;
  return ioctl(socket.get(), SIOCOUTQNSD, &bytes) == 0 && bytes > 0;
}

}  // namespace

Duration LinkMonitor::since_moved(const Fd& socket) {
  const tcp_info info = info_of(socket);
  if (info.tcpi_unacked == 0 || !has_unsent(socket)) return kNever;
  return std::chrono::milliseconds(info.tcpi_last_ack_recv);
}

LinkMonitor::State LinkMonitor::look(const Fd& socket, bool awaited, Time now) {
  const tcp_info info = info_of(socket);
  if (std::exchange(probing_, awaited) != awaited) probe_when_idle(socket, awaited);

  if (info.tcpi_unacked == 0 && info.tcpi_probes == 0) {
    reset();
    return State::kIdle;
  }
  const bool first = !waiting_since_;
  if (first || now - std::chrono::milliseconds(info.tcpi_last_ack_recv) > *waiting_since_) {
    waiting_since_ = now;
    if (first) return State::kWaiting;
    return info.tcpi_unacked > 0 && has_unsent(socket) ? State::kMoving : State::kHeard;
  }
  const std::chrono::microseconds slow_round_trip(info.tcpi_rtt + uint64_t{4} * info.tcpi_rttvar);
  const Duration overdue =
      now - *waiting_since_ - std::min<Duration>(2 * slow_round_trip, kLongestAllowance);
  return overdue >= silence_timeout_ ? State::kCut
         : overdue >= kDoubtAfter    ? State::kDoubted
                                     : State::kWaiting;
}

}  // namespace leasehold::wire
