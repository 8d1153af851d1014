#include "store/damage.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace leasehold::store {

// It goes round the logger, which would not outlive the call.
void exit_for_damage(std::string_view what, uint64_t number) {
  const std::string line = fmt::format(
      "MEMORY DAMAGED beyond mending: {} {}. The node exits. Start it again, and other nodes "
      "refill what it has lost; if this recurs, replace the machine\n",
      what, number);
  std::fputs(line.c_str(), stderr);
  std::_Exit(kDamageExitCode);
}

}  // namespace leasehold::store
