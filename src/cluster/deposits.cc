#include "cluster/deposits.h"

#include "base/probe.h"

namespace leasehold::cluster {
namespace {

// A head takes its next copy for silent after 1.2 s.
constexpr Duration kLongestWait = 500ms;
// A value is remembered for that many, without its room, so that a late order does not wait for it.
constexpr int kWaitsOfAValue = 4;
constexpr size_t kMostHalves = 16384;

// A deposit has no waiter.
void ask_for_value(const Upload& order) {
  order.waiter.reply(Status::kInvalid, 0, "the writer's own copy of the value has not come");
}

// The value's job was charged by what its writer said.
std::optional<Upload> join(Upload& order, uint32_t digest, Upload& value) {
  const Operation& put = order.op;
  if (!value.room || value.op.size != put.size || value.chunker.digest() != digest ||
      std::string_view(value.op.key) != std::string_view(put.key) ||
      value.op.retention.keep != put.retention.keep ||
      value.op.retention.reads != put.retention.reads) {
    LH_PROBE("deposit.unfit");
    ask_for_value(order);
    return std::nullopt;
  }
  order.room = std::move(value.room);
  order.chunker = std::move(value.chunker);
  return std::move(order);
}

}  // namespace

std::optional<Upload> Deposits::add_order(Order&& order) {
  return add(std::move(order.put), order.digest);
}

std::optional<Upload> Deposits::add_value(Upload&& value) {
  return add(std::move(value), std::nullopt);
}

std::optional<Upload> Deposits::add(Upload&& upload, std::optional<uint32_t> digest) {
  const uint64_t id = upload.op.id;
  decltype(halves_) met;
  const Lock lock(mutex_);
  if (const auto entry = by_id_.extract(id)) {
    met.splice(met.end(), halves_, entry.mapped());
    Half& other = met.front();
    if (digest && !other.digest) {
      LH_PROBE("deposit.came_first");
      return join(upload, *digest, other.upload);
    }
    if (!digest && other.digest) {
      LH_PROBE("deposit.was_awaited");
      return join(other.upload, *other.digest, upload);
    }
    ask_for_value(other.upload);
  }
  if (halves_.size() >= kMostHalves) {
    ask_for_value(upload);
    return std::nullopt;
  }
  halves_.push_back({std::move(upload), digest, now_ + kLongestWait});
  by_id_[id] = std::prev(halves_.end());
  any_.store(true, std::memory_order_relaxed);
  return std::nullopt;
}

void Deposits::drop(uint64_t id) {
  if (!any_.load(std::memory_order_relaxed)) return;
  const Lock lock(mutex_);
  const auto found = by_id_.find(id);
  if (found == by_id_.end() || found->second->digest) return;
  LH_PROBE("deposit.dropped");
  halves_.erase(found->second);
  by_id_.erase(found);
}

void Deposits::expire() {
  const Lock lock(mutex_);
  now_ = clock_.now();
  while (!halves_.empty() && halves_.front().until <= now_) {
    Half& half = halves_.front();
    if (half.digest) LH_PROBE("deposit.missing");
    if (!half.digest) LH_PROBE("deposit.never_ordered");
    if (!half.digest && half.upload.op.size > 0 && ++half.waits < kWaitsOfAValue) {
      half.upload.room.reset();
      half.upload.unconfirmed = {};
      half.until = now_ + kLongestWait;
      halves_.splice(halves_.end(), halves_, halves_.begin());
      continue;
    }
    ask_for_value(half.upload);
    by_id_.erase(half.upload.op.id);
    halves_.pop_front();
  }
  any_.store(!halves_.empty(), std::memory_order_relaxed);
}

}  // namespace leasehold::cluster
