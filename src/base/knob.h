// Switches for trials, read from the environment.
#pragma once

#include <cstdlib>

#define LH_KNOB(name, otherwise)                              \
  ([] {                                                       \
    static const int value = [] {                             \
      const char* text = getenv(name);                        \
      return text != nullptr ? atoi(text) : (otherwise);      \
    }();                                                      \
    return value;                                             \
  }())
#define LH_FETCHES(bit) ((LH_KNOB("LH_PREFETCH", 0) & (bit)) != 0)
