// Keeps the values that came with their grants, until the caller has given buffers for them. Its
// thread keeps the memory for the next call, so that a steady reader allocates none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <memory>

#include "base/per_thread.h"
#include "base/units.h"
#include "leasehold/types.h"

namespace leasehold::client {

class CarriedValues {
 public:
  CarriedValues() = default;
  CarriedValues(const CarriedValues&) = delete;
  CarriedValues& operator=(const CarriedValues&) = delete;
  ~CarriedValues() {
    Block* const spare = blocks_.empty() ? nullptr : per_thread<Block>();
    if (spare != nullptr && spare->size < blocks_.back().size) *spare = std::move(blocks_.back());
  }

  Bytes keep(Bytes value) {
    if (value.size() > room_.size()) add_block(value.size());
    const MutableBytes kept = room_.first(value.size());
    room_ = room_.subspan(value.size());
    std::ranges::copy(value, kept.begin());
    return kept;
  }

 private:
  static constexpr size_t kLargestBlock = 2 * kMiB;

  struct Block {
    std::unique_ptr<std::byte[]> bytes;  // NOLINT(modernize-avoid-c-arrays)
    size_t size = 0;
  };

  void add_block(size_t needed) {
    const size_t last = blocks_.empty() ? 0 : blocks_.back().size;
    Block& block = blocks_.emplace_back();
    if (Block* const spare = per_thread<Block>(); spare != nullptr && spare->size >= needed) {
      std::swap(block, *spare);
    } else {
      block.size = std::max(std::bit_ceil(needed), std::min(2 * last, kLargestBlock));
      block.bytes.reset(new std::byte[block.size]);
    }
    room_ = {block.bytes.get(), block.size};
  }

  absl::InlinedVector<Block, 1> blocks_;
  MutableBytes room_;
};

}  // namespace leasehold::client
