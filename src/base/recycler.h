// An allocator for objects that are made and dropped in batches. Each thread keeps the memory of a
// batch for its next, which the C library's own cache is too small for.
#pragma once

#include <absl/base/config.h>

#include <memory>
#include <vector>

#include "base/per_thread.h"

namespace leasehold {

template <typename T>
class Recycler {
 public:
  using value_type = T;  // NOLINT(readability-identifier-naming)

  Recycler() = default;
  template <typename Other>
  explicit Recycler(const Recycler<Other>& /*other*/) {}
  bool operator==(const Recycler&) const = default;

  T* allocate(size_t count) {
    Spares* const spares = count == 1 ? per_thread<Spares>() : nullptr;
    if (spares == nullptr || spares->all.empty()) return std::allocator<T>().allocate(count);
    T* const memory = spares->all.back();
    spares->all.pop_back();
    return memory;
  }
  void deallocate(T* memory, size_t count) {
    Spares* const spares = count == 1 ? per_thread<Spares>() : nullptr;
    if (spares != nullptr && spares->all.size() != kMostSpares)
      return spares->all.push_back(memory);
    std::allocator<T>().deallocate(memory, count);
  }

 private:
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  static constexpr size_t kMostSpares = 0;  // So that it sees a use after free.
#else
  static constexpr size_t kMostSpares = 256;
#endif

  struct Spares {
    ~Spares() {
      for (T* memory : all) std::allocator<T>().deallocate(memory, 1);
    }
    std::vector<T*> all;
  };
};

}  // namespace leasehold
