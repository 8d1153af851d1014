// Switches and counters for comparing designs within one run. They live in the file that LH_TRIALS
// names, so that another program can change them while every process goes on.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace leasehold {

inline std::atomic<int64_t>& trial_cell(std::string_view name) {
  constexpr size_t kCells = 1021;
  static auto* const table = [] {
    const char* path = getenv("LH_TRIALS");  // NOLINT(concurrency-mt-unsafe)
    const int file = path != nullptr ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void* cells = mmap(nullptr, kCells * 128, PROT_READ | PROT_WRITE,
                       file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file, 0);
    if (file >= 0) close(file);
    return static_cast<std::atomic<int64_t>*>(cells);
  }();
  uint32_t hash = 0;
  for (const char each : name) hash = hash * 31 + each;
  return table[hash % kCells * 16];
}

}  // namespace leasehold

#define LH_CELL(name)                                         \
  ([]() -> std::atomic<int64_t>& {                            \
    static std::atomic<int64_t>& cell = leasehold::trial_cell(name); \
    return cell;                                              \
  }())
#define TRIAL(name, usual) (LH_CELL(name) != 0 ? LH_CELL(name) - 1 : int64_t{usual})
