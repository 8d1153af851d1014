// The memory into which a thread receives replies.
//
// Invariant: bytes that keep() has given an owner are not written again while that owner lives.
// Once none does, the buffer begins again at its front, which is still in the cache.
#pragma once

#include <algorithm>
#include <memory>

#include "wire/messages.h"

namespace leasehold::rpc {

class ReplyBuffer {
 public:
  using Owner = std::shared_ptr<std::byte[]>;  // NOLINT(modernize-avoid-c-arrays)

  // It is empty while it is lent. A reply's handler may have its thread look at another connection.
  MutableBytes lend() {
    if (!lent_.empty()) return {};
    if (block_.use_count() == 1) kept_ = 0;
    if (size_ - kept_ < kRoom) {
      size_ = std::clamp(2 * size_, 2 * kRoom, kLargestBlock);
      block_ = Owner(new std::byte[size_]);
      kept_ = 0;
    }
    return lent_ = {block_.get() + kept_, kRoom};
  }
  void give_back() { lent_ = {}; }

  // Null unless the bytes lie in what is lent. Only this thread may let go of the owner.
  Owner keep(Bytes bytes) {
    if (std::less()(bytes.data(), lent_.data()) ||
        !std::less()(bytes.data(), lent_.data() + lent_.size()))
      return nullptr;
    kept_ = std::max<size_t>(kept_, bytes.data() + bytes.size() - block_.get());
    return block_;
  }

 private:
  static constexpr size_t kRoom = wire::kMaxInline + 64 * kKiB;
  static constexpr size_t kLargestBlock = 8 * kRoom;

  Owner block_;
  size_t size_ = 0;
  size_t kept_ = 0;
  MutableBytes lent_;
};

}  // namespace leasehold::rpc
