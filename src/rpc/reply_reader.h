// Cuts what a connection receives into frames. A reply with a value that comes in parts is received
// into a block of its own, where the value can then stay.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/reply_buffer.h"
#include "wire/channel.h"
#include "wire/frame_reader.h"

namespace leasehold::rpc {

class ReplyReader {
 public:
  enum class Outcome : uint8_t { kNothingCame, kMoved, kEnded };

  // Receives once. The stream ends if `take` gives false.
  Outcome receive(wire::Channel& channel, ReplyBuffer* buffer,
                  absl::FunctionRef<bool(const wire::Frame&)> take);
  bool within_frame() const { return !missing_.empty() || frames_.within_frame(); }
  size_t bytes_to_come() const { return missing_.size(); }
  // During `take`, the frame's own block, if it has one.
  const ReplyBuffer::Owner& block() const { return block_; }

 private:
  bool take_frames(Bytes bytes, ReplyBuffer* buffer,
                   absl::FunctionRef<bool(const wire::Frame&)> take);
  bool begin_block(Bytes front, ReplyBuffer& buffer);

  wire::FrameReader frames_{wire::kMaxReply};
  wire::Header header_;
  ReplyBuffer::Owner block_;
  MutableBytes missing_;  // Of the body in that.
};

}  // namespace leasehold::rpc
