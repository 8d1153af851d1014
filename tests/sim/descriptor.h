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

// An eventfd.
class Bell final : public Descriptor {
 public:
  int events() const override { return rung_ ? POLLIN : 0; }
  void ring() {
    rung_ = true;
    changed();
  }
  void answer() { rung_ = false; }

 private:
  bool rung_ = false;
};

}  // namespace leasehold::sim
