// The keys that lie in single partitions, and so have one copy:
//
//   PREFIX NAME BIRTH CHECK TAG    a placed value (without the spaces)
//   QUEUE /~queue/ TAG ...         anything of a queue's
//
// TAG is `{~NN~}`, with the partition's number. BIRTH has 24 bits of the cluster's id, and the
// partition's term when the key was made. CHECK is 48 bits of a hash of all the rest. A mark of
// wire/prefix_mark.h may be in such a partition too.
//
// Invariant: no key comes to have one copy by accident. One that is derived from a placed key, as
// by another prefix or a suffix, fails the check, and its tag is then an ordinary group.
#pragma once

#include <optional>

#include "base/key_kind.h"
#include "base/partition_tag.h"

namespace leasehold {

inline constexpr size_t kSingleBirthSize = 8;
inline constexpr size_t kSingleCheckSize = 8;
inline constexpr size_t kSingleEndingSize = kSingleBirthSize + kSingleCheckSize + kPartitionTagSize;

constexpr PartitionTag single_tag_of(PartitionId partition) {
  const size_t own = partition % kPartitions;
  return {'{', '~', kKeyDigits[own / 64], kKeyDigits[own % 64], '~', '}'};
}

struct Birth {
  uint64_t cluster = 0;
  uint32_t term = 0;
};

// Overwrites the key's last kSingleEndingSize characters. It must have no `{` before them.
void end_in_single_partition(std::string& key, PartitionId partition, Birth birth);

// `group` is the key's group_of().
std::optional<PartitionId> read_single_tag(std::string_view key, std::string_view group);
inline std::optional<PartitionId> single_partition_of(std::string_view key,
                                                      std::string_view group) {
  if (group.size() + 2 != kPartitionTagSize || group.front() != '~') return std::nullopt;
  return read_single_tag(key, group);
}

// Whether a key of a single partition is a placed one, and so has a BIRTH.
bool has_birth(std::string_view key);
// Whether a key of a single partition is a placed one, and may have been stored before that term.
// One that another cluster made may have been loaded at any time.
bool may_predate(std::string_view key, Birth moment);

// A mark's salt begins from this. Those of the other partitions never come near it.
inline constexpr uint32_t kSingleSalt = 0xff00'0000;
constexpr bool is_single_mark(std::string_view key) {
  return is_mark_key(key) && key.back() == '\xff';
}

}  // namespace leasehold
