#include "weights/delta/patch.h"

#include "base/key.h"
#include "weights/delta/known_parts.h"
#include "wire/runs.h"

namespace leasehold::weights::delta {
namespace {

// What the reader has of one block.
class Block {
 public:
  Block(const Patch& patch, size_t number)
      : patch_(patch),
        number_(number),
        from_(number * kBlockBytes),
        to_(std::min(from_ + kBlockBytes, patch.size)) {}

  bool update(Codec& codec, std::unique_ptr<std::byte[]>& scratch) const {
    if (const std::vector<MutableBytes> all = tiling(patch_.slices, from_, to_); !all.empty())
      return patch_.changes.empty() ? patch_.from.empty()
                                    : change(codec, all) && is_as_published(all);
    bool is_wanted = false;
    for_each([&](uint64_t /*offset*/, Bytes /*own*/) { is_wanted = true; });
    if (!is_wanted) return true;

    // The caller could write to its own memory between the two checksums.
    if (!scratch) scratch = std::make_unique_for_overwrite<std::byte[]>(kBlockBytes);
    const MutableBytes block(scratch.get(), to_ - from_);
    for_each([&](uint64_t at, Bytes own) { std::memcpy(&block[at], own.data(), own.size()); });
    if (!patch_.from.empty() && !take_known_part(fingerprint(patch_.from, block))) return false;
    if (!change(codec, {&block, 1})) return false;
    if (!patch_.to.empty()) add_known_part(fingerprint(patch_.to, block));
    for_each(
        [&](uint64_t at, MutableBytes own) { std::memcpy(own.data(), &block[at], own.size()); });
    return true;
  }

 private:
  // Calls visit(offset in the block, the reader's bytes).
  void for_each(const auto& visit) const {
    for (const Slice& slice : patch_.slices) {
      wire::for_each_run(slice.runs, from_, to_, [&](uint64_t at, uint64_t packed, uint64_t size) {
        visit(at - from_, slice.buffer.subspan(packed, size));
      });
    }
  }

  bool change(Codec& codec, std::span<const MutableBytes> block) const {
    return std::ranges::all_of(patch_.changes, [&](std::span<const Change> blocks) {
      return number_ < blocks.size() && codec.apply(blocks[number_], block);
    });
  }

  bool is_as_published(std::span<const MutableBytes> block) const {
    uint64_t sum = 0;
    for (const Bytes part : block) sum = checksum(part, sum);
    return sum == patch_.changes.back()[number_].result;
  }

  Fingerprint fingerprint(const std::string& shard, Bytes block) const {
    std::string place = shard;
    uint64_t sum = 0;
    for_each([&](uint64_t at, Bytes own) {
      wire::Encoder{place}(from_ + at, own.size());
      sum = checksum(block.subspan(at, own.size()), sum);
    });
    return {hash_bytes(place), sum};
  }

  const Patch& patch_;
  size_t number_;
  uint64_t from_;
  uint64_t to_;
};

}  // namespace

std::vector<MutableBytes> tiling(std::span<const Slice> slices, uint64_t from, uint64_t to) {
  std::vector<std::pair<uint64_t, MutableBytes>> found;
  for (const auto& [runs, buffer] : slices) {
    const uint64_t start = runs.offset;
    const uint64_t end = start + (runs.count - 1) * runs.stride + runs.length;
    if (start >= to || end <= from) continue;
    if (end - start > buffer.size()) return {};
    const uint64_t first = std::max(start, from);
    found.emplace_back(first, buffer.subspan(first - start, std::min(end, to) - first));
  }
  std::ranges::sort(found, {}, [](const auto& each) { return each.first; });
  std::vector<MutableBytes> tiles;
  for (const auto& [start, bytes] : found) {
    if (start != from) return {};
    from += tiles.emplace_back(bytes).size();
  }
  return from == to ? tiles : std::vector<MutableBytes>();
}

bool Patch::apply(Codec& codec) const {
  std::unique_ptr<std::byte[]> scratch;
  for (size_t number = 0; number * kBlockBytes < size; ++number) {
    if (!Block(*this, number).update(codec, scratch)) return false;
  }
  return true;
}

}  // namespace leasehold::weights::delta
