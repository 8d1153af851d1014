#include "bench/roofline/ring_store.h"

#include <algorithm>
#include <cstring>

#include "base/key.h"
#include "base/units.h"
#include "bench/failure.h"

namespace leasehold::bench {

RingStore::RingStore(size_t memory, size_t objects)
    : memory_(map_memory(memory, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS)),
      slots_(objects),
      buckets_(objects / 2) {
  if (!memory_) give_up("cannot map {} bytes", memory);
  madvise(memory_.get(), memory, MADV_HUGEPAGE);
  std::memset(memory_.get(), 0, memory);
  runs_.push_back({{memory_.get(), memory}});
  for (Slot& slot : slots_) spare_.push_back(&slot);
}

MutableBytes RingStore::take_oldest(size_t most, Time now) {
  for (size_t passed = 0; passed <= runs_.size(); ++passed) {
    const Run run = runs_.front();
    runs_.pop_front();
    if (Slot* old = run.owner; old != nullptr && old->generation == run.generation) {
      if (!old->published || old->lease.held(now)) {
        runs_.push_back(run);
        continue;
      }
      leases_.expire(old->lease, now);
      ++old->generation;
      old->published = false;
      spare_.push_back(old);
    }
    if (most >= run.bytes.size()) return run.bytes;
    runs_.push_front({run.bytes.subspan(most)});
    return run.bytes.first(most);
  }
  give_up("every byte is leased, and the model cannot wait for room");
}

// An index's entry takes a line of bytes too, which is what ages it.
RingStore::Slot& RingStore::reserve(const ModelFrame& put, Time now) {
  if (spare_.empty()) give_up("the model has no slots for objects this small");
  Slot& slot = *spare_.back();
  spare_.pop_back();
  slot.put = put;
  slot.put.slot = &slot - slots_.data();
  slot.parts.clear();
  leases_.reset(slot.lease);
  for (size_t left = round_up(std::max<size_t>(put.size, 1), 64); left > 0;) {
    const MutableBytes bytes = take_oldest(left, now);
    left -= bytes.size();
    if (!slot.parts.empty() && slot.parts.back().end() == bytes.begin()) {
      slot.parts.back() = {slot.parts.back().begin(), bytes.end()};
    } else {
      slot.parts.push_back(bytes);
    }
  }
  for (size_t left = put.size; MutableBytes & part : slot.parts) {
    runs_.push_back({part, &slot, slot.generation});
    part = part.first(std::min(left, part.size()));
    left -= part.size();
  }
  return slot;
}

void RingStore::publish(Slot& slot) {
  const uint64_t hash = hash_key(slot.put.key_text());
  Bucket& bucket = bucket_of(hash);
  std::shift_right(bucket.begin(), bucket.end(), 1);
  bucket[0] = {static_cast<uint32_t>(hash), slot.put.slot};
  slot.published = true;
}

RingStore::Slot* RingStore::find(const ModelFrame& request) {
  const uint64_t hash = hash_key(request.key_text());
  for (const Entry& entry : bucket_of(hash)) {
    Slot& slot = slots_[entry.slot];
    if (entry.tag == static_cast<uint32_t>(hash) && slot.published && slot.put.key == request.key)
      return &slot;
  }
  return nullptr;
}

}  // namespace leasehold::bench
