#include "weights/delta/pack.h"

namespace leasehold::weights::delta {
namespace {

// Reads the parts end to end.
class Source {
 public:
  explicit Source(std::span<const Bytes> parts) : parts_(parts) {}

  void copy_to(MutableBytes to) {
    while (!to.empty()) {
      const Bytes some = take_up_to(to.size());
      std::memcpy(to.data(), some.data(), some.size());
      to = to.subspan(some.size());
    }
  }

  // They stay until the next call.
  Bytes take(size_t size) {
    const Bytes first = take_up_to(size);
    if (first.size() == size) return first;
    joined_.resize(size);
    std::memcpy(joined_.data(), first.data(), first.size());
    copy_to(MutableBytes(joined_).subspan(first.size()));
    return joined_;
  }

 private:
  Bytes take_up_to(size_t most) {
    for (; rest_.empty(); parts_ = parts_.subspan(1)) rest_ = parts_.front();
    const Bytes some = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(some.size());
    return some;
  }

  std::span<const Bytes> parts_;
  Bytes rest_;
  std::vector<std::byte> joined_;
};

// Gives none if they would be over half of the shard.
std::vector<Change> update_shard(Codec& codec, MutableBytes shard, Source& source) {
  const auto block = [&](size_t i) {
    return shard.subspan(i * kBlockBytes, std::min(kBlockBytes, shard.size() - i * kBlockBytes));
  };
  std::vector<std::optional<Change>> found(divide_up(shard.size(), kBlockBytes));
  uint64_t size = 0;
  for (size_t i = 0; i < found.size(); ++i) {
    found[i] = codec.update(block(i).data(), source.take(block(i).size()));
    size += found[i] ? found[i]->size() : block(i).size();
  }
  std::vector<Change> changes;
  for (size_t i = 0; i < found.size() && 2 * size <= shard.size(); ++i)
    changes.push_back(found[i] ? *std::move(found[i]) : Change::replacing_with(block(i)));
  return changes;
}

}  // namespace

Pack Pack::of_update(Codec& codec, MutableBytes group, uint64_t old_size,
                     std::span<const Bytes> parts, uint64_t shard_bytes) {
  Pack pack;
  Source source(parts);
  for (uint64_t at = 0; at < group.size(); at += shard_bytes) {
    const MutableBytes shard = group.subspan(at, std::min(shard_bytes, group.size() - at));
    std::vector<Change>& changes = pack.shards.emplace_back();
    if (at + shard.size() == std::min(at + shard_bytes, old_size)) {
      changes = update_shard(codec, shard, source);
    } else {
      source.copy_to(shard);
    }
    if (changes.empty()) pack.whole |= uint64_t{1} << (at / shard_bytes);
  }
  return pack;
}

}  // namespace leasehold::weights::delta
