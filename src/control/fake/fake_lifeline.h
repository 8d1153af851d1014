// A lifeline for simulations.
#pragma once

#include "control/membership/lifeline.h"

namespace leasehold::control {

class FakeLifeline final : public Lifeline {
 public:
  // `in_reach` says whether packets pass to the other kernel and back.
  FakeLifeline(std::function<bool()> in_reach, std::function<bool()> ended)
      : in_reach_(std::move(in_reach)), ended_(std::move(ended)) {}

  State state() override { return ended_() && in_reach_() ? State::kEnded : State::kHolds; }
  Knock knock() override {
    return [answered = in_reach_()] { return answered; };
  }

 private:
  std::function<bool()> in_reach_;
  std::function<bool()> ended_;
};

}  // namespace leasehold::control
