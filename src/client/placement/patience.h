// How long a chain may be silent before a placed put goes elsewhere. A put that is made again costs
// twice, so this follows the slowest of the recent puts, and a cluster that is slow all over is not
// sent its values again and again. Any thread may use it.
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

  // It holds while a put asks for room and sends. Only so much of a batch lies between two answers.
  //
  // A silent chain does not say which of its nodes is at fault, so a put's second attempt may meet
  // the same one. Only after two `silences` does the whole cluster seem slow.
  Duration for_load(const Load& load, int silences = 0) const {
    return grown(kLeast + unknown_.load(kRelaxed) + kMargin * slowest_.load(kRelaxed) +
                     mib_in(std::min(load.bytes, kBuffered)) * for_each_mib() +
                     mib_in(load.largest) * kToEvictEachMiB,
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
    unknown_.store(unknown_.load(kRelaxed) * 3 / 4, kRelaxed);
  }

 private:
  static constexpr Duration kLeast = 20ms;
  static constexpr Duration kLongest = 1h;
  static constexpr Duration kForEachMiB = 4ms;
  static constexpr Duration kToEvictEachMiB = 250us;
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
  // A new client cannot tell a silent chain from a loaded one, so it begins as TCP does.
  std::atomic<Duration> unknown_{1s};
};

}  // namespace leasehold::client
