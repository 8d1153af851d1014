// The log of slow calls: where one call's time went. It reads no clock unless the log is on.
#pragma once

#include <array>

#include "client/core/call.h"

namespace leasehold::client {

class Stopwatch {
 public:
  enum class Phase : uint8_t { kRequests, kLimit, kRoom, kKey, kItem, kRanks, kRead, kRetry };

  // Counts the time for which it lives as that phase, but for those within it.
  class During {
   public:
    During(const Call& call, Phase phase) : watch_(call.stopwatch()) {
      if (watch_ != nullptr) before_ = watch_->switch_to(phase);
    }
    During(const During&) = delete;
    During& operator=(const During&) = delete;
    ~During() {
      if (watch_ != nullptr) watch_->switch_to(before_);
    }

   private:
    Stopwatch* watch_;
    Phase before_ = Phase::kRequests;
  };

  // `subject` is the call's queue, or the first of its `count` keys.
  Stopwatch(Call& call, const char* verb, std::string_view subject, size_t count)
      : call_(call), verb_(verb), subject_(subject), count_(count), since_(call.started()) {
    if (call.core().options.log_slow > 0s) call.set_stopwatch(this);
  }
  Stopwatch(Call& call, const char* verb, Keys keys)
      : Stopwatch(call, verb, keys.empty() ? "" : keys[0], keys.size()) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() {
    if (call_.stopwatch() == this) stop();
  }

  void note_exchange(const Endpoint& node, Duration took);

 private:
  static constexpr std::array kPhaseNames{"requests", "limit", "room", "key",
                                          "item",     "ranks", "read", "retry"};

  Phase switch_to(Phase phase);  // Gives the one that has ended.
  void stop();
  std::string describe() const;

  Call& call_;
  const char* verb_;
  std::string_view subject_;
  size_t count_;
  Phase phase_ = Phase::kRequests;
  Time since_;
  std::array<Duration, kPhaseNames.size()> spent_{};
  const Endpoint* slowest_node_ = nullptr;
  Duration slowest_exchange_{0};
};

}  // namespace leasehold::client
