#pragma once
#include <cstdlib>
#define X(name, otherwise) ([] { static const long v = getenv("X_" #name) ? atol(getenv("X_" #name)) : (otherwise); return v; }())
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdio>
#include "base/clock.h"
inline void x_trace(long kind, leasehold::Time began, long bytes) {
  if (!X(TRACE, 0)) return;
  static long* const log = [] {
    char name[64];
    snprintf(name, 64, "/dev/shm/xtrace/%d", getpid());
    const int fd = open(name, O_RDWR | O_CREAT, 0600);
    (void)!ftruncate(fd, 41 << 14);
    return static_cast<long*>(mmap(nullptr, 41 << 14, 3, MAP_SHARED | MAP_POPULATE, fd, 0));
  }();
  long* at = log + 1 + 5 * (log[0]++ % 16384);
  at[0] = began.count(), at[1] = leasehold::boot_time().count(), at[2] = kind, at[3] = bytes, at[4] = sched_getcpu();
}
inline leasehold::Time x_now() { return X(TRACE, 0) ? leasehold::boot_time() : leasehold::Time(0); }
inline const volatile long* x_page() {
  static const long none[16]{};
  static const volatile long* const page = [] {
    const int fd = open("/dev/shm/xswitch", O_RDONLY);
    return fd < 0 ? none : static_cast<const long*>(mmap(nullptr, 128, 1, MAP_SHARED, fd, 0));
  }();
  return page;
}
#define XL(n, otherwise) (x_page()[n] ? x_page()[n] : (otherwise))
