// One client's rings to one of the agent's threads.
//
// Invariant: a request is passed on only once all of it is here, and a reply is taken whether or
// not the client reads it. So a client that stalls or dies holds up no other.
#pragma once

#include "agent/uplink.h"

namespace leasehold::agent {

class LocalClient final : public wire::Connection {
 public:
  LocalClient(wire::Channel channel, std::string name, Uplinks& uplinks)
      : Connection(std::move(channel)), name_(std::move(name)), uplinks_(uplinks) {}

  const std::string& name() const { return name_; }

  // Passes on the reply to a request, or its lack of one.
  void answer(const Asker& asker, wire::Header header, std::string_view body);
  void forget(const Asker& asker);
  void on_opened(const Stream& stream, uint64_t incarnation, uint64_t ticks);
  void on_lost(Stream& stream, wire::StreamClosed notice);

 private:
  size_t on_bytes(Bytes bytes) override;
  void on_closed() override;
  bool dispatch(const wire::Frame& frame);
  bool forward(const wire::Frame& frame);

  const std::string name_;
  Uplinks& uplinks_;
  wire::FrameReader frames_{wire::kMaxForward};
  absl::flat_hash_map<uint32_t, std::shared_ptr<Stream>> streams_;
  absl::flat_hash_map<uint32_t, uint32_t> unanswered_;  // By batch.
};

}  // namespace leasehold::agent
