// Looks ahead of the lock. These race with its holder, so what they read may be nonsense. They read
// only memory that is always there, and their results are only prefetched.
#include <absl/base/dynamic_annotations.h>

#include "store/shard.h"

namespace leasehold::store {

void Shard::prefetch_around(uint32_t id) const {
  const Object object = table_.at(id);
  const Slot& slot = object.slot();
  prefetch_to_read(object.record(racy(slot.record)), kCacheLine + 1);
  places_.prefetch_link(racy(slot.links.previous));
  places_.prefetch_link(racy(slot.links.next));
}

uint64_t Shard::guess_hash(uint32_t id) const {
  const Object object = table_.at(id);
  ABSL_ANNOTATE_IGNORE_READS_BEGIN();
  const uint32_t record = racy(object.slot().record);
  const size_t size = object.slot().key_size;
  const bool there = uint64_t{record} * 4 + size <= table_.heap_used();
  const uint64_t hash = there ? hash_key(as_text({object.record(record), size})) : 0;
  ABSL_ANNOTATE_IGNORE_READS_END();
  return hash;
}

bool Shard::guess_has_terms(uint32_t id) const {
  ABSL_ANNOTATE_IGNORE_READS_BEGIN();
  const bool has_terms = table_.at(id).has(kHasTerms);
  ABSL_ANNOTATE_IGNORE_READS_END();
  return has_terms;
}

void Shard::prefetch_to_free(uint32_t id) const { prefetch_around(id); }

void Shard::prefetch_for_put() const {
  table_.prefetch_next();
  log_.prefetch_next();
  places_.prefetch_back(queue_for(0));
}

}  // namespace leasehold::store
