#include "base/key_kind.h"

#include "base/key.h"

namespace leasehold {
namespace {

// With no early exit, the compiler checks many at once.
bool ends_in_hex_digits(std::string_view key) {
  uint8_t others = 0;
  for (const uint8_t c : std::string_view(key.end() - kItemDigits, kItemDigits)) {
    others |= static_cast<uint8_t>(static_cast<uint8_t>(c - '0') > 9 &&
                                   static_cast<uint8_t>((c | 0x20) - 'a') > 5);
  }
  return others == 0;
}

}  // namespace

std::string_view queue_of(std::string_view key) {
  for (const size_t tags : {1, 2}) {
    const size_t tail = kItemInfix.size() + tags * kItemTagSize + kItemDigits;
    if (key.size() > tail && key.substr(key.size() - tail).starts_with(kItemInfix) &&
        ends_in_hex_digits(key))
      return key.substr(0, key.size() - tail);
  }
  return {};
}

KeyKind kind_of(std::string_view key) {
  if (is_page_key(key)) return KeyKind::kPage;
  if (is_note_key(key)) return KeyKind::kNote;
  if (is_mark_key(key)) return KeyKind::kMark;
  return queue_of(key).empty() ? KeyKind::kValue : KeyKind::kItem;
}

}  // namespace leasehold
