#include "wire/splice.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/fd.h"
#include "base/trial.h"
#include "base/units.h"

namespace leasehold::wire {
namespace {

constexpr int kPipeBytes = kMiB;
constexpr size_t kCopiesBytes = 256 * kKiB;

using Pages = absl::InlinedVector<iovec, 160>;

// Gives as many of the parts as it can, with those that may not be read late copied aside.
Pages lasting_pages(std::span<const iovec> parts, std::span<const bool> lasting) {
  thread_local const Mapping copies =
      map_memory(kCopiesBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  thread_local size_t used = 0;
  // The kernel may still refer to the old pages, so they are dropped, never overwritten.
  if (used > kCopiesBytes / 2 && TRIAL("reuse", 0) != 0) used = 0;
  if (used > kCopiesBytes / 2 && madvise(copies.get(), used, MADV_DONTNEED) == 0) used = 0;
  Pages pages;
  std::byte* last_copy_end = nullptr;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (lasting[i] && parts[i].iov_len >= static_cast<size_t>(TRIAL("small", 2048))) {
      pages.push_back(parts[i]);
      last_copy_end = nullptr;
      continue;
    }
    if (!copies || parts[i].iov_len > kCopiesBytes - used) break;
    std::byte* copy = copies.get() + used;
    std::memcpy(copy, parts[i].iov_base, parts[i].iov_len);
    used += parts[i].iov_len;
    if (copy != last_copy_end) pages.push_back({copy, 0});
    pages.back().iov_len += parts[i].iov_len;
    last_copy_end = copies.get() + used;
  }
  return pages;
}

// splice() has no MSG_NOSIGNAL.
ssize_t quietly_splice(const Fd& pipe, int socket, size_t size, unsigned more = 0) {
  sigset_t broken_pipe;
  sigset_t before;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  const ssize_t sent = splice(pipe.get(), nullptr, socket, nullptr, size, SPLICE_F_NONBLOCK | more);
  const int cause = errno;
  const timespec at_once{};
  if (sent != static_cast<ssize_t>(size)) sigtimedwait(&broken_pipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  errno = cause;
  return sent;
}

ssize_t through_kept_pipe(int socket, std::span<iovec> pages, int size) {
  thread_local Fd from;
  thread_local Fd to;
  thread_local int has = 0;
  if (has != size) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return -1;
    from = Fd(ends[0]);
    to = Fd(ends[1]);
    if (fcntl(to.get(), F_SETPIPE_SZ, size) < 0) return -1;
    has = size;
  }
  ssize_t total = 0;
  while (!pages.empty()) {
    const ssize_t taken = vmsplice(to.get(), pages.data(), pages.size(), SPLICE_F_NONBLOCK);
    if (taken <= 0) break;
    size_t left = taken;
    for (; !pages.empty() && left >= pages[0].iov_len; pages = pages.subspan(1))
      left -= pages[0].iov_len;
    if (left > 0)
      pages[0] = {static_cast<char*>(pages[0].iov_base) + left, pages[0].iov_len - left};
    const ssize_t sent = quietly_splice(from, socket, taken, pages.empty() ? 0 : SPLICE_F_MORE);
    total += std::max<ssize_t>(sent, 0);
    if (sent != taken) {
      LH_CELL("partial") += 1;
      has = 0;
      break;
    }
  }
  return total > 0 ? total : -1;
}

}  // namespace

// The pipe lasts for one call. Large pipes count against a small allowance for each user, and once
// that is spent, all the user's new pipes are tiny. Closing it also drops what the socket refused.
ssize_t send_by_reference(int socket, std::span<const iovec> parts, std::span<const bool> lasting) {
  Pages pages = lasting_pages(parts, lasting);
  LH_CELL("sends") += 1;
  if (TRIAL("pipe", 0) != 0 && !pages.empty())
    return through_kept_pipe(socket, {pages.data(), pages.size()},
                             static_cast<int>(TRIAL("pipe", 0) * kKiB));
  std::array<int, 2> ends{};
  errno = ENOBUFS;
  if (pages.empty() || pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return -1;
  const Fd from(ends[0]);
  const Fd to(ends[1]);
  if (fcntl(to.get(), F_SETPIPE_SZ, kPipeBytes) < 0) return -1;
  const ssize_t taken = vmsplice(to.get(), pages.data(), pages.size(), SPLICE_F_NONBLOCK);
  return taken < 0 ? -1 : quietly_splice(from, socket, taken);
}

}  // namespace leasehold::wire
