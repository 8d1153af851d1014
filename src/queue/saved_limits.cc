#include "queue/saved_limits.h"

#include "wire/messages.h"

namespace leasehold::queue {
namespace {

struct SavedLimit {
  uint64_t name = 0;  // Its hash.
  uint64_t limit = 0;
  LH_FIELDS(m.name, m.limit)
};

}  // namespace

SavedLimits::SavedLimits(segment::Memory& memory)
    : memo_(memory, segment::Memo::Topic::kQueueLimits) {
  std::vector<SavedLimit> saved;
  if (!wire::decode(memo_.text(), saved)) return;
  for (const auto& [name, limit] : saved) found_[name] = limit;
}

uint64_t SavedLimits::of(std::string_view queue) const {
  const auto found = found_.find(hash_bytes(queue));
  return found == found_.end() ? 0 : found->second;
}

void SavedLimits::replace(std::span<const std::pair<std::string_view, uint64_t>> limits) {
  std::vector<SavedLimit> saved;
  for (const auto& [name, limit] : limits) saved.push_back({hash_bytes(name), limit});
  memo_.replace(wire::encode(saved));
}

}  // namespace leasehold::queue
