// A connection to a node in the making: a handshake by TCP, and then, for shared memory, one over
// the local socket that the first one described.
//
// Invariant: nothing blocks, and all progress is kept here. So one thread can dial many nodes at
// once, and a call can stop waiting for a dial that a later one finishes.
#pragma once

#include "leasehold/client.h"
#include "wire/dial.h"
#include "wire/resolution.h"

namespace leasehold::rpc {

class Dial {
 public:
  Dial(wire::Role role, Transport transport, const wire::Credentials& credentials)
      : role_(role), transport_(transport), credentials_(credentials) {}

  using Resolve = absl::FunctionRef<Result<wire::Resolution>(std::string address)>;
  // `resolve` is called if the address has a name.
  Result<> begin(const std::string& address, wire::Identity wanted, Time now,
                 Resolve resolve = wire::Resolution::begin);
  // In its place, for one that is to be begun later. See Reactor::has_room_to_dial().
  void put_off(wire::Identity wanted) { wanted_ = wanted; }
  bool is_put_off() const { return !resolution_ && !handshake_; }
  wire::Identity wanted() const { return wanted_; }
  // Call when fd() is readable. True once `tcp` and `local` are final.
  Result<bool> advance(Time now);

  wire::Role role() const { return role_; }
  bool resolving() const { return resolution_.has_value(); }
  int fd() const {
    return resolving() ? resolution_->fd() : handshake_ ? handshake_->dialed.socket.get() : -1;
  }
  // Or 0, if none yet.
  NodeId answering_node() const { return handshake_ ? handshake_->answering_node() : 0; }
  Time moved_at() const { return moved_at_; }
  // Whether a new dial stands a better chance than going on with this one.
  bool hopeless(Time now) const;
  bool stale(Time now) const;  // The same, for one whose errors will be seen by polling.

  wire::Dialed tcp;
  std::optional<Result<wire::Dialed>> local;  // Empty unless shared memory is wanted.

 private:
  enum class Stage : uint8_t { kTcp, kLocal, kStillThere };

  Result<> connect(const Result<wire::Connector>& connector);
  Result<> greet(Stage stage, Result<Fd> socket);
  Result<bool> begin_local();

  wire::Role role_;
  Transport transport_;
  const wire::Credentials& credentials_;
  wire::Identity wanted_;
  std::optional<wire::Resolution> resolution_;
  wire::Connector answering_;  // The addresses from the one that is being tried.
  wire::Connector untried_;
  Stage stage_ = Stage::kTcp;
  std::optional<wire::Handshake> handshake_;
  Time moved_at_{0};
};

}  // namespace leasehold::rpc
