// What passes between a client and the nodes, for checks that its results are not enough for.
#pragma once

#include "base/check.h"
#include "base/clock.h"
#include "wire/frame_reader.h"

namespace leasehold::sim {

// A whole request that has left a client.
struct Request {
  wire::Header header;
  std::string body;
  std::string value;         // That follows a put.
  uint64_t incarnation = 0;  // Of the process that it went to.
  Time sent{0};

  template <typename Message>
  Message as() const {
    Message message;
    LH_CHECK(wire::decode(body, message));
    return message;
  }
};

// Sees what a client sends, and what it reads, at the instant that it does.
class Wiretap {
 public:
  virtual ~Wiretap() = default;
  virtual void sent(const Request& request) = 0;
  virtual void heard(const Request& request, const wire::Frame& reply) = 0;
  virtual void dialled() {}
};

// Whether a write can have taken effect, going by what the nodes have said of its attempts.
class Doubt {
 public:
  void sent() { ++attempts_; }
  void heard(wire::Status status) {
    using enum wire::Status;
    if (status == kFull || status == kCopyFull || status == kReserveFirst) attempts_ = 0;
    if (status == kBusy || status == kWrongNode || status == kStale || status == kQueued ||
        status == kMakingRoom || status == kUnknown)
      --attempts_;
  }
  bool remains() const { return attempts_ > 0; }

 private:
  int attempts_ = 0;
};

}  // namespace leasehold::sim
