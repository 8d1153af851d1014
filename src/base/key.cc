#include "base/key.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/error.h"

namespace leasehold {

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

Result<> check_key(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxKeySize) return {};
  return fail(Errc::kInvalidArgument, "a key has 1 to {} bytes, not {}", kMaxKeySize, key.size());
}

}  // namespace leasehold
