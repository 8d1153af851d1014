// Invariants are checked in release builds too: a node that stops is better than one that lies.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace leasehold {

[[noreturn]] inline void invariant_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace leasehold

#define LH_CHECK(condition)           \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::leasehold::invariant_failed(#condition, __FILE__, __LINE__))
