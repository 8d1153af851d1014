// A segment that release 0.1.0 wrote, with `--memory 1MiB --max-objects 1`. Never write it anew.
//
// Its node was given the objects below, and a key "removed" that was then removed, and was killed.
// That release's store then added one slot in each state that a lone node passes through too
// quickly: "staged", which is empty, "hidden", "buried" and "tombstone".
#pragma once

#include <cstdlib>
#include <string>
#include <vector>

#include "leasehold/types.h"
#include "scratch.h"

namespace leasehold::support {

struct ReleasedObject {
  std::string key;
  std::string value;
  Version version = 0;
  bool keep = false;
  uint32_t reads_left = 0;
};

// As that release lists them after a restart.
inline std::vector<ReleasedObject> released_objects() {
  return {{"counted", "counted value", 28112000319567218, false, 2},  // Of 3 reads.
          {"empty", "", 28112000319881509},
          {"kept", "kept value", 28112000319251548, true},
          {std::string(1024, 'k'), "long key", 28112000320509583},
          {"large", std::string(200'000, 'x'), 28112000320195456},
          {"plain", "plain value", 28112000319251548},  // It overwrote another value.
          {"staged", "", 1},
          {"timed", "timed value", 28112000319881509, true}};  // With a ttl of 40 years.
}

// Gives the segment's path.
inline std::string unpack_released_segment(const Scratch& scratch,
                                           const std::string& name = "segment-0.1.0") {
  const std::string command = "tar --no-same-owner -xzf '" LEASEHOLD_FIXTURES "/" + name +
                              ".tar.gz' -C " + scratch.path("");
  LH_CHECK(std::system(command.c_str()) == 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  return scratch.path("segment");
}

}  // namespace leasehold::support
