// How long a node may be silent before a second one is tried as well. Any thread may use it.
//
// Invariant: under steady conditions, at most about one round in 60 has a second try, however busy
// the cluster is. The time grows by a quarter with each round that has one, and shrinks by a 256th
// with each that has none. That alone learns too slowly for a client that makes few rounds, so the
// time is also at least four usual rounds.
#pragma once

#include "rpc/lateness.h"

namespace leasehold::client {

class Hedging {
 public:
  static constexpr Duration kLeast = 10ms;
  static constexpr Duration kLongest = rpc::Lateness::kLongest;

  Duration after(Time now) const {
    return std::clamp(std::max(raised_.at(now), kMargin * usual_.at(now)), kLeast, kLongest);
  }

  void note_prompt_round() { raised_.shrink(256, kLeast); }
  // For a whole round, to which after() gave `used`. One long round counts only as somewhat late.
  void note_wait(Duration used, Duration wait, Time now) {
    const Duration usual = usual_.at(now);
    const Duration step = std::min(wait, 2 * used) - usual;
    usual_.set(usual + step / (step > 0s ? kRise : kFall), now);
  }
  // Rounds that meet one fault together have used the same time, and so count once.
  void note_second_try(Duration used, Time now) {
    raised_.set(std::clamp(used + used / 4, raised_.at(now), kLongest), now);
  }

 private:
  static constexpr Duration kHalfLife = 8s;
  static constexpr int kMargin = 4;
  static constexpr int kRise = 4;
  static constexpr int kFall = 16;

  rpc::Fading raised_{kHalfLife};
  rpc::Fading usual_{kHalfLife, 15ms};  // A new client cannot tell silence from a busy cluster.
};

}  // namespace leasehold::client
