// What a client's thread can poll.
#pragma once

#include <poll.h>

#include "strand.h"

namespace leasehold::sim {

class Descriptor {
 public:
  virtual ~Descriptor() = default;
  virtual int events() const = 0;

  std::shared_ptr<Strand> poller;

 protected:
  void changed() const {
    if (poller) poller->wake();
  }
};

// An eventfd, or a timerfd.
class Bell final : public Descriptor, public std::enable_shared_from_this<Bell> {
 public:
  int events() const override { return rung_ ? POLLIN : 0; }
  void ring() {
    rung_ = true;
    changed();
  }
  void ring_after(World& world, Duration wait) {
    world.after(wait, [weak = weak_from_this()] {
      if (const std::shared_ptr<Bell> self = weak.lock()) self->ring();
    });
  }
  void answer() { rung_ = false; }

 private:
  bool rung_ = false;
};

}  // namespace leasehold::sim
