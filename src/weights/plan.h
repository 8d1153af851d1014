// Which shards a reader's ranges lie in. No I/O.
#pragma once

#include "leasehold/weights.h"
#include "weights/prefetch.h"
#include "weights/set.h"

namespace leasehold::weights {

class Plan {
 public:
  static Result<Plan> make(const Set& set, Contents contents, std::vector<Range> ranges);

  const Contents& contents() const { return contents_; }
  // In the order in which they are written. The writers of a set work side by side.
  std::span<const PrefetchItem> shards() const { return shards_; }
  std::span<const Moves::key_type> places() const { return places_; }  // Their streams and parts.

  // For each shard, the slices within it that fill those ranges, or none. Its other runs come along
  // with no buffers, since a mirror is found by all of its runs.
  Result<std::vector<std::vector<Slice>>> slices(std::span<const MutableBytes> buffers,
                                                 size_t first) const;

 private:
  struct Source {
    size_t range = 0;
    uint64_t offset = 0;  // In its buffer.
  };

  Contents contents_;
  std::vector<Range> ranges_;
  std::vector<PrefetchItem> shards_;
  std::vector<Moves::key_type> places_;
  std::vector<std::vector<Source>> sources_;  // Of each of a shard's runs.
};

}  // namespace leasehold::weights
