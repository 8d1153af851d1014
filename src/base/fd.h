// Owners of a file descriptor and of a memory mapping.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <memory>
#include <utility>

namespace leasehold {

// 16 or 64 KiB on some ARM and POWER kernels. No stored format depends on it.
inline const size_t kPageSize = getpagesize();

class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

struct Unmap {
  size_t size = 0;
  void operator()(std::byte* base) const { munmap(base, size); }
};
using Mapping = std::unique_ptr<std::byte, Unmap>;

// Null on failure, with errno set.
inline Mapping map_memory(size_t size, int protection, int flags, int fd = -1) {
  void* base = mmap(nullptr, size, protection, flags, fd, 0);
  return {base == MAP_FAILED ? nullptr : static_cast<std::byte*>(base), Unmap{size}};
}

}  // namespace leasehold
