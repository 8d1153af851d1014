#include "client/copy_choice.h"

namespace leasehold::client {
namespace {

constexpr Duration kRememberFor = 4s;
constexpr size_t kMostRemembered = 1 << 16;  // In each generation.

}  // namespace

void CopyChoice::age(Time now) {
  if (std::chrono::abs(now - aged_at_) < kRememberFor && newer_.size() < kMostRemembered) return;
  older_ = std::exchange(newer_, {});
  aged_at_ = now;
  has_counted_ = !older_.empty();
}

void CopyChoice::note_counted(uint64_t hash, NodeId node, Time now) {
  const Lock lock(mutex_);
  age(now);
  newer_[hash] = node;
  has_counted_.store(true, std::memory_order_relaxed);
}

std::optional<NodeId> CopyChoice::counted_at(uint64_t hash, Time now) {
  if (!has_counted_.load(std::memory_order_relaxed)) return std::nullopt;
  const Lock lock(mutex_);
  age(now);
  for (const auto* generation : {&newer_, &older_}) {
    if (const auto found = generation->find(hash); found != generation->end()) return found->second;
  }
  return std::nullopt;
}

}  // namespace leasehold::client
