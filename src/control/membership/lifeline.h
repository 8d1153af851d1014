// What another member's kernel says of it. Unlike the silence of a process, which may only be busy,
// that is evidence. No call blocks.
#pragma once

#include <cstdint>
#include <functional>

namespace leasehold::control {

class Lifeline {
 public:
  virtual ~Lifeline() = default;

  // kEnded only if that process will never serve again. Safety rests on this.
  enum class State : uint8_t { kHolds, kBroken, kEnded };
  virtual State state() = 0;

  // Sends its machine a packet that any running kernel answers. The result says whether one has.
  using Knock = std::function<bool()>;
  virtual Knock knock() = 0;
};

}  // namespace leasehold::control
