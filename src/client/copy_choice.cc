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

Counted& CopyChoice::update(uint64_t hash, NodeId node, const wire::Grant& grant, Time now) {
  age(now);
  has_counted_.store(true, std::memory_order_relaxed);
  newer_.insert(older_.extract(hash));
  Counted& known = newer_[hash];
  if (known.version < grant.version) known = {node, grant.version, grant.reads_left};
  if (known.version == grant.version)
    known = {node, grant.version, std::min(known.reads_left, grant.reads_left)};
  return known;
}

uint32_t CopyChoice::note_granted(uint64_t hash, NodeId node, const wire::Grant& grant, Time now) {
  const Lock lock(mutex_);
  const Counted& known = update(hash, node, grant, now);
  return known.version == grant.version ? known.reads_left : grant.reads_left;
}

void CopyChoice::note_read(uint64_t hash, NodeId node, const wire::Grant& grant,
                           uint32_t left_at_grant, Time now) {
  const Lock lock(mutex_);
  Counted& known = update(hash, node, grant, now);
  if (known.version == grant.version && left_at_grant > 0)
    known.reads_left = std::min(known.reads_left, left_at_grant - 1);
}

std::optional<Counted> CopyChoice::counted(uint64_t hash, Time now) {
  if (!has_counted_.load(std::memory_order_relaxed)) return std::nullopt;
  const Lock lock(mutex_);
  age(now);
  for (const auto* generation : {&newer_, &older_}) {
    if (const auto found = generation->find(hash); found != generation->end()) return found->second;
  }
  return std::nullopt;
}

}  // namespace leasehold::client
