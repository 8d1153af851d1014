// For tests only: where one request's reply goes.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

struct Answer : Outlet {
  void reply(uint32_t /*id*/, wire::Status given, Version with, std::string /*message*/) override {
    status = given;
    version = with;
  }
  bool closed() const override { return false; }

  std::optional<wire::Status> status;
  Version version = 0;
};

}  // namespace leasehold::cluster
