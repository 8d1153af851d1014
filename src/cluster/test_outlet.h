// For tests only: where one request's reply goes.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

struct Answer final : Outlet {
  void reply(uint32_t /*id*/, wire::Status given, Version /*version*/,
             std::string /*message*/) override {
    status = given;
  }
  bool closed() const override { return false; }

  std::optional<wire::Status> status;
};

}  // namespace leasehold::cluster
