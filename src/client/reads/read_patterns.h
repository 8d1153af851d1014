// Guesses which copy a key's lookup had best begin with. Jobs name each kind of object alike, so
// the guess is from the last grant of a key that began with the same word. A wrong one costs a
// round trip at most. Any thread may use it.
#pragma once

#include <absl/strings/ascii.h>

#include <array>
#include <atomic>

#include "wire/messages.h"

namespace leasehold::client {

enum class ReadPattern : uint8_t {
  kHeavy,    // Large, so a batch spreads over the copies. It is the first guess.
  kLight,    // A batch goes to one node of each pair, and so wakes fewer.
  kCounted,  // Only the head grants it.
};

inline ReadPattern pattern_of(const wire::Grant& grant) {
  if (grant.counted) return ReadPattern::kCounted;
  return grant.size > wire::kUsualInline ? ReadPattern::kHeavy : ReadPattern::kLight;
}

class ReadPatterns {
 public:
  ReadPattern guess(std::string_view key) const {
    return patterns_[place_of(key)].load(std::memory_order_relaxed);
  }
  void note(std::string_view key, ReadPattern pattern) {
    std::atomic<ReadPattern>& guess = patterns_[place_of(key)];
    if (guess.load(std::memory_order_relaxed) != pattern)
      guess.store(pattern, std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kPlaces = 251;
  static constexpr size_t kLongestWord = 32;

  static size_t place_of(std::string_view key) {
    size_t hash = 0;
    for (const unsigned char each : key.substr(0, kLongestWord)) {
      if (absl::ascii_isdigit(each)) break;
      hash = hash * 31 + each;
    }
    return hash % kPlaces;
  }

  std::array<std::atomic<ReadPattern>, kPlaces> patterns_{};
};

}  // namespace leasehold::client
