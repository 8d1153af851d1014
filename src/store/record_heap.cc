#include "store/record_heap.h"

#include <algorithm>

namespace leasehold::store {
namespace {

constexpr uint64_t kHeapStep = 16 * kKiB;

}  // namespace

RecordHeap::RecordHeap(segment::Memory& memory, uint32_t shard, uint64_t reserve)
    : memory_(memory),
      stored_used_(memory.at<NodeState>(segment::kStateOffset)->shards[shard].heap_used),
      offset_(memory.geometry().heap_offset(shard)),
      reserve_start_((memory.geometry().heap_bytes - reserve) / 4 * 4) {}

std::optional<uint64_t> RecordHeap::allocate(uint64_t size, bool may_use_reserve) {
  if (size / 4 < kCachedSizes && !cached_records_[size / 4].empty()) {
    const uint64_t record = cached_records_[size / 4].back();
    cached_records_[size / 4].pop_back();
    cached_bytes_ -= size;
    taken_ += size;
    return record * 4;
  }
  // The heap never shrinks, so it must not grow for the sake of sizes that are no longer used.
  if (space_->largest().length < size) uncache_records(taken_ / 4);
  std::optional<uint64_t> record = take(*space_, size, reserve_start_);
  while (!record && uncache_records(0)) record = take(*space_, size, reserve_start_);
  if (!record && may_use_reserve) record = take(*reserve_, size, memory_.geometry().heap_bytes);
  return record;
}

// It grows the heap only if the record would then lie below `end`.
std::optional<uint64_t> RecordHeap::take(FreeSpace& space, uint64_t size, uint64_t end) {
  std::optional<Extent> hole;
  while (!(hole = space.best_fit(size))) {
    const uint64_t used = used_;
    const Extent more{used,
                      std::min(round_up(size, kHeapStep), memory_.geometry().heap_bytes - used)};
    if (used + size > end || !memory_.reserve(offset_ + used, more.length)) return std::nullopt;
    stored_used_ = used_ += more.length;
    add_hole(more);
  }
  space.remove(*hole, {hole->offset, size});
  taken_ += size;
  return hole->offset;
}

void RecordHeap::free(Extent record) {
  taken_ -= record.length;
  const uint64_t size = record.length / 4;
  if (size < kCachedSizes && cached_records_[size].size() < kCachedRecords &&
      record.offset + record.length <= reserve_start_) {
    cached_records_[size].push_back(record.offset / 4);
    cached_bytes_ += record.length;
  } else {
    add_hole(record);
  }
}

void RecordHeap::recover(Extent record, uint64_t end_of_last) {
  add_hole({end_of_last, record.offset - end_of_last});
  taken_ += record.length;
}

void RecordHeap::add_hole(Extent hole) {
  const uint64_t end = hole.offset + hole.length;
  const uint64_t cut = std::clamp(reserve_start_, hole.offset, end);
  if (cut > hole.offset) space_->add({hole.offset, cut - hole.offset});
  if (cut < end) reserve_->add({cut, end - cut});
}

// If more than `allowed` bytes are cached, frees the size that has the most, and gives true.
bool RecordHeap::uncache_records(uint64_t allowed) {
  if (cached_bytes_ <= allowed) return false;
  const auto bytes = [&](uint64_t size) { return size * 4 * cached_records_[size].size(); };
  uint64_t fullest = 0;
  for (uint64_t size = 0; size < kCachedSizes; ++size) {
    if (bytes(size) > bytes(fullest)) fullest = size;
  }
  cached_bytes_ -= bytes(fullest);
  for (const uint64_t record : cached_records_[fullest]) space_->add({record * 4, fullest * 4});
  cached_records_[fullest].clear();
  return true;
}

}  // namespace leasehold::store
