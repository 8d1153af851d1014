// The protocol of the roofline model, which bench/roofline/main.cc describes. A message is one
// frame, and for kPut and kValue, the bytes of the value.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace leasehold::bench {

struct ModelFrame {
  enum Type : uint8_t {
    kHello,  // Names the client on a connection, and is echoed.
    kPut,
    kPlace,  // Tells the index which pair has a key.
    kDone,
    kAcknowledge,
    kWhere,
    kThere,
    kLookup,
    kValue,
    kMiss,
    kRelease,
  };
  using KeyText = std::array<char, 32>;

  Type type = kHello;
  uint16_t pair = 0;
  uint32_t client = 0;
  uint32_t item = 0;  // Its place in the client's batch.
  uint32_t size = 0;
  uint32_t digest = 0;
  uint32_t slot = 0;
  uint64_t token = 0;
  KeyText key{};

  std::string_view key_text() const { return {key.data(), key.size()}; }
  std::string_view text() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
};
static_assert(sizeof(ModelFrame) == 64);

}  // namespace leasehold::bench
