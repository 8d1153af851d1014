// Says that a partition's values from before a term, under some prefix, are all gone: each was
// removed, or no copy in that term's chain had it. A holder outside the chain may still have one.
//
// A mark is the tombstone of a key that spells it out. So it is written with an ordinary remove,
// and is copied, recovered and swept like any other. See replication/range_tombstones.h.
#pragma once

#include <map>
#include <set>

#include "base/key_kind.h"
#include "base/single_keys.h"
#include "wire/marker.h"
#include "wire/partition_map.h"

namespace leasehold::wire {

struct PrefixMark {
  static constexpr size_t kSize = 16;  // When it is encoded.

  uint64_t hash = 0;  // Of the prefix, which may be as long as a key.
  uint32_t size = 0;
  Term term = 0;
  bool keyed = true;

  static PrefixMark of(std::string_view prefix, Term term) {
    return {strong_hash(prefix, term), static_cast<uint32_t>(prefix.size()), term};
  }

  static std::optional<PrefixMark> in(std::string_view key) {
    if (!is_mark_key(key) || is_mark_list(key)) return std::nullopt;
    Decoder decoder(key.substr(kMarkTag.size()));
    PrefixMark mark{.keyed = key.starts_with(kMarkTag)};
    uint32_t salt = 0;
    decoder(mark, salt);
    return decoder.finished() ? std::optional(mark) : std::nullopt;
  }

  // Its key in each of those partitions. The salt is tried until the key's hash falls there.
  std::map<PartitionId, std::string> keys_in(std::set<PartitionId> partitions) const {
    std::map<PartitionId, std::string> keys;
    std::string key = std::string(kMarkTag) + encode(*this) + encode(uint32_t{0});
    for (uint32_t salt = 0; !partitions.empty(); ++salt) {
      const uint32_t own = is_single(*partitions.begin()) ? kSingleSalt | salt : salt;
      std::memcpy(key.data() + key.size() - sizeof own, &own, sizeof own);
      if (const PartitionId id = Key(key).partition(); partitions.erase(id) > 0) keys[id] = key;
    }
    return keys;
  }

  // What `hash` would be, were the prefix that key's.
  uint64_t hash_for(std::string_view key) const {
    const std::string_view start = key.substr(0, size);
    return keyed ? strong_hash(start, term) : hash_bytes(start);
  }
  // A marker goes with the keys that it speaks for.
  bool matches(std::string_view key) const {
    const std::string_view subject = subject_of(key);
    return subject.size() >= size && hash_for(subject) == hash && !is_mark_key(key);
  }
  // No value has this version, and those that the mark covers have lower ones.
  Version version() const { return first_version(term); }

  bool operator==(const PrefixMark&) const = default;
  LH_FIELDS(m.hash, m.size, m.term)
};

}  // namespace leasehold::wire
