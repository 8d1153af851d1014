#include "control/etcd/compression.h"

#include <zstd.h>

#include "base/check.h"
#include "base/units.h"
#include "wire/codec.h"

namespace leasehold::control {
namespace {

constexpr uint64_t kLargestEntry = 64 * kMiB;

}  // namespace

std::string compress_entry(std::string_view entry) {
  std::string stored(ZSTD_compressBound(entry.size()), '\0');
  const size_t size = ZSTD_compress(stored.data(), stored.size(), entry.data(), entry.size(), 1);
  LH_CHECK(ZSTD_isError(size) == 0);
  stored.resize(size);
  return stored;
}

std::string expand_entry(std::string_view stored) {
  if (!stored.starts_with(wire::encode(uint32_t{ZSTD_MAGICNUMBER}))) return std::string(stored);
  const uint64_t size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (size > kLargestEntry) return {};
  std::string entry(size, '\0');
  if (ZSTD_decompress(entry.data(), size, stored.data(), stored.size()) != size) return {};
  return entry;
}

}  // namespace leasehold::control
