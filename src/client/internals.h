// What lies behind the public classes, for the layers that are built on the client.
#pragma once

#include "client/process.h"
#include "client/reads/holding.h"

namespace leasehold::client {

struct Internals {
  static const std::shared_ptr<Core>& core(const Client& client) { return client.cores_->core(); }
  static void attend_job(const Client& client) { client.cores_->attend_job(); }
  static Lease lease(std::shared_ptr<Holding> holding) { return Lease(std::move(holding)); }
  static std::shared_ptr<const ViewState>& state(View& view) { return view.state_; }
  static Holding& holding(const Lease& lease) { return *lease.holding_; }
};

}  // namespace leasehold::client
