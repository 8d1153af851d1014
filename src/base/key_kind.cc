#include "base/key_kind.h"

#include <algorithm>
#include <cctype>

#include "base/key.h"

namespace leasehold {

std::string_view queue_of(std::string_view key) {
  for (const size_t tags : {1, 2}) {
    const size_t tail = kItemInfix.size() + tags * kItemTagSize + kItemDigits;
    if (key.size() > tail && key.substr(key.size() - tail).starts_with(kItemInfix) &&
        std::all_of(key.end() - kItemDigits, key.end(),
                    [](unsigned char c) { return std::isxdigit(c) != 0; }))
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
