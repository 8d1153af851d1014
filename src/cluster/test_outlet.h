// For tests only: where one request's reply goes.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

struct Answer : Outlet {
  void reply(uint32_t /*id*/, wire::Response response) override {
    status = response.status;
    version = response.version;
  }
  bool closed() const override { return false; }

  std::optional<wire::Status> status;
  Version version = 0;
};

}  // namespace leasehold::cluster
