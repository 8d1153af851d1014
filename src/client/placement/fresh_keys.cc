#include "client/placement/fresh_keys.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "base/error.h"
#include "base/units.h"

namespace leasehold::client {

Result<> FreshKeys::check_prefix(std::string_view prefix, bool single) {
  const size_t longest = single ? kMaxKeySize - kNameSize - kSingleEndingSize : kLongestPrefix;
  if (prefix.size() > longest) {
    return fail(Errc::kInvalidArgument,
                "a prefix has at most {} bytes, which leaves room for a name, not {}", longest,
                prefix.size());
  }
  if (prefix.find_first_of("{}") == std::string_view::npos && !prefix.starts_with('\xff'))
    return {};
  return fail(Errc::kInvalidArgument,
              "the prefix '{}' cannot contain braces or begin with byte 0xff, since a {{tag}} in "
              "each name chooses its nodes",
              printable(prefix));
}

bool FreshKeys::has_their_form(std::string_view key) {
  if (key.size() < kNameSize + kPartitionTagSize) return false;
  if (key.ends_with("~}")) return true;
  const std::string_view end = key.substr(key.size() - kNameSize - kPartitionTagSize);
  return end.find_first_not_of(kKeyDigits) == kNameSize && end[0] >= '0' && end[0] <= '3' &&
         ((end[kNameSize] == '{' && end.back() == '}') ||
          (end[kNameSize] == '(' && end.back() == ')'));
}

void FreshKeys::make(std::string& key, std::string_view prefix, uint64_t number,
                     PartitionId partition, Hashing hashing, Birth birth) const {
  const bool single = is_single(partition);
  key.resize(prefix.size() + kNameSize + (single ? kSingleEndingSize : kPartitionTagSize));
  std::ranges::copy(prefix, key.begin());
  const std::span name(key.data() + prefix.size(), kNameSize);
  absl::uint128 left = absl::MakeUint128(high_, number);
  for (auto digit = name.rbegin(); digit != name.rend(); ++digit, left >>= 6)
    *digit = kKeyDigits[absl::Uint128Low64(left) % kKeyDigits.size()];
  if (single) return end_in_single_partition(key, partition, birth);
  tag_for_partition(key, prefix.size() + kNameSize, partition, hashing);
}

}  // namespace leasehold::client
