// Unpredictable values from the kernel, for identities, keys and challenges.
#pragma once

#include <sodium.h>

namespace leasehold {

template <typename T>
T random_value() {
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

}  // namespace leasehold
