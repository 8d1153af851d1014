// A segment on a disk is only as new as the kernel's cache. If a write-back fails and the page is
// then dropped, older bytes come back, and they pass every check. So such a segment is in doubt
// after a failure. The file reports that only once, and forgets it. So if its last process did not
// sync it, and its tables have left the cache, it is trusted only if it has a Witness to check it
// by, and its whole file system reports no failure.
//
// None of this does anything to a segment in memory.
#pragma once

#include <thread>

#include "base/fd.h"
#include "segment/layout.h"

namespace leasehold::segment {

bool is_on_a_disk(const Fd& file);

class WriteBack {
 public:
  explicit WriteBack(const Fd& file) : file_(file) {}

  // For a segment that has been used, before it is mapped. Only its header may have been read.
  void open(const Geometry& geometry, bool has_witness);
  // Looks for failures on a thread of its own, until close(). To ask may take as long as a write.
  void watch();
  // The doubt lasts through restarts, until it is marked as in use.
  bool is_in_doubt() const { return mark() == Mark::kInDoubt; }
  void mark_in_use() { set_mark(Mark::kInUse); }
  // Whether a write-back has failed while it was watched, which puts it in doubt.
  bool has_failed() const { return has_failed_; }
  void close();

 private:
  enum class Mark : uint32_t {
    kOfAnEarlierRelease = 0,  // It says nothing of how that one ended, so only an error counts.
    kInUse = 0x3cc35aa5,
    kSynced = 0x5a5ac3c3,
    kInDoubt = 0xa5a53c3c
  };

  Mark mark() const;
  void set_mark(Mark mark);
  bool reports_failure() const;
  bool sync_header() const;

  const Fd& file_;
  std::atomic<bool> has_failed_ = false;
  std::jthread watcher_;
};

}  // namespace leasehold::segment
