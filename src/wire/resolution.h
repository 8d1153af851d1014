// A name that is being resolved. That may take a minute and cannot be interrupted, so a thread of
// its own does it, and ends by itself if nobody waits any longer.
#pragma once

#include "wire/socket.h"

namespace leasehold::wire {

class Resolution {
 public:
  static Result<Resolution> begin(std::string address);

  int fd() const;                           // It becomes readable at the end.
  const Result<Connector>* result() const;  // Null until then.

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace leasehold::wire
