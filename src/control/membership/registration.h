// Keeps the node's Presence in etcd, under a lease. The lease only tells the editor that the node
// is alive. It gives no right to serve, so it is harmless for etcd to end it early.
#pragma once

#include <optional>

#include "control/context.h"

namespace leasehold::control {

class Registration {
 public:
  using Failed = std::function<void(const Error&)>;
  Registration(Context& context, Failed failed) : context_(context), failed_(std::move(failed)) {}

  // Keeps the lease alive, and writes `presence` if etcd does not have it yet.
  void maintain(Presence presence, bool calm);
  void renew(bool calm);  // The first of those alone.
  // Takes note of what a read that was sent at `sent` found under the node's key.
  void observe(const Entry& stored, Time sent);
  // Tells the editor that the node has stopped for good. A member's lasts until an editor has read
  // it, however long there is none.
  Transaction farewell(Presence presence) const;

  LeaseId lease() const { return lease_; }
  // How long the node has been registered under its present lease, if it is.
  std::optional<Duration> age() const;
  // Whether etcd has the node's Presence, and has left no renewal unanswered.
  bool is_in_order() const;
  // Whether its lease is not being kept alive: for kLeaseTtl, every renewal has failed.
  bool cannot_renew() const;

 private:
  void grant();
  void keep_alive();
  void write(std::string value);

  Context& context_;
  Failed failed_;
  Pacer granting_;
  Time next_keep_alive_{0};
  Time kept_alive_at_{0};  // When the last renewal was sent.
  std::optional<Time> failing_since_;
  int keep_alives_ = 0;  // In flight.
  Pacer writing_;
  LeaseId lease_ = 0;
  uint64_t progress_ = 0;  // That was last written.
  std::optional<Time> since_;
  std::string stored_;
  Time written_{0};
};

}  // namespace leasehold::control
