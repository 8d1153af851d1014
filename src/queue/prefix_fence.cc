#include "queue/prefix_fence.h"

#include "base/key.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostRecent = 16384;

}  // namespace

void PrefixFence::raise(std::string_view prefix, uint64_t ticks) {
  const Lock lock(mutex_);
  if (recent_.size() == kMostRecent) {
    for (const auto& [hash, height] : older_) for_all_ = std::max(for_all_, height);
    older_ = std::exchange(recent_, {});
  }
  highest_ = std::max(highest_.load(), std::max(ticks, given_) + 1);
  recent_[hash_bytes(prefix)] = highest_;
}

std::optional<uint64_t> PrefixFence::refuses(std::string_view key, uint64_t floor) {
  if (floor >= highest_) return std::nullopt;
  const Lock lock(mutex_);
  uint64_t height = for_all_;
  for (size_t size = 0; size <= key.size(); ++size) {
    const uint64_t hash = hash_bytes(key.substr(0, size));
    for (const Heights* heights : {&recent_, &older_}) {
      if (const auto known = heights->find(hash); known != heights->end())
        height = std::max(height, known->second);
    }
  }
  if (floor >= height) return std::nullopt;
  given_ = std::max(given_, height);
  return height;
}

}  // namespace leasehold::queue
