// Which objects make up each shard of one stream: a whole copy in some set, and a pack from each
// set after that. No I/O.
//
//   NAME/.sets/ID/STREAM.dGROUP   a pack, which has spare keys as a shard does
//   NAME/.sets/ID/history         every stream's history, if the set needs others
//   NAME/.sets/ID/STREAM.seal     a stream's history once it has a new base, or empty if it gets
//   none
//
// Invariant: the links are consecutive sets, and the last is the one whose history this is.
#pragma once

#include "weights/delta/pack.h"
#include "weights/set.h"

namespace leasehold::weights::delta {

inline constexpr uint64_t kMostDeltas = 256;

std::string pack_key(const Set& set, size_t stream, uint64_t group);
std::string history_key(const Set& set);
std::string seal_key(const Set& set, size_t stream);

struct Link {
  std::string set;      // Its id.
  Version version = 0;  // That of the last is not known yet.
  std::vector<uint8_t> pack_spares;
  uint64_t pack_bytes = 0;
  LH_FIELDS(m.set, m.version, m.pack_spares, m.pack_bytes)
};

struct Base {
  uint16_t link = 0;   // It has the whole copy.
  uint16_t since = 0;  // Packs lead from this link to the last. It is at most `link`.
  uint16_t spare = 0;
};

struct History {
  static History of_whole(const Manifest& manifest, size_t stream);
  // Empty unless it is well formed, and of that stream.
  static std::optional<History> decode(std::string_view text, const Set& set, size_t stream);
  std::string encode() const;

  size_t last() const { return links.size() - 1; }
  std::optional<size_t> link_of(Version older) const;
  std::string whole_key(uint64_t part) const;
  std::vector<std::string> packs_after(size_t link, uint64_t part) const;
  // What a reader of all of it needs, if it has nothing.
  std::vector<std::string> keys() const;

  // Whether such a reader would apply over `deltas` packs, or those have over `bytes` in all.
  bool is_longer_than(uint64_t deltas, uint64_t bytes) const;
  // The shards of which that is true, beginning with those whose base is oldest.
  std::vector<uint64_t> parts_longer_than(uint64_t deltas, uint64_t bytes) const;
  // Forgets the oldest links that only late readers need, down to those limits.
  void trim(uint64_t deltas, uint64_t bytes);

  // These three come from the set.
  std::string name;
  size_t stream = 0;
  uint64_t shard_bytes = 0;
  std::vector<Link> links;
  std::vector<Base> bases;  // For each shard.
  bool awaits_seal = false;
  LH_FIELDS(m.links, m.bases, m.awaits_seal)
};

}  // namespace leasehold::weights::delta
