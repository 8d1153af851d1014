#include "rpc/reply_reader.h"

#include <absl/cleanup/cleanup.h>

namespace leasehold::rpc {

ReplyReader::Outcome ReplyReader::receive(wire::Channel& channel, ReplyBuffer* buffer,
                                          absl::FunctionRef<bool(const wire::Frame&)> take) {
  std::array<std::byte, kKiB> spare;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const MutableBytes lent = buffer != nullptr ? buffer->lend() : MutableBytes();
  const absl::Cleanup give_back = [&] {
    if (!lent.empty()) buffer->give_back();
  };
  const MutableBytes scratch = lent.empty() ? spare : lent;
  if (missing_.empty()) {
    const std::optional<Bytes> bytes = channel.peek(scratch);
    if (!bytes || bytes->empty()) return bytes ? Outcome::kNothingCame : Outcome::kEnded;
    const bool sound = take_frames(*bytes, buffer, take);
    channel.consume(*bytes, bytes->size());
    return sound ? Outcome::kMoved : Outcome::kEnded;
  }
  const std::array parts{iovec{missing_.data(), missing_.size()},
                         iovec{scratch.data(), scratch.size()}};
  const std::optional<size_t> size = channel.receive(parts);
  if (size.value_or(0) == 0) return size ? Outcome::kNothingCame : Outcome::kEnded;
  const size_t of_body = std::min(*size, missing_.size());
  missing_ = missing_.subspan(of_body);
  if (!missing_.empty()) return Outcome::kMoved;
  const bool sound = take({header_, as_text({block_.get(), header_.size})});
  block_.reset();
  return sound && take_frames(scratch.first(*size - of_body), buffer, take) ? Outcome::kMoved
                                                                            : Outcome::kEnded;
}

bool ReplyReader::take_frames(Bytes bytes, ReplyBuffer* buffer,
                              absl::FunctionRef<bool(const wire::Frame&)> take) {
  while (!bytes.empty()) {
    if (buffer != nullptr && !frames_.within_frame() && begin_block(bytes, *buffer)) break;
    const std::optional<wire::Frame> frame = frames_.next(bytes);
    if (frame ? !take(*frame) : frames_.oversized()) return false;
  }
  return true;
}

bool ReplyReader::begin_block(Bytes front, ReplyBuffer& buffer) {
  if (front.size() < sizeof header_) return false;
  std::memcpy(&header_, front.data(), sizeof header_);
  const Bytes begun = front.subspan(sizeof header_);
  if (header_.size <= begun.size() || header_.size <= wire::kAlwaysInline ||
      header_.size > 2 * wire::kMaxInline)
    return false;
  block_ = buffer.take_block(header_.size);
  std::ranges::copy(begun, block_.get());
  missing_ = {block_.get() + begun.size(), header_.size - begun.size()};
  return true;
}

}  // namespace leasehold::rpc
