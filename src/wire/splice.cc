#include "wire/splice.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/fd.h"
#include "base/units.h"

namespace leasehold::wire {
namespace {

constexpr size_t kPipeBytes = kMiB;
constexpr size_t kCopiesBytes = 256 * kKiB;

// One thread's pipe, which is empty between calls, and the pages that hold its copied parts.
class Splicer {
 public:
  Splicer() {
    std::array<int, 2> ends{-1, -1};
    if (pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return;
    from_ = Fd(ends[0]);
    to_ = Fd(ends[1]);
    usable_ = copies_ && sink_ && fcntl(to_.get(), F_SETPIPE_SZ, kPipeBytes) > 0;
  }

  bool inherited() const { return process_ != getpid(); }

  ssize_t send(int socket, std::span<const iovec> parts, std::span<const bool> lasting) {
    errno = ENOTSUP;
    if (!usable_) return -1;
    // The kernel may still refer to the old pages, so they are dropped, never overwritten.
    if (used_ > kCopiesBytes / 2) madvise(copies_.get(), std::exchange(used_, 0), MADV_DONTNEED);
    absl::InlinedVector<iovec, 160> pages;
    for (size_t i = 0; i < parts.size(); ++i) {
      if (lasting[i] && parts[i].iov_len >= kSmallestReference) {
        pages.push_back(parts[i]);
        continue;
      }
      if (parts[i].iov_len > kCopiesBytes - used_) break;
      std::byte* copy = copies_.get() + used_;
      std::memcpy(copy, parts[i].iov_base, parts[i].iov_len);
      used_ += parts[i].iov_len;
      if (pages.empty() ||
          static_cast<std::byte*>(pages.back().iov_base) + pages.back().iov_len != copy)
        pages.push_back({copy, 0});
      pages.back().iov_len += parts[i].iov_len;
    }
    const ssize_t taken =
        pages.empty() ? -1 : vmsplice(to_.get(), pages.data(), pages.size(), SPLICE_F_NONBLOCK);
    if (taken < 0) return -1;
    const ssize_t sent = quietly_splice(socket, taken);
    const int cause = errno;
    const ssize_t left = taken - std::max<ssize_t>(sent, 0);
    if (left > 0)
      usable_ = splice(from_.get(), nullptr, sink_.get(), nullptr, left, SPLICE_F_NONBLOCK) == left;
    errno = cause;
    return sent;
  }

 private:
  // splice() has no MSG_NOSIGNAL.
  ssize_t quietly_splice(int socket, size_t size) const {
    sigset_t broken_pipe;
    sigset_t before;
    sigemptyset(&broken_pipe);
    sigaddset(&broken_pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
    const ssize_t sent = splice(from_.get(), nullptr, socket, nullptr, size, SPLICE_F_NONBLOCK);
    const int cause = errno;
    const timespec at_once{};
    if (sent != static_cast<ssize_t>(size)) sigtimedwait(&broken_pipe, nullptr, &at_once);
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    errno = cause;
    return sent;
  }

  pid_t process_ = getpid();
  Fd from_;
  Fd to_;
  Fd sink_{open("/dev/null", O_WRONLY | O_CLOEXEC)};
  Mapping copies_ = map_memory(kCopiesBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  size_t used_ = 0;
  bool usable_ = false;
};

}  // namespace

ssize_t send_by_reference(int socket, std::span<const iovec> parts, std::span<const bool> lasting) {
  thread_local Splicer splicer;
  if (splicer.inherited()) splicer = Splicer();  // A forked child must not share its parent's pipe.
  return splicer.send(socket, parts, lasting);
}

}  // namespace leasehold::wire
