// An object's key, size and bytes follow from the seed and its id, so any process can check a read
// with no record of the put and no checksum. The bytes are a tag that no other object has, then a
// window into a random pool that is small enough to stay in the CPU's cache.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::bench {

using ObjectId = uint64_t;

// The SplitMix64 finaliser: a cheap bijection whose output looks random.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Maps random bits to [0, 1).
constexpr double fraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

class Objects {
 public:
  using Tag = std::array<uint64_t, 2>;
  static constexpr size_t kTagSize = sizeof(Tag);

  // `sizes` is one size, or parts such as "30% uniform 16B 512B + 70% lognormal 12KiB 1".
  // The `group` ids from each multiple of it are one group, whose keys share a {tag}.
  Objects(uint64_t seed, std::string prefix, const std::string& sizes, uint64_t max_size,
          uint64_t group = 1);

  // Random bits that depend only on the seed, the object and what they are for.
  uint64_t draw(ObjectId id, uint64_t purpose) const { return mix(mix(id ^ seed_) + purpose); }

  // The first id of the object's group, and of the first group that begins at `id` or later.
  ObjectId group_of(ObjectId id) const { return id - id % group_; }
  ObjectId group_from(ObjectId id) const { return group_of(id + group_ - 1); }

  void write_key(ObjectId id, std::string& key) const;
  std::string key(ObjectId id) const;
  uint64_t size(ObjectId id) const { return sizes_[draw(id, 0) % kQuantiles]; }
  double mean_size() const;

  // A value is its tag followed by its body. `edition` tells overwrites of one key apart.
  Tag tag(ObjectId id, uint64_t edition) const { return {draw(id, 0), edition}; }
  Bytes body(ObjectId id, uint64_t edition) const;

  // The object whose tag `value` begins with. Any other value gives one that it does not match.
  ObjectId id_of(Bytes value) const;
  // Whether `value` is the whole of some edition of the object.
  bool matches(ObjectId id, Bytes value) const;
  // Whether `part` is what the edition holds at `offset`.
  bool matches_at(ObjectId id, uint64_t edition, uint64_t offset, Bytes part) const;

 private:
  static constexpr size_t kQuantiles = 16384;

  uint64_t seed_;
  uint64_t group_;
  std::string prefix_;
  std::vector<uint64_t> sizes_;  // Evenly spaced quantiles, so the mean is the same on every run.
  std::vector<uint64_t> pool_;
};

}  // namespace leasehold::bench
