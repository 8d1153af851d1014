// Lets a node that is about to stop leave its chains first, so that no put waits for the editor.
//
// Invariant: from before it says that it departs, the node answers nothing by itself. So one edit
// may take it out of every chain that has another copy, and it goes on with writes until it sees
// that. It has answered every count by then, since the edit would leave their readers in doubt.
//
// It departs only if its partners stay. Nodes that stop together leave their chains as they are.
#pragma once

#include "control/context.h"
#include "control/data_plane.h"

namespace leasehold::control {

class Departure {
 public:
  // `announce` is called at most once, and `done` exactly once, when the node should stop.
  Departure(Context& context, DataPlane& data, std::function<void()> announce,
            std::function<void()> done)
      : context_(context), data_(data), announce_(std::move(announce)), done_(std::move(done)) {}

  // Call every kTick, and for each new map. `can_be_heard` says whether an editor might answer.
  void advance(bool can_be_heard);
  bool is_over() const { return step_ == Step::kDone; }

 private:
  enum class Step : uint8_t { kWaiting, kAsking, kCounting, kAnnounced, kDone };

  void ask_partners(uint16_t self);
  void announce_once_counted();
  void finish();

  Context& context_;
  DataPlane& data_;
  std::function<void()> announce_;
  std::function<void()> done_;
  const Time began_ = context_.now();
  Step step_ = Step::kWaiting;
};

}  // namespace leasehold::control
