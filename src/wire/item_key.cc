#include "wire/item_key.h"

#include <array>
#include <charconv>

#include "base/error.h"

namespace leasehold::wire {
namespace {

constexpr std::string_view kInfix = "/~queue/";
constexpr size_t kTagSize = 6;
constexpr size_t kFieldsSize = 16 + 16 + 2;
constexpr size_t kItemTail = kTagSize + kFieldsSize;

using Tag = std::array<char, kTagSize>;

Tag tag_number(uint32_t number, char open, char close) {
  constexpr std::string_view kDigits =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";
  Tag tag{open, 0, 0, 0, 0, close};
  for (size_t i = 1; i + 1 < kTagSize; ++i, number /= kDigits.size())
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

template <typename T>
bool read_hex(std::string_view digits, T& value) {
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, 16);
  return error == std::errc() && end == digits.end();
}

}  // namespace

Result<> check_queue_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxQueueName) {
    return fail(Errc::kInvalidArgument, "a queue's name has 1 to {} bytes, not {}", kMaxQueueName,
                name.size());
  }
  if (name.find('{') == std::string_view::npos && name.front() != '\xff' &&
      queue_prefix(name).find(kInfix) == name.size())
    return {};
  return fail(Errc::kInvalidArgument,
              "a queue's name cannot contain '{{' or '/~queue', or begin with byte 0xff");
}

std::string queue_prefix(std::string_view name) { return std::string(name).append(kInfix); }

std::optional<ItemKey> ItemKey::parse(std::string_view key) {
  for (const size_t tail : {kItemTail, kTagSize + kItemTail}) {
    if (key.size() <= kInfix.size() + tail) break;
    const size_t name_size = key.size() - kInfix.size() - tail;
    if (key.substr(name_size, kInfix.size()) != kInfix) continue;
    ItemKey parsed{.queue = key.substr(0, name_size), .standby = tail != kItemTail};
    const std::string_view fields = key.substr(key.size() - kFieldsSize);
    if (read_hex(fields.substr(0, 16), parsed.step) && read_hex(fields.substr(16, 16), parsed.id) &&
        read_hex(fields.substr(32), parsed.format))
      return parsed;
  }
  return std::nullopt;
}

std::string ItemKey::in(PartitionId partition, Hashing hashing) const {
  std::string key;
  key.reserve(queue.size() + kInfix.size() + kItemTail);
  key.append(queue).append(kInfix).append(kTagSize, ' ');
  append_hex(key, step, 16);
  append_hex(key, id, 16);
  append_hex(key, format, 2);
  place(key, key.size() - kItemTail, partition, hashing);
  return key;
}

std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing) {
  const size_t tag_at = item_key.size() - kItemTail;
  std::string key(item_key);
  key.insert(tag_at, kTagSize, ' ');
  place(key, tag_at, partition, hashing);
  return key;
}

std::string item_key_of(std::string_view standby_key) {
  return std::string(standby_key).erase(standby_key.size() - kItemTail - kTagSize, kTagSize);
}

}  // namespace leasehold::wire
