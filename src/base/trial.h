#pragma once
#include <cstdlib>
#include <cstring>
#include <ctime>
// Upper case in LH_TRIAL: always on. Lower case: on in every other 20 ms.
inline bool trial_set(char c) { static const char* all = getenv("LH_TRIAL") ? getenv("LH_TRIAL") : ""; return strchr(all, c) != nullptr; }
inline bool trial(char c) {
  if (trial_set(c - 32)) return true;
  if (!trial_set(c)) return false;
  timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_nsec / 50000000 % 2 == 1;
}
