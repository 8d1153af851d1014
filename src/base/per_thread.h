// A thread's own object, for code that a program may call from its destructors. Those may run after
// a plain thread_local has been destroyed, as those of all static objects do.
#pragma once

namespace leasehold {

// One for each type. Null once the thread has destroyed it.
template <typename T>
T* per_thread() {
  thread_local bool destroyed = false;
  struct Holder {
    ~Holder() { destroyed = true; }
    T value;
  };
  if (destroyed) return nullptr;
  thread_local Holder holder;
  return &holder.value;
}

}  // namespace leasehold
