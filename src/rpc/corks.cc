#include "rpc/corks.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <system_error>

namespace leasehold::rpc {

// To set this option sends what is pending, even if it was set before. See tcp(7).
void Cork::pull() {
  if (!holding_.exchange(false)) return;
  const int on = 1;
  const Lock lock(mutex_);
  if (socket_ >= 0) setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

void Cork::note_closed() {
  const Lock lock(mutex_);
  socket_ = -1;
}

Corks::~Corks() {
  const Lock lock(mutex_);
  if (state_.exchange(State::kEnded) == State::kRunning) set_alarm(1ns);
}

bool Corks::prepare() {
  if (state_ != State::kNew) return state_ == State::kRunning;
  const Lock lock(mutex_);
  if (state_ != State::kNew) return state_ == State::kRunning;
  alarm_ = Fd(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  try {
    if (alarm_) thread_.emplace([this] { run(); });
  } catch (const std::system_error&) {
    alarm_ = {};
  }
  state_ = thread_ ? State::kRunning : State::kEnded;
  return thread_.has_value();
}

void Corks::add(std::span<const std::shared_ptr<Cork>> corks) {
  if (corks.empty()) return;
  const Lock lock(mutex_);
  if (added_.empty()) set_alarm(kLongestCork);
  added_.insert(added_.end(), corks.begin(), corks.end());
}

void Corks::set_alarm(Duration wait) {
  const itimerspec once{.it_value = {0, wait.count()}};
  timerfd_settime(alarm_.get(), 0, &once, nullptr);
}

void Corks::run() {
  std::vector<std::shared_ptr<Cork>> due;
  for (bool ended = false; !ended; due.clear()) {
    pollfd alarm{alarm_.get(), POLLIN};
    ppoll(&alarm, 1, nullptr, nullptr);
    eventfd_t expiries = 0;  // A timer is read as a counter is.
    eventfd_read(alarm.fd, &expiries);
    {
      const Lock lock(mutex_);
      due.swap(added_);
      ended = state_ == State::kEnded;
    }
    for (const std::shared_ptr<Cork>& cork : due) cork->pull();
  }
}

}  // namespace leasehold::rpc
