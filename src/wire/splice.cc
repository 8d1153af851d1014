#include "wire/splice.h"

#include <fcntl.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/forks.h"
#include "base/per_thread.h"
#include "base/units.h"

namespace leasehold::wire {
namespace {

constexpr int kPipeBytes = kMiB;
constexpr size_t kCopiesBytes = 128 * kKiB;

// Each thread has one, which is empty and narrow between sends. Wide pipes count against a small
// allowance for each user, and once that is spent, all the user's new pipes are tiny.
class Pipe {
 public:
  ~Pipe() { close(); }

  int from() const { return ends_[0]; }
  int to() const { return ends_[1]; }

  // False if the kernel refuses.
  bool widen() {
    if (inherited()) close();
    if (to() < 0 && pipe2(ends_.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
    return fcntl(to(), F_SETPIPE_SZ, kPipeBytes) >= 0;
  }
  bool narrow() const { return fcntl(to(), F_SETPIPE_SZ, kPageSize) >= 0; }

  // A forked child only forgets its parent's pipe, since the numbers may be other files by now.
  void close() {
    for (const int end : std::exchange(ends_, {-1, -1})) {
      if (end >= 0 && !inherited()) ::close(end);
    }
    forks_ = forks_so_far();
  }

 private:
  bool inherited() const { return forks_ != forks_so_far(); }

  std::array<int, 2> ends_{-1, -1};
  uint64_t forks_ = forks_so_far();
};

// splice() has no MSG_NOSIGNAL.
ssize_t quietly_splice(int pipe, int socket, size_t size, bool more) {
  sigset_t broken_pipe;
  sigset_t before;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  const ssize_t sent =
      splice(pipe, nullptr, socket, nullptr, size, SPLICE_F_NONBLOCK | (more ? SPLICE_F_MORE : 0));
  const int cause = errno;
  const timespec at_once{};
  if (sent != static_cast<ssize_t>(size)) sigtimedwait(&broken_pipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  errno = cause;
  return sent;
}

std::span<iovec> after(std::span<iovec> pages, size_t size) {
  for (; !pages.empty() && size >= pages[0].iov_len; pages = pages.subspan(1))
    size -= pages[0].iov_len;
  if (size > 0) pages[0] = {static_cast<char*>(pages[0].iov_base) + size, pages[0].iov_len - size};
  return pages;
}

}  // namespace

// Gives as many of the parts as it can, with those that may not be read late copied aside.
Splicer::Pages Splicer::lasting_pages(std::span<const iovec> parts, std::span<const bool> lasting) {
  if (!copies_)
    copies_ = map_memory(kCopiesBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  // The kernel may still refer to the old pages, so they are dropped, never overwritten.
  if (used_ > kCopiesBytes / 2 && madvise(copies_.get(), kCopiesBytes, MADV_DONTNEED) == 0)
    used_ = 0;
  Pages pages;
  std::byte* last_copy_end = nullptr;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (lasting[i] && parts[i].iov_len >= kSmallestReference) {
      pages.push_back(parts[i]);
      last_copy_end = nullptr;
      continue;
    }
    if (!copies_ || parts[i].iov_len > kCopiesBytes - used_) break;
    std::byte* copy = copies_.get() + used_;
    std::memcpy(copy, parts[i].iov_base, parts[i].iov_len);
    used_ += parts[i].iov_len;
    if (copy != last_copy_end) pages.push_back({copy, 0});
    pages.back().iov_len += parts[i].iov_len;
    last_copy_end = copies_.get() + used_;
  }
  return pages;
}

ssize_t Splicer::send(int socket, std::span<const iovec> parts, std::span<const bool> lasting) {
  Pipe* const pipe = per_thread<Pipe>();
  Pages pages = lasting_pages(parts, lasting);
  errno = ENOBUFS;
  if (pages.empty() || pipe == nullptr || !pipe->widen()) return -1;
  ssize_t total = 0;
  bool drained = true;
  for (std::span<iovec> rest(pages); !rest.empty() && drained;) {
    const ssize_t taken = vmsplice(pipe->to(), rest.data(), rest.size(), SPLICE_F_NONBLOCK);
    if (taken <= 0) break;
    rest = after(rest, taken);
    const ssize_t sent = quietly_splice(pipe->from(), socket, taken, !rest.empty());
    total += std::max<ssize_t>(sent, 0);
    drained = sent == taken;
  }
  const int cause = errno;
  // Closing it drops what the socket refused.
  if (!drained || !pipe->narrow()) pipe->close();
  errno = cause;
  return total > 0 ? total : -1;
}

}  // namespace leasehold::wire
