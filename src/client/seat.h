// Where a lane is served: at the station of the caller's own core, or by a thread that runs
// anywhere and polls. A station is the better, except for short calls in quick succession while
// cores are free: polling then saves two switches of thread for each.
#pragma once

#include "wire/stations.h"

namespace leasehold::client {

// Learns from the times of one lane's calls whether they are such a run.
class Pace {
 public:
  bool wants_polling() const { return polling_; }
  void note(Duration pause_before, Duration call);

 private:
  static constexpr int kFirstPatience = 32;

  bool polling_ = false;
  int credit_ = 0;
  int patience_ = kFirstPatience;  // The credit that it takes to try polling.
  int polled_calls_ = 0;
};

class Seat {
 public:
  Seat(std::string local_socket, wire::Role role, uint64_t ticket)
      : local_socket_(std::move(local_socket)), role_(role), ticket_(ticket) {}

  // Call before sending. True if a summons went out, which the station needs the core to answer.
  bool take(Time now);
  void leave(Time began, Time now);  // Call at the end of a call.
  bool at_station() const { return core_ != kNowhere; }

 private:
  static constexpr int kNowhere = -1;

  std::string local_socket_;
  wire::Role role_;
  uint64_t ticket_;
  int core_ = kNowhere;
  Time summoned_at_{0};
  Duration refused_for_{0};  // How long after that not to ask again.
  Time left_at_{0};
  Pace pace_;
};

}  // namespace leasehold::client
