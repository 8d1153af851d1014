// The gaps between those of a shard's records that must stay. Evicting what lies in one would make
// a hole of its length.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace leasehold::store {

class RecordGaps {
 public:
  // Of the heap's first bytes. It ignores records that begin beyond them.
  explicit RecordGaps(uint64_t end) : end_(end) { count(0, end, 1); }

  // Either may be said of a record more than once.
  void stays(uint64_t start, uint64_t length);
  void may_go(uint64_t start);

  uint64_t longest() const { return gaps_.empty() ? 0 : gaps_.rbegin()->first; }

 private:
  using Records = absl::btree_map<uint32_t, uint32_t>;  // Starts and lengths, in units of 4 bytes.

  // Puts the gaps on either side of it in the place of the one that it lies in, or with -1 the
  // reverse.
  void split_at(Records::const_iterator record, int sign);
  void count(uint64_t from, uint64_t to, int sign);

  uint64_t end_;
  Records staying_;
  absl::btree_map<uint64_t, int64_t> gaps_;  // How many there are of each length.
};

}  // namespace leasehold::store
