// Settings and traces for trials, from the environment.
#pragma once

#include <fmt/core.h>

#include <cstdlib>

#include "base/clock.h"

namespace leasehold {

inline double trial_setting(const char* name, double usual) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : usual;
}

#define LH_SETTING(name, usual) \
  ([] { static const double value = trial_setting(name, usual); return value; }())
#define LH_TRACE(...) \
  (LH_SETTING("LH_TRACE", 0) != 0 ? fmt::print(stderr, "T {:.3f} {}\n", boot_time().count() / 1e9, fmt::format(__VA_ARGS__)) : void())

}  // namespace leasehold
