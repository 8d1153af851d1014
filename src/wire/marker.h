// A marker is an empty, kept key that says that a prefix may hold only a part of what it should. A
// removal or a load stores one before it changes the prefix, and removes it when it has finished.
// So it is copied, repaired and recovered like the keys that it speaks for.
//
// Its key is kMarkerTag, the prefix, and then the other fields. It lies in no job and no group.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key_kind.h"

namespace leasehold::wire {

struct Marker {
  enum class Kind : uint8_t {
    kLoad,
    kRemoval,
    kWhole,  // Its prefix has been loaded or removed whole, inside the unfinished removal `work`.
  };

  static Marker of(Kind kind, std::string_view prefix, uint64_t work);
  static std::optional<Marker> in(std::string_view key);
  std::string key(uint32_t salt = 0) const;  // The salt only chooses the partition.

  // Whether that prefix is its own, or else longer for the first, and shorter for the second.
  bool covers(std::string_view prefix) const;
  bool is_within(std::string_view prefix) const;
  bool may_overlap(std::string_view prefix) const;
  bool tears(std::string_view saved) const;  // Whether a save of that would be of a fragment.
  bool excuses(const Marker& removal, std::string_view prefix) const;

  std::string_view start;  // The prefix, or as much of it as a key has room for.
  uint32_t size = 0;       // These two are of all of it.
  uint64_t hash = 0;
  uint64_t work = 0;  // The id of its lock.
  Kind kind{};
};

// The markers among those keys, which they point into.
std::vector<Marker> markers_in(std::span<const std::string> keys);
// Those that keep the prefix from being saved.
std::vector<Marker> unfinished_work(std::span<const Marker> markers, std::string_view prefix);
// The prefix that a marker speaks for, as far as its key has it. Any other key stands for itself.
std::string_view subject_of(std::string_view key);

}  // namespace leasehold::wire
