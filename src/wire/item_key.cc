#include "wire/item_key.h"

#include <array>
#include <charconv>

#include "base/error.h"
#include "base/key_kind.h"

namespace leasehold::wire {
namespace {

constexpr size_t kItemTail = kItemTagSize + kItemDigits;

using Tag = std::array<char, kItemTagSize>;

Tag tag_number(uint32_t number, char open, char close) {
  constexpr std::string_view kDigits =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";
  Tag tag{open, 0, 0, 0, 0, close};
  for (size_t i = 1; i + 1 < kItemTagSize; ++i, number /= kDigits.size())
    tag[i] = kDigits[number % kDigits.size()];
  return tag;
}

const Tag& hash_tag_of(PartitionId partition) {
  static const auto tags = [] {
    std::array<Tag, kPartitions> found{};
    for (uint32_t number = 0, left = kPartitions; left > 0; ++number) {
      const Tag tag = tag_number(number, '{', '}');
      Tag& first = found[partition_of(hash_key({tag.data(), tag.size()}), Hashing::kByGroup)];
      if (first[0] != 0) continue;
      first = tag;
      --left;
    }
    return found;
  }();
  return tags[partition];
}
[[maybe_unused]] const Tag& kTagsFoundAtLoad = hash_tag_of(0);  // See base/forks.h.

// Where braces mean nothing, a tag is found by trial. It has none, so that the key stays where it
// is if the cluster turns groups on.
void place(std::string& key, size_t tag_at, PartitionId partition, Hashing hashing) {
  for (uint32_t number = 0;; ++number) {
    const bool by_group = hashing == Hashing::kByGroup;
    const Tag tag = by_group ? hash_tag_of(partition) : tag_number(number, '(', ')');
    std::copy(tag.begin(), tag.end(), &key[tag_at]);
    if (by_group || partition_of(hash_key(key), hashing) == partition) return;
  }
}

void append_hex(std::string& out, uint64_t value, int digits) {
  while (digits-- > 0) out += "0123456789abcdef"[value >> (4 * digits) & 15];
}

uint64_t read_hex(std::string_view digits) {
  uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value, 16);
  return value;
}

}  // namespace

Result<> check_queue_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxQueueName) {
    return fail(Errc::kInvalidArgument, "a queue's name has 1 to {} bytes, not {}", kMaxQueueName,
                name.size());
  }
  if (name.find('{') == std::string_view::npos && name.front() != '\xff' &&
      queue_prefix(name).find(kItemInfix) == name.size())
    return {};
  return fail(Errc::kInvalidArgument,
              "a queue's name cannot contain '{{' or '/~queue', or begin with byte 0xff");
}

std::string queue_prefix(std::string_view name) { return std::string(name).append(kItemInfix); }

std::optional<ItemKey> ItemKey::parse(std::string_view key) {
  const std::string_view queue = queue_of(key);
  if (queue.empty()) return std::nullopt;
  const std::string_view fields = key.substr(key.size() - kItemDigits);
  return ItemKey{.queue = queue,
                 .step = read_hex(fields.substr(0, 16)),
                 .id = read_hex(fields.substr(16, 16)),
                 .format = static_cast<uint8_t>(read_hex(fields.substr(32))),
                 .standby = key.size() != queue.size() + kItemInfix.size() + kItemTail};
}

std::string ItemKey::in(PartitionId partition, Hashing hashing) const {
  std::string key;
  key.reserve(queue.size() + kItemInfix.size() + kItemTail);
  key.append(queue).append(kItemInfix).append(kItemTagSize, ' ');
  append_hex(key, step, 16);
  append_hex(key, id, 16);
  append_hex(key, format, 2);
  place(key, key.size() - kItemTail, partition, hashing);
  return key;
}

std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing) {
  const size_t tag_at = item_key.size() - kItemTail;
  std::string key(item_key);
  key.insert(tag_at, kItemTagSize, ' ');
  place(key, tag_at, partition, hashing);
  return key;
}

std::string item_key_of(std::string_view standby_key) {
  return std::string(standby_key)
      .erase(standby_key.size() - kItemTail - kItemTagSize, kItemTagSize);
}

}  // namespace leasehold::wire
