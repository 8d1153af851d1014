"""A wall clock of a process's own. The machine's is never touched.

As in the kernel, a sleep until an absolute CLOCK_REALTIME time ends when that clock reaches it,
also if it is stepped meanwhile (futex(2), clock_settime(2)). No other clock or sleep changes.
"""

import os
import struct
import subprocess

from tests.bugs import rig

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
static long offset(void) {
  static volatile long* at;
  if (!at) at = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("WALL_FILE"), O_RDONLY), 0);
  return *at;
}
static int real_time(clockid_t c, struct timespec* t) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  return real(c, t);
}
int clock_gettime(clockid_t c, struct timespec* t) {
  int r = real_time(c, t);
  if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) t->tv_sec += offset();
  return r;
}
int gettimeofday(struct timeval* v, void* zone) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  *v = (struct timeval){t.tv_sec, t.tv_nsec / 1000};
  return 0;
}
long syscall(long n, ...) {
  static long (*real)(long, ...);
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
  long a[6], G = 1000000000;
  va_list v;
  va_start(v, n);
  for (int i = 0; i < 6; i++) a[i] = va_arg(v, long);
  if (n != SYS_futex || !(a[1] & FUTEX_CLOCK_REALTIME) || !a[3])
    return real(n, a[0], a[1], a[2], a[3], a[4], a[5]);
  for (struct timespec t, *until = (void*)a[3];;) {
    real_time(CLOCK_REALTIME, &t);
    __int128 end = (__int128)(until->tv_sec - offset()) * G + until->tv_nsec;
    long slice = t.tv_sec * G + t.tv_nsec + G / 50, next = end < slice ? end : slice;
    t = (struct timespec){next / G, next % G};
    long r = real(n, a[0], a[1], a[2], &t, a[4], a[5]);
    if (r == 0 || errno != ETIMEDOUT) return r;
    if ((__int128)(until->tv_sec - offset()) * G + until->tv_nsec <= next) return r;
  }
}
"""


class WallClock:
    def __init__(self):
        own = rig.folder()
        command = ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{own}/wall.so"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        self._file, self._offset = os.open(f"{own}/offset", os.O_RDWR | os.O_CREAT), 0
        self.wrapper = ["env", f"LD_PRELOAD={own}/wall.so", f"WALL_FILE={own}/offset"]
        self.step(0)

    def step(self, seconds):
        self._offset += seconds
        os.pwrite(self._file, struct.pack("q", self._offset), 0)
