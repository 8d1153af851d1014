// Preloaded into a node, this shifts CLOCK_BOOTTIME, and no other clock, by the 64-bit count of
// nanoseconds in the file $BOOT_CLOCK_OFFSET, and notes after it the count that it last used.
// libfaketime can fake that clock only together with CLOCK_MONOTONIC, and moves both to the wall
// clock's epoch, so that timed waits never end.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

struct Shift {
  std::atomic<int64_t> wanted;
  std::atomic<int64_t> used;
};

Shift& map_shift() {
  const char* path = secure_getenv("BOOT_CLOCK_OFFSET");
  if (path == nullptr) std::abort();
  const int file = open(path, O_RDWR | O_CLOEXEC);
  void* mapped = mmap(nullptr, sizeof(Shift), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) std::abort();
  return *static_cast<Shift*>(mapped);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  using ClockGettime = int (*)(clockid_t, timespec*);
  static const auto real = reinterpret_cast<ClockGettime>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int status = real(clock, time);
  if (status != 0 || clock != CLOCK_BOOTTIME) return status;
  static Shift& shift = map_shift();
  const int64_t offset = shift.wanted.load();
  if (shift.used.load() != offset) shift.used.store(offset);
  const int64_t shifted = time->tv_sec * kSecond + time->tv_nsec + offset;
  *time = {.tv_sec = shifted / kSecond, .tv_nsec = shifted % kSecond};
  return 0;
}
