// Rings to one thread of the host's agent, with a stream for each node that it is asked to reach.
#pragma once

#include "rpc/connection.h"

namespace leasehold::rpc {

class AgentLink;

class AgentConnection final : public Connection {
 public:
  AgentConnection(AgentLink& link, Pool& pool, wire::Channel channel, Time now);

  Stream* stream_to(Endpoint& endpoint, bool only_open) override;
  void on_silence(Time since, Time now) override;
  void begin_frames(Stream& stream, uint32_t id, const Signal* of) override;
  void end_frames() override;
  bool is_shared() const override { return true; }

 private:
  void reset(Stream& stream) override;
  bool on_notice(const wire::Frame& frame, Time now) override;
  void for_each_stream(absl::FunctionRef<void(Stream&)> visit) override;
  Stream* stream_numbered(uint32_t number);

  AgentLink& link_;
  absl::flat_hash_map<const Endpoint*, std::unique_ptr<Stream>> streams_;
  size_t header_at_ = 0;    // In the output's text, of the frame that is being forwarded.
  uint64_t body_from_ = 0;  // The output's size after that header.
  Time pinged_at_{0};
};

}  // namespace leasehold::rpc
