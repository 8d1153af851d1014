// How long a chain may be silent before a placed put looks into it, and before the put goes
// elsewhere whatever it has found. A put that is made again costs twice, so both follow the slowest
// of the recent puts. Any thread may use it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::client {

// A put that finds no room anywhere waits in one place for this long, and then looks again. It
// loses its place in line when it leaves, so each turn is twice the last, or a large value would
// never gather its room.
inline constexpr Duration kFirstTurnOfAWait = 500ms;

class Patience {
 public:
  // What one chain is sent in an attempt.
  struct Load {
    void add(uint64_t size) {
      bytes += size;
      largest = std::max(largest, size);
    }

    uint64_t bytes = 0;
    uint64_t largest = 0;
  };

  // It is also how long a node then has to answer a question.
  //
  // A put's second attempt may meet the same fault as its first. Only after two `silences` does the
  // whole cluster seem slow.
  Duration until_doubt(const Load& load, int silences = 0) const {
    return grown(
        kLeast + kMargin * slowest_.load(kRelaxed) + mib_in(load.largest) * kToTakeInEachMiB,
        silences);
  }
  // It holds while a put asks for room and sends. Only so much of a batch lies between two answers.
  Duration for_load(const Load& load, int silences = 0) const {
    return grown(kWithoutEvidence + kMargin * slowest_.load(kRelaxed) +
                     mib_in(std::min(load.bytes, kBuffered)) * for_each_mib() +
                     mib_in(load.largest) * kToTakeInEachMiB,
                 silences);
  }
  // What a head is allowed for passing on a value that it has been sent.
  Duration for_each_mib(int silences = 0) const {
    return grown(kForEachMiB + kMargin * slowest_.load(kRelaxed), silences);
  }

  // For an attempt that was answered.
  void note(const Load& load, Duration took) {
    const auto each = std::chrono::duration_cast<Duration>(took / (1 + mib_in(load.bytes)));
    slowest_.store(std::max(each, decayed(slowest_)), kRelaxed);
  }

 private:
  static constexpr Duration kLeast = 10ms;
  static constexpr Duration kWithoutEvidence = 1s;  // As TCP begins.
  static constexpr Duration kLongest = 1h;
  static constexpr Duration kForEachMiB = 4ms;
  static constexpr Duration kToTakeInEachMiB = 500us;
  static constexpr uint64_t kBuffered = 4 * kMiB;
  static constexpr int kMargin = 3;
  static constexpr int kDecay = 16;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  static double mib_in(uint64_t bytes) { return static_cast<double>(bytes) / kMiB; }
  static Duration decayed(Duration time) { return time - time / kDecay; }
  static Duration grown(std::chrono::duration<double> usual, int silences) {
    const auto time = usual * std::pow(kMargin, std::max(silences - 1, 0));
    return time < kLongest ? std::chrono::duration_cast<Duration>(time) : kLongest;
  }

  // For each MiB, where a request counts as one more.
  std::atomic<Duration> slowest_{10ms};
};

}  // namespace leasehold::client
