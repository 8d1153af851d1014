// A segment on a disk is only as new as the kernel's cache. If a write-back fails and the page is
// then dropped, older bytes come back, and they pass every check. So such a segment is in doubt
// after a failure. The file reports that only once, and forgets it. So if its last process did not
// sync it, and its tables have left the cache, a failure anywhere in its file system counts too.
//
// None of this does anything to a segment in memory.
#pragma once

#include "base/fd.h"
#include "segment/layout.h"

namespace leasehold::segment {

bool is_on_a_disk(const Fd& file);

class WriteBack {
 public:
  explicit WriteBack(const Fd& file) : file_(file) {}

  // For a segment that has been used, before it is mapped. Only its header may have been read.
  void open(const Geometry& geometry);
  // The doubt lasts through restarts, until it is marked as in use.
  bool is_in_doubt() const { return mark() == Mark::kInDoubt; }
  void mark_in_use() { set_mark(Mark::kInUse); }
  // Whether a write-back has failed since the last call, which puts it in doubt.
  bool has_failed();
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

  const Fd& file_;
};

}  // namespace leasehold::segment
