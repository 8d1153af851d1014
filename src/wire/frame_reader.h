// Cuts a byte stream into frames. It copies only a frame that arrives in parts.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "wire/messages.h"

namespace leasehold::wire {

struct Frame {
  Header header;
  std::string_view body;  // Valid until the next call, and while the input is.
};

class FrameReader {
 public:
  explicit FrameReader(uint32_t max_body) : max_body_(max_body) {}

  // Takes bytes from the front of `in`, up to the end of one frame.
  std::optional<Frame> next(Bytes& in) {
    Frame frame;
    if (std::exchange(delivered_, false)) std::string().swap(partial_);
    if (partial_.empty() && in.size() >= sizeof(Header)) {
      std::memcpy(&frame.header, in.data(), sizeof(Header));
      if (frame.header.size <= max_body_ && in.size() - sizeof(Header) >= frame.header.size) {
        frame.body = as_text(in.subspan(sizeof(Header), frame.header.size));
        in = in.subspan(sizeof(Header) + frame.header.size);
        return frame;
      }
    }
    if (!gather(in, sizeof(Header))) return std::nullopt;
    std::memcpy(&frame.header, partial_.data(), sizeof(Header));
    oversized_ = frame.header.size > max_body_;
    if (frame.header.type == Type::kReply)  // Its value is then not copied again as it grows.
      partial_.reserve(sizeof(Header) + std::min({frame.header.size, max_body_, 2 * kUsualInline}));
    if (oversized_ || !gather(in, sizeof(Header) + frame.header.size)) return std::nullopt;
    frame.body = std::string_view(partial_).substr(sizeof(Header));
    delivered_ = true;
    return frame;
  }

  // Once true, the stream cannot be read any further.
  bool oversized() const { return oversized_; }
  bool within_frame() const { return !delivered_ && !partial_.empty(); }

 private:
  bool gather(Bytes& in, size_t wanted) {
    const size_t step = std::min(in.size(), wanted - std::min(wanted, partial_.size()));
    partial_.append(as_text(in.first(step)));
    in = in.subspan(step);
    return partial_.size() >= wanted;
  }

  uint32_t max_body_;
  std::string partial_;
  bool delivered_ = false;
  bool oversized_ = false;
};

}  // namespace leasehold::wire
