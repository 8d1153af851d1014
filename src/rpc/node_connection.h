// A connection of a client's own to one node, by TCP or by shared memory.
#pragma once

#include "rpc/connection.h"
#include "rpc/dial.h"

namespace leasehold::rpc {

class NodeConnection final : public Connection {
 public:
  // `dial` has begun.
  NodeConnection(Endpoint& endpoint, Pool& pool, std::unique_ptr<Dial> dial, Time now);
  ~NodeConnection() override;

  // Gives it to another endpoint of the same node.
  void move_to(Endpoint& endpoint);

  bool dialling() const override { return dial_ != nullptr; }
  bool resolving() const override { return dialling() && dial_->resolving(); }
  void drop_stale_dial(Time now) override;
  Stream* stream_to(Endpoint& endpoint, bool only_open) override;
  pollfd interest() override;
  bool on_polled(int16_t events, Time now) override;
  bool still_usable(Time now) override;
  Duration tidy(Time now) override;

 private:
  void reset(Stream& stream) override;
  bool on_notice(const wire::Frame& frame, Time now) override;
  void for_each_stream(absl::FunctionRef<void(Stream&)> visit) override { visit(stream_); }
  bool hopeless(Time now) const;
  Result<> advance_dial(Time now);
  Result<> map_rings(Result<wire::Dialed> dialed);

  std::unique_ptr<Dial> dial_;
  Stream stream_;
};

}  // namespace leasehold::rpc
