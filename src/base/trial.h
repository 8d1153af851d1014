// Switches between the designs that are being compared.
#pragma once

#include <cstdlib>

namespace leasehold {

inline bool trial(int bit) {
  static const char* const text = std::getenv("LH_TRIAL");  // NOLINT(concurrency-mt-unsafe)
  static const long bits = text == nullptr ? 0 : std::strtol(text, nullptr, 0);
  return (bits & bit) != 0;
}

}  // namespace leasehold
