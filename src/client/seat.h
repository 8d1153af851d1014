// Where a lane is served: at the station of the caller's own core, or by the thread that it began
// on.
#pragma once

#include "wire/stations.h"

namespace leasehold::client {

class Seat {
 public:
  Seat(std::string local_socket, wire::Role role, uint64_t ticket)
      : local_socket_(std::move(local_socket)), role_(role), ticket_(ticket) {}

  // True if a summons went out.
  bool take(Time now, bool wants_station);
  bool at_station() const { return core_ != kNowhere; }
  // Whether a summons has just found no station, as on a node that is on another host.
  bool refused(Time now) const { return std::chrono::abs(now - summoned_at_) < refused_for_; }

 private:
  static constexpr int kNowhere = -1;

  std::string local_socket_;
  wire::Role role_;
  uint64_t ticket_;
  int core_ = kNowhere;
  Time summoned_at_{0};
  Duration refused_for_{0};  // How long after that not to ask again.
};

}  // namespace leasehold::client
