// A client's process, as its kernel knows it.
#pragma once

#include "fleet.h"
#include "wiretap.h"

namespace leasehold::sim {

class Descriptor;

struct Host {
  static constexpr int kFirstDescriptor = 1 << 24;  // Above any real one.

  Fleet& fleet;
  std::shared_ptr<Life> life;
  Wiretap& wiretap;
  size_t short_percent = 0;  // Of sends and receives, those that take only a part.
  size_t stale_percent = 0;  // Of its requests for a newer map, those that are refused.
  std::string name = "apart";
  Time clock_origin = 1h;
  std::map<int, std::shared_ptr<Descriptor>> descriptors;
  int next_descriptor = kFirstDescriptor;
};

}  // namespace leasehold::sim
