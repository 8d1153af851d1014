// A setting that bench/trials.py changes during a run, through a shared file. Zero means as usual.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdint>
#include <cstdlib>
inline uint64_t trial(int number, uint64_t usual) {
  static auto* const all = static_cast<volatile uint64_t*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(getenv("TRIALS"), O_RDONLY), 0));
  const uint64_t value = all[number];
  return value != 0 ? value : usual;
}
