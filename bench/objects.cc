#include "bench/objects.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>

#include "base/units.h"
#include "bench/failure.h"

namespace leasehold::bench {
namespace {

constexpr uint64_t kWindowStarts = 256 * kKiB;
constexpr size_t kIdDigits = 14;
constexpr size_t kTagDigits = 16;

void append_hex(uint64_t number, size_t digits, std::string& text) {
  text.resize(text.size() + digits);
  for (char* digit = text.data() + text.size(); digits-- > 0; number >>= 4)
    *--digit = "0123456789abcdef"[number & 15];
}

double normal_quantile(double share) {
  double low = -8;
  double high = 8;
  for (int step = 0; step < 32; ++step) {
    const double middle = (low + high) / 2;
    (std::erfc(-middle / std::numbers::sqrt2) / 2 < share ? low : high) = middle;
  }
  return low;
}

// Appends the part's share of `total` quantiles.
void add_part(const std::string& part, size_t total, std::vector<uint64_t>& sizes) {
  const std::vector<std::string> words = absl::StrSplit(part, ' ', absl::SkipEmpty());
  double percent = 0;
  double sigma = 0;
  const bool uniform = words.size() == 4 && words[1] == "uniform";
  const bool lognormal = words.size() == 4 && words[1] == "lognormal" &&
                         absl::SimpleAtod(words[3], &sigma) && sigma >= 0 && sigma <= 4;
  if (!(uniform || lognormal) || !absl::SimpleAtod(absl::StripSuffix(words[0], "%"), &percent) ||
      !(percent > 0 && percent <= 100)) {
    give_up("sizes: '{}' is not 'N% uniform LOW HIGH' or 'N% lognormal MEDIAN SIGMA'",
            printable(part));
  }
  const auto first = static_cast<double>(must(parse_size(words[2])));
  const auto last = uniform ? static_cast<double>(must(parse_size(words[3]))) : 0;
  const auto count = static_cast<size_t>(std::ceil(percent / 100 * static_cast<double>(total)));
  for (size_t i = 0; i < count; ++i) {
    const double share = (static_cast<double>(i) + 0.5) / static_cast<double>(count);
    sizes.push_back(static_cast<uint64_t>(uniform
                                              ? std::lerp(first, last, share)
                                              : first * std::exp(sigma * normal_quantile(share))));
  }
}

// The inverse of mix().
uint64_t unmix(uint64_t x) {
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}

}  // namespace

Objects::Objects(uint64_t seed, std::string prefix, const std::string& sizes, uint64_t max_size,
                 uint64_t group)
    : seed_(mix(seed)), group_(group), prefix_(std::move(prefix)) {
  if (sizes.find('%') == std::string::npos) {
    sizes_.assign(kQuantiles, must(parse_size(sizes)));
  } else {
    const std::vector<std::string> parts = absl::StrSplit(sizes, '+');
    for (const std::string& part : parts) add_part(part, kQuantiles, sizes_);
    if (sizes_.size() < kQuantiles || sizes_.size() > kQuantiles + parts.size()) {
      give_up("sizes: the shares must add up to 100%");
    }
    // Rounding up left a few too many. The smallest matter least.
    std::sort(sizes_.rbegin(), sizes_.rend());
    sizes_.resize(kQuantiles);
    for (uint64_t& size : sizes_) size = std::min(size, max_size);
  }
  for (uint64_t& size : sizes_) size = std::max<uint64_t>(size, kTagSize);
  pool_.resize(divide_up(kWindowStarts + sizes_.front(), sizeof(uint64_t)));
  for (size_t i = 0; i < pool_.size(); ++i) pool_[i] = mix(seed_ + i);
}

void Objects::write_key(ObjectId id, std::string& key) const {
  key = prefix_;
  if (group_ == 1) return append_hex(id, kIdDigits, key);
  // The tag alone places a key, and machines use the same ids, so it depends on the seed too.
  key += '{';
  append_hex(draw(group_of(id), 0), kTagDigits, key);
  key += '}';
  append_hex(id % group_, divide_up(std::bit_width(group_ - 1), 4), key);
}

std::string Objects::key(ObjectId id) const {
  std::string text;
  write_key(id, text);
  return text;
}

double Objects::mean_size() const {
  return std::accumulate(sizes_.begin(), sizes_.end(), 0.0) / kQuantiles;
}

Bytes Objects::body(ObjectId id, uint64_t edition) const {
  const uint64_t start = draw(id, ~edition) % kWindowStarts;
  return std::as_bytes(std::span(pool_)).subspan(start, size(id) - kTagSize);
}

ObjectId Objects::id_of(Bytes value) const {
  uint64_t drawn = 0;
  std::memcpy(&drawn, value.data(), std::min(sizeof drawn, value.size()));
  return unmix(unmix(drawn)) ^ seed_;
}

bool Objects::matches(ObjectId id, Bytes value) const {
  if (value.size() != size(id)) return false;
  Tag found;
  std::memcpy(found.data(), value.data(), kTagSize);
  return matches_at(id, found[1], 0, value);
}

bool Objects::matches_at(ObjectId id, uint64_t edition, uint64_t offset, Bytes part) const {
  if (offset + part.size() > size(id)) return false;
  const Tag head = tag(id, edition);
  for (const Bytes expected : {Bytes(std::as_bytes(std::span(head))), body(id, edition)}) {
    const uint64_t skipped = std::min<uint64_t>(offset, expected.size());
    const size_t length = std::min(part.size(), expected.size() - skipped);
    if (length > 0 && std::memcmp(part.data(), &expected[skipped], length) != 0) return false;
    offset -= skipped;
    part = part.subspan(length);
  }
  return true;
}

}  // namespace leasehold::bench
