// Lets releases share a packet with the next request on their connection, which spares their node a
// wake-up. They wait in the kernel, so they leave even if the process ends meanwhile.
//
// Invariant: a cork is pulled within kLongestCork of being added, by a thread that does nothing
// else. Memory therefore still serves a put within 5 ms of its last release.
#pragma once

#include <atomic>
#include <bit>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "rpc/thread.h"

namespace leasehold::rpc {

inline constexpr Duration kLongestCork = 1ms;

// Whether a request has followed each of a connection's last releases in time to take it along.
class Rides {
 public:
  // One that rides saves about ten times what a vain cork costs, but the corks share a timer.
  bool are_likely() const { return std::popcount(history_) >= 3; }
  void note_release(Time now) {
    if (now - released_at_ < kLongestCork) return;
    history_ <<= 1;
    released_at_ = now;
  }
  void note_request(Time now) {
    if (now - released_at_ >= kLongestCork) return;
    history_ |= 1;
    released_at_ = Time(0);
  }

 private:
  Time released_at_{0};
  uint8_t history_ = 0;
};

// The unsent bytes of one socket. Any thread may use it.
class Cork {
 public:
  explicit Cork(int socket) : socket_(socket) {}

  void set_holding(bool holding) { holding_ = holding; }
  void pull();
  void note_closed();  // Call before the socket is.

 private:
  std::atomic<bool> holding_{false};
  Mutex mutex_;
  int socket_ ABSL_GUARDED_BY(mutex_);
};

// Any thread may use it.
class Corks {
 public:
  ~Corks();

  // Starts the thread the first time. If it is false, nothing may be corked.
  bool prepare();
  void add(std::span<const std::shared_ptr<Cork>> corks);

 private:
  enum class State : uint8_t { kNew, kRunning, kEnded };

  void set_alarm(Duration wait);
  void run();

  std::atomic<State> state_{State::kNew};
  Mutex mutex_;
  std::vector<std::shared_ptr<Cork>> added_ ABSL_GUARDED_BY(mutex_);
  Fd alarm_;
  std::optional<Thread> thread_;
};

}  // namespace leasehold::rpc
