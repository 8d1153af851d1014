#include "rpc/reply_buffer.h"

#include <algorithm>
#include <bit>

namespace leasehold::rpc {
namespace {

constexpr size_t kLent = 576 * kKiB;
constexpr size_t kLendingBlock = 2 * kMiB;
constexpr size_t kSmallestBlock = 16 * kKiB;
constexpr size_t kMostHeld = 16 * kMiB;
constexpr size_t kMostBlocks = 320;

}  // namespace

MutableBytes ReplyBuffer::lend() {
  if (!lent_.empty()) return {};
  if (!front_) front_ = Owner(new std::byte[kLendingBlock]);
  if (front_.use_count() == 1) {
    later_.reset();
    kept_ = 0;
  } else if (kLendingBlock - kept_ < kLent) {
    later_ = take_block(kLendingBlock);
    kept_ = 0;
  }
  return lent_ = {(later_ ? later_ : front_).get() + kept_, kLent};
}

ReplyBuffer::Owner ReplyBuffer::keep(Bytes bytes) {
  if (std::less()(bytes.data(), lent_.data()) ||
      !std::less()(bytes.data(), lent_.data() + lent_.size()))
    return nullptr;
  const Owner& block = later_ ? later_ : front_;
  kept_ = std::max<size_t>(kept_, bytes.data() + bytes.size() - block.get());
  return block;
}

ReplyBuffer::Owner ReplyBuffer::take_block(size_t size) {
  size = std::bit_ceil(std::max(size, kSmallestBlock));
  for (const Block& block : blocks_) {
    if (block.size == size && block.bytes.use_count() == 1) return block.bytes;
  }
  while (!blocks_.empty() &&
         (size_of_blocks_ + size > kMostHeld || blocks_.size() == kMostBlocks)) {
    size_of_blocks_ -= blocks_.back().size;
    blocks_.pop_back();
  }
  size_of_blocks_ += size;
  return blocks_.emplace_back(Block{Owner(new std::byte[size]), size}).bytes;
}

}  // namespace leasehold::rpc
