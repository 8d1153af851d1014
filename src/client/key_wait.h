// One call's wait for missing keys. A key may appear and go again, so the first to appear ends it.
//
// Invariant: the nodes hold at most one round of its watches that it has stopped waiting for. Until
// those have run out, its rounds are short instead.
#pragma once

#include "client/call.h"

namespace leasehold::client {

class KeyWait {
 public:
  KeyWait(Call& call, Keys keys, Time until) : call_(call), keys_(keys), until_(until) {}

  // Returns when any of those keys may have appeared, after a while, or at `until`.
  Result<> wait_for(std::span<const size_t> missing);

 private:
  Call& call_;
  Keys keys_;
  Time until_;
  Time watched_until_{0};  // By the round that was left.
};

}  // namespace leasehold::client
