// What an entry stands for. A stored entry has this as a field, whose numbers are part of the
// segment's format. A request says it by the form of its key.
#pragma once

#include <cstdint>
#include <string_view>

namespace leasehold {

enum class KeyKind : uint8_t {
  kValue,
  kItem,  // Of a queue, or its standby or receipt. See wire/item_key.h.
  kMark,  // See wire/prefix_mark.h.
  kPage,  // For these two, see key.h.
  kNote,
};

KeyKind kind_of(std::string_view key);

inline constexpr std::string_view kItemInfix = "/~queue/";
inline constexpr size_t kItemTagSize = 6;
inline constexpr size_t kItemDigits = 16 + 16 + 2;
// The name of an item's queue. It is empty for any other key.
std::string_view queue_of(std::string_view key);

inline constexpr std::string_view kMarkTag{"\xff\0leasehold-gone", 16};
// Earlier releases have left such marks in their segments. Their hash is hash_bytes().
inline constexpr std::string_view kUnkeyedMarkTag{"\xff\0leasehold-mark", 16};
inline constexpr size_t kMarkKeySize = kMarkTag.size() + 20;
// Several marks in one key. The tag is followed by the key's own hash, and then by the marks.
inline constexpr std::string_view kMarkListTag{"\xff\0leasehold-list", 16};
inline constexpr size_t kMarkListStart = kMarkListTag.size() + sizeof(uint64_t);
constexpr bool is_mark_list(std::string_view key) {
  return key.size() > kMarkListStart && key.starts_with(kMarkListTag);
}
constexpr bool is_mark_key(std::string_view key) {
  return is_mark_list(key) || (key.size() == kMarkKeySize &&
                               (key.starts_with(kMarkTag) || key.starts_with(kUnkeyedMarkTag)));
}

// See wire/marker.h. Its kind is kValue.
inline constexpr std::string_view kMarkerTag{"\xff\0leasehold-work", 16};
constexpr bool is_marker_key(std::string_view key) { return key.starts_with(kMarkerTag); }

}  // namespace leasehold
