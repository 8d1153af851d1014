#pragma once
#include <cstdlib>
inline long trial_(const char* name, long usual) {
  const char* v = getenv(name);
  return v ? atol(v) : usual;
}
#define TRIAL(name, usual)                           \
  ([] {                                              \
    static const long v = trial_("LH_" name, usual); \
    return v;                                        \
  }())
