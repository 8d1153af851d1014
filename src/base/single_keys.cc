#include "base/single_keys.h"

#include <algorithm>
#include <span>

namespace leasehold {
namespace {

static_assert(kKeyDigits.size() == 64 && kPartitions <= 64 * 64);

void write_digits(std::span<char> digits, uint64_t number) {
  for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit, number /= 64)
    *digit = kKeyDigits[number % 64];
}

constexpr auto kDigitValues = [] {
  std::array<int8_t, 256> values{};
  values.fill(-1);
  for (int8_t value = 0; const char digit : kKeyDigits)
    values[static_cast<uint8_t>(digit)] = value++;
  return values;
}();

std::optional<uint64_t> read_digits(std::string_view digits) {
  uint64_t number = 0;
  for (const char digit : digits) {
    const int8_t value = kDigitValues[static_cast<uint8_t>(digit)];
    if (value < 0) return std::nullopt;
    number = number * 64 + value;
  }
  return number;
}

constexpr uint64_t kBirthField = 1 << 24;

uint64_t number_of(Birth birth) { return birth.cluster % kBirthField * kBirthField + birth.term; }

size_t check_at(std::string_view key) { return key.size() - kSingleCheckSize - kPartitionTagSize; }

uint64_t check_for(std::string_view key, uint64_t own) {
  return hash_bytes(key.substr(0, check_at(key)), own) >> (64 - 6 * kSingleCheckSize);
}

bool passes_check(std::string_view key, uint64_t own) {
  return key.size() >= kSingleEndingSize &&
         read_digits(key.substr(check_at(key), kSingleCheckSize)) == check_for(key, own);
}

}  // namespace

void end_in_single_partition(std::string& key, PartitionId partition, Birth birth) {
  const std::span ending = std::span(key).last(kSingleEndingSize);
  write_digits(ending.first(kSingleBirthSize), number_of(birth));
  write_digits(ending.subspan(kSingleBirthSize, kSingleCheckSize),
               check_for(key, partition % kPartitions));
  std::ranges::copy(single_tag_of(partition), ending.last(kPartitionTagSize).begin());
}

std::optional<PartitionId> read_single_tag(std::string_view key, std::string_view group) {
  const std::optional<uint64_t> own = read_digits(group.substr(1, 2));
  if (!own || *own >= kPartitions || group.back() != '~') return std::nullopt;
  const std::string_view before = key.substr(0, group.data() - key.data() - 1);
  const bool ends_key = before.size() + kPartitionTagSize == key.size();
  if (ends_key ? !passes_check(key, *own) : !before.ends_with(kItemInfix)) return std::nullopt;
  return kPartitions + *own;
}

bool has_birth(std::string_view key) {
  return key.size() >= kSingleEndingSize && key.find('{') == key.size() - kPartitionTagSize &&
         !is_mark_key(key);
}

bool may_predate(std::string_view key, Birth moment) {
  if (!has_birth(key)) return false;
  const uint64_t birth =
      read_digits(key.substr(key.size() - kSingleEndingSize, kSingleBirthSize)).value_or(0);
  return birth < number_of(moment) || birth >= number_of({moment.cluster, kBirthField});
}

}  // namespace leasehold
