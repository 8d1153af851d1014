// Says which values the head had, among the keys at a range of positions. Any other that is older
// than the page is gone, or was never acknowledged.
//
// A page is the tombstone of a key that spells it out, and that is longer than any client's. So it
// is recovered, restored and swept like any other. It lies at the last position of its range.
//
// Keys can be made to share a position. One with more values than a page holds is covered by
// slices. Each is for a range of id_of(), whose ends it has in place of its last two values.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "wire/partition_map.h"

#ifndef LEASEHOLD_PAGE_VALUES  // Only the simulator sets it.
#define LEASEHOLD_PAGE_VALUES 64
#endif

namespace leasehold::replication {

struct CheckpointPage {
  static constexpr size_t kCapacity = LEASEHOLD_PAGE_VALUES;
  static constexpr size_t kSliceCapacity = std::min<size_t>(kCapacity, 62);
  static constexpr uint8_t kSlice = 2;  // In `exhaustive`.

  struct Value {
    uint64_t key = 0;     // See id_of().
    Version version = 0;  // 0 for a key that the head lacks.
  };

  uint64_t hash = 0;    // Of its own key. See hash_key().
  Version version = 0;  // No value has it.
  uint32_t from = 0;
  uint16_t count = 0;
  uint8_t exhaustive = 0;  // If this is 0, it says nothing of the keys that it does not list.
  uint8_t keyed = 1;  // It is 0 in the pages that earlier releases have left in their segments.
  std::array<Value, 64> values{};

  static std::optional<CheckpointPage> in(std::string_view key) {
    if (!is_page_key(key)) return std::nullopt;
    CheckpointPage page;
    return wire::decode(key, page) && page.count <= kCapacity ? std::optional(page) : std::nullopt;
  }
  // The keys of a page agree in many bits of their own hashes, and so need another.
  uint64_t id_of(std::string_view key) const {
    return keyed != 0 ? strong_hash(key, version) : hash_bytes(key, 1);
  }

  uint64_t to() const { return uint64_t{position_of(hash)} + 1; }

  void make_slice(uint64_t first_id, uint64_t last_id) {
    exhaustive = kSlice;
    values[62].key = first_id;
    values[63].key = last_id;
  }
  // Where the next slice of its position begins, or 0 if it leaves nothing of its range out.
  uint64_t next_id() const { return exhaustive == kSlice ? values[63].key + 1 : 0; }
  // For a key in its range: whether it would list a value.
  bool speaks_of(std::string_view key) const {
    if (exhaustive != kSlice) return exhaustive != 0;
    const uint64_t id = id_of(key);
    return values[62].key <= id && id <= values[63].key;
  }

  std::optional<Version> version_of(std::string_view key) const {
    const std::span listed(values.data(), count);
    const auto found = std::ranges::find(listed, id_of(key), &Value::key);
    return found != listed.end() ? std::optional(found->version) : std::nullopt;
  }

  // For a value in its range: the version of a remove that stands for it, or 0 if it may be served.
  //
  // A put that is newer than the head's value was never acknowledged. But it has cost its copy that
  // value, and so it stays, unless it was `if_absent` and found none.
  Version remove_for(std::string_view key, Version value, bool was_if_absent) const {
    const std::optional<Version> listed = version_of(key);
    if (!listed) return speaks_of(key) && value <= version ? version : 0;
    if (value < *listed) return *listed - 1;
    const bool of_earlier_term = value >> kTermShift < version >> kTermShift;
    return was_if_absent && value > *listed && of_earlier_term ? value : 0;
  }
};
static_assert(sizeof(CheckpointPage) == kPageKeySize);

}  // namespace leasehold::replication
