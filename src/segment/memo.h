// Some bytes that a node leaves for its next process. Each topic has two places, behind those of
// the notes. They are written in turn, so a kill leaves the old bytes or the new.
#pragma once

#include <optional>
#include <string_view>

#include "segment/memory.h"

namespace leasehold::segment {

class Memo {
 public:
  enum class Topic : uint8_t { kPrefixLocks, kClients, kQueueLimits };
  static_assert(static_cast<uint32_t>(Topic::kQueueLimits) < kMemoTopics);

  Memo(Memory& memory, Topic topic);

  std::string_view text() const { return text_; }  // Until the next replace().
  // It logs a failure, which leaves the old text.
  void replace(std::string_view text);

 private:
  struct Head {
    uint32_t check;  // Of all that follows, up to the text's end.
    uint32_t size;
    uint64_t number;  // Its lowest bit is the place.
  };

  uint64_t offset(uint64_t number) const;
  std::optional<uint32_t> check_at(uint64_t offset) const;

  Memory& memory_;
  Topic topic_;
  uint64_t number_ = 0;
  std::string_view text_;
};

}  // namespace leasehold::segment
