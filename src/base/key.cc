#include "base/key.h"

#include <sodium.h>

#include <array>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

#include "base/error.h"
#include "base/single_keys.h"

namespace leasehold {

std::string_view group_of(std::string_view key) {
  const size_t open = key.find('{');
  if (open == std::string_view::npos || key.front() == '\xff') return {};
  const size_t close = key.find('}', open);
  return close == std::string_view::npos ? "" : key.substr(open + 1, close - open - 1);
}

uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t strong_hash(std::string_view bytes, uint64_t key) {
  const std::array<uint64_t, 2> padded{key, 0};
  uint64_t hash = 0;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&hash),
                             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                             reinterpret_cast<const unsigned char*>(padded.data()));
  return hash;
}

uint64_t hash_key(std::string_view key) {
  if (uint64_t own = 0; is_page_key(key) || is_note_key(key)) {
    std::memcpy(&own, key.data() + (is_page_key(key) ? 0 : kNoteTag.size()), sizeof own);
    return own;
  }
  if (uint64_t own = 0; is_mark_list(key)) {
    std::memcpy(&own, key.data() + kMarkListTag.size(), sizeof own);
    return own;
  }
  constexpr uint64_t kGroupBits = uint64_t{kPartitions - 1} * kPartitions;
  const uint64_t whole = hash_bytes(key);
  const std::string_view group = group_of(key);
  if (group.empty()) {
    if (is_single_mark(key)) return hash_at(kPartitions + whole % kPartitions, position_of(whole));
    return (whole & ~kGroupBits) | whole % kPartitions * kPartitions;
  }
  if (const std::optional<PartitionId> single = single_partition_of(key, group))
    return hash_at(*single, position_of(whole));
  const uint64_t hash = (whole & ~kGroupBits) | hash_bytes(group) % kPartitions * kPartitions;
  return is_single_hash(hash) ? hash ^ kSingleBits : hash;
}

Result<> check_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxKeySize) return {};
  return fail(Errc::kInvalidArgument, "a key has 1 to {} bytes, not {}", kMaxKeySize, key.size());
}

}  // namespace leasehold
