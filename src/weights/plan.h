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
  std::vector<std::string> keys(const Manifest& manifest) const;  // That they were stored under.

  // For each shard, the slices that fill those ranges, or none. A shard's other runs come along
  // with no buffers, since a mirror is found by all of its runs.
  Result<std::vector<std::vector<Slice>>> slices(std::span<const MutableBytes> buffers,
                                                 size_t first) const;

 private:
  Contents contents_;
  std::vector<Range> ranges_;
  std::vector<PrefetchItem> shards_;
  std::vector<Moves::key_type> places_;
  std::vector<std::vector<size_t>> sources_;  // The range that each of a shard's runs is from.
};

}  // namespace leasehold::weights
