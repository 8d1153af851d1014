// Unpredictable values from the kernel, for identities, keys and challenges.
#pragma once

#include <sodium.h>

#include "base/check.h"

namespace leasehold {

// Call it before anything else of libsodium's.
inline bool start_sodium() {
  static const bool started = sodium_init() >= 0;
  LH_CHECK(started);
  return started;
}
inline const bool kSodiumStarted = start_sodium();  // See forks.h.

template <typename T>
T random_value() {
  start_sodium();
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

}  // namespace leasehold
