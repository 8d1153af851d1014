// Guesses whether a key's object has `reads`, so that its lookup can begin at the head, while those
// of other objects go to the nearest copy. Jobs name each kind of object alike, so the guess is the
// last grant of a key that began with the same word. A wrong one costs a round trip. Any thread may
// use it.
#pragma once

#include <absl/strings/ascii.h>

#include <array>
#include <atomic>
#include <string_view>

namespace leasehold::client {

class CountedKeys {
 public:
  bool is_likely(std::string_view key) const {
    return counted_[place_of(key)].load(std::memory_order_relaxed);
  }
  void note(std::string_view key, bool counted) {
    std::atomic<bool>& guess = counted_[place_of(key)];
    if (guess.load(std::memory_order_relaxed) != counted)
      guess.store(counted, std::memory_order_relaxed);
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

  std::array<std::atomic<bool>, kPlaces> counted_{};
};

}  // namespace leasehold::client
