// A trial: one thread's io_uring, with a ring of buffers for multishot receives.
#pragma once

#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/check.h"
#include "base/fd.h"
#include "base/units.h"

namespace leasehold::wire {

class Uring {
 public:
  static constexpr unsigned kEntries = 256;
  static constexpr unsigned kBuffers = 64;
  static constexpr size_t kBufferBytes = 256 * kKiB;

  Uring() {
    params_.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                    IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL;
    fd_ = Fd(static_cast<int>(syscall(SYS_io_uring_setup, kEntries, &params_)));
    LH_CHECK(fd_);
    rings_ = map(params_.cq_off.cqes + params_.cq_entries * sizeof(io_uring_cqe) + kEntries * 4 + 64,
                 fd_.get(), IORING_OFF_SQ_RING);
    sqes_ = reinterpret_cast<io_uring_sqe*>(
        map(kEntries * sizeof(io_uring_sqe), fd_.get(), IORING_OFF_SQES));
    for (unsigned i = 0; i < kEntries; ++i) word(params_.sq_off.array + 4 * i) = i;
  }

  void provide_buffers() {
    list_ = reinterpret_cast<io_uring_buf*>(map(kPageSize, -1, 0));
    buffers_ = map(kBuffers * kBufferBytes, -1, 0);
    io_uring_buf_reg list{.ring_addr = reinterpret_cast<uint64_t>(list_), .ring_entries = kBuffers};
    LH_CHECK(syscall(SYS_io_uring_register, fd_.get(), IORING_REGISTER_PBUF_RING, &list, 1) == 0);
    for (unsigned i = 0; i < kBuffers; ++i) give_back(i);
  }
  std::byte* buffer(unsigned id) const { return buffers_ + id * kBufferBytes; }
  void give_back(unsigned id) {
    io_uring_buf& entry = list_[provided_++ % kBuffers];
    entry.addr = reinterpret_cast<uint64_t>(buffer(id));
    entry.len = kBufferBytes;
    entry.bid = id;
    std::atomic_ref(list_[0].resv).store(provided_, std::memory_order_release);
  }

  io_uring_sqe& add(uint8_t opcode, int fd, uint64_t tag) {
    if (queued_ == kEntries) enter(0, 0);
    ++queued_;
    io_uring_sqe& entry = sqes_[tail_++ % kEntries] = {};
    entry.opcode = opcode;
    entry.fd = fd;
    entry.user_data = tag;
    return entry;
  }

  // With nothing to submit or wait for, it makes a system call only if the kernel has work.
  void enter(unsigned wanted, int timeout_ms) {
    if (wanted + queued_ == 0 &&
        (word(params_.sq_off.flags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) == 0)
      return;
    word(params_.sq_off.tail).store(tail_, std::memory_order_release);
    __kernel_timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1000000LL};
    io_uring_getevents_arg limit{.ts = timeout_ms > 0 ? reinterpret_cast<uint64_t>(&timeout) : 0};
    syscall(SYS_io_uring_enter, fd_.get(), std::exchange(queued_, 0), wanted,
            IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG, &limit, sizeof limit);
  }

  bool next(io_uring_cqe& done) {
    if (head_ == word(params_.cq_off.tail)) return false;
    done = reinterpret_cast<io_uring_cqe*>(rings_ + params_.cq_off.cqes)[head_++ % params_.cq_entries];
    word(params_.cq_off.head).store(head_, std::memory_order_release);
    return true;
  }

 private:
  static std::byte* map(size_t size, int fd, off_t offset) {
    void* at = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                    fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, fd, offset);
    LH_CHECK(at != MAP_FAILED);
    return static_cast<std::byte*>(at);
  }
  std::atomic<uint32_t>& word(size_t at) { return *reinterpret_cast<std::atomic<uint32_t>*>(rings_ + at); }

  io_uring_params params_{};
  Fd fd_;
  std::byte* rings_ = nullptr;
  io_uring_sqe* sqes_ = nullptr;
  io_uring_buf* list_ = nullptr;
  std::byte* buffers_ = nullptr;
  uint16_t provided_ = 0;
  unsigned queued_ = 0;
  unsigned tail_ = 0;
  unsigned head_ = 0;
};

}  // namespace leasehold::wire
