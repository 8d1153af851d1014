// A mutex that clang's thread-safety analysis can follow. It spins briefly before it sleeps.
#pragma once

#include <absl/base/thread_annotations.h>
#include <pthread.h>

namespace leasehold {

// One step of a busy wait. It leaves the core to its other hardware thread meanwhile.
inline void relax() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

class ABSL_LOCKABLE Mutex {
 public:
  Mutex() = default;
  Mutex(const Mutex&) = delete;
  Mutex& operator=(const Mutex&) = delete;
  ~Mutex() { pthread_mutex_destroy(&mutex_); }

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    for (int spins = 0; spins < kSpins; ++spins) {
      if (!seems_held() && try_lock()) return;
      relax();
    }
    pthread_mutex_lock(&mutex_);
  }
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) {
    return pthread_mutex_trylock(&mutex_) == 0;
  }
  void unlock() ABSL_UNLOCK_FUNCTION() { pthread_mutex_unlock(&mutex_); }
  bool seems_held() const { return __atomic_load_n(&mutex_.__data.__lock, __ATOMIC_ACQUIRE) != 0; }

 private:
  // About 50 microseconds, which is what sleeping and being woken costs.
  static constexpr int kSpins = 2000;

  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
};

class ABSL_SCOPED_LOCKABLE Lock {
 public:
  explicit Lock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex_.lock(); }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace leasehold
