// How much time to add to every timeout, because answers have been late. Any thread may use it.
//
// Invariant: the allowance is zero while answers are prompt, so a failure in a calm cluster is
// noticed as soon as ever. One late request raises it only as if that had met the usual timeout, so
// one stall teaches little, and lasting lateness triples it with each request.
#pragma once

#include "rpc/fading.h"
#include "rpc/flow.h"

namespace leasehold::rpc {

class Lateness {
 public:
  static constexpr Duration kPrompt = 50ms;
  static constexpr Duration kLongest = 8s;

  // A write also waits for the later copies, so prompt reads do not shorten its allowance.
  Duration allowance(Effect effect, Time now) const {
    const Duration of_reads = reads_.at(now);
    return effect == Effect::kLasting ? std::max(of_reads, writes_.at(now)) : of_reads;
  }

  // How long an answer counts as having taken, if its request was given that `allowance`.
  static Duration counted(Duration wait, Duration allowance) {
    return std::min(wait, kUsualTimeout + allowance);
  }
  static Duration needed_for(Duration wait) {
    return std::clamp<Duration>(kMargin * (wait - kPrompt), 0s, kLongest);
  }
  void note_answer(Effect effect, Duration wait, Time now) {
    of(effect).shrink(kAnswersToUnlearn, 1ms);
    note_at_least(effect, wait, now);
  }
  // For a request that was given up after that long.
  void note_at_least(Effect effect, Duration wait, Time now) {
    if (wait <= kPrompt) return;
    const Duration needed = needed_for(wait);
    if (needed >= of(effect).at(now)) of(effect).set(needed, now);
  }

 private:
  static constexpr Duration kUsualTimeout = 200ms;
  static constexpr Duration kHalfLife = 32s;
  static constexpr int kMargin = 3;
  static constexpr int kAnswersToUnlearn = 8;

  Fading& of(Effect effect) { return effect == Effect::kLasting ? writes_ : reads_; }

  Fading reads_{kHalfLife};
  Fading writes_{kHalfLife};
};

}  // namespace leasehold::rpc
