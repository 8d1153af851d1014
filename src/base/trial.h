#pragma once
#include <cstdlib>
#include <cstring>
namespace leasehold {
template <char kName>
bool trial() {
  static const bool on = getenv("TRIAL") != nullptr && strchr(getenv("TRIAL"), kName) != nullptr;
  return on;
}
}  // namespace leasehold
