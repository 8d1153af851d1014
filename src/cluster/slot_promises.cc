#include "cluster/slot_promises.h"

#include <bit>

#include "replication/admission.h"
#include "replication/crowding.h"

#include "cluster/room_queue.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMostPromises = 65536;
// Those that a promise holds up are told to try again, so it must end well within their timeout.
constexpr Duration kLifetime = 2s;
constexpr size_t kMostOvertaken = 4;
static_assert(store::kShards <= 32);

}  // namespace

bool SlotPromises::promise(const Locked& at, const Key& key, uint64_t id) {
  const Lock lock(mutex_);
  if (!end(id) && !leaves_promised(at, key)) return false;
  grant(at.shard.number(), id);
  return true;
}

void SlotPromises::grant(uint32_t shard, uint64_t id) {
  if (promises_.size() < kMostPromises &&
      promises_.try_emplace(id, Promise{shard, clock_.now() + kLifetime}).second)
    ++counts_[shard];
}

void SlotPromises::wait(const Locked& at, const wire::PromiseSlot& request, Waiter waiter) {
  const uint32_t shard = at.shard.number();
  const Lock lock(mutex_);
  end(request.id);
  lines_[shard].push_back({request, std::string(request.key), at.id, std::move(waiter),
                           clock_.now() + std::min(request.wait, kLifetime),
                           replication::why_full(at.replica.store(), request.size)});
  ++counts_[shard];
  awaited_ |= 1U << shard;
}

template <typename Leaves>
void SlotPromises::dequeue_if(uint32_t shard, Leaves leaves) {
  counts_[shard] -= lines_[shard].remove_if(leaves);
  if (lines_[shard].empty()) awaited_ &= ~(1U << shard);
}

void SlotPromises::serve(Replica& replica, Context& context) {
  for (uint32_t shards = awaited_; shards != 0; shards &= shards - 1)
    serve_line(replica.lock(context, std::countr_zero(shards)));
  context.guard.unlock();
}

void SlotPromises::serve_line(const Locked& at) {
  const uint32_t shard = at.shard.number();
  const Lock lock(mutex_);
  std::list<Request>& line = lines_[shard];
  size_t overtaken = 0;
  for (auto next = line.begin(); next != line.end() && overtaken < kMostOvertaken;) {
    const auto request = next++;
    const Key key(request->key);
    const Locked own = at.replica.lock(at.context, request->partition);
    const uint32_t promised = counts_[shard] - line.size();
    if (replication::lacks_slot(own, key, request->asked.size, request->asked.reads) ||
        (promised > 0 && !replication::leaves_slots(own, key, promised))) {
      ++overtaken;
      continue;
    }
    grant(shard, request->asked.id);
    request->waiter.reply(Status::kOk);
    line.erase(request);
    --counts_[shard];
  }
  if (line.empty()) awaited_ &= ~(1U << shard);
}

bool SlotPromises::take(const Locked& at, const Key& key, uint64_t id) {
  if (counts_[at.shard.number()] == 0) return true;
  const Lock lock(mutex_);
  return end(id) || leaves_promised(at, key);
}

bool SlotPromises::holds(const Locked& at, uint64_t id) {
  if (counts_[at.shard.number()] == 0) return false;
  const Lock lock(mutex_);
  const auto found = promises_.find(id);
  return found != promises_.end() && found->second.shard == at.shard.number();
}

void SlotPromises::renew(uint64_t id) {
  const Lock lock(mutex_);
  if (const auto found = promises_.find(id); found != promises_.end())
    found->second.deadline = clock_.now() + kLifetime;
}

void SlotPromises::cancel(uint64_t id) {
  const Lock lock(mutex_);
  end(id);
  for (uint32_t shards = awaited_; shards != 0; shards &= shards - 1) {
    dequeue_if(std::countr_zero(shards), [id](const Request& request) {
      if (request.asked.id == id) request.waiter.reply(Status::kFull, 0, "the wait was cancelled");
      return request.asked.id == id;
    });
  }
}

std::vector<uint64_t> SlotPromises::overdue() {
  std::vector<uint64_t> ids;
  const Lock lock(mutex_);
  const Time now = clock_.now();
  for (const auto& [id, promise] : promises_) {
    if (now >= promise.deadline) ids.push_back(id);
  }
  return ids;
}

void SlotPromises::expire(RoomQueue& rooms) {
  std::vector<uint64_t> lapsed = overdue();
  std::erase_if(lapsed, [&](uint64_t id) { return rooms.may_evict_for(id); });
  const Lock lock(mutex_);
  if (promises_.empty() && awaited_ == 0) return;
  const Time now = clock_.now();
  for (uint32_t shards = awaited_; shards != 0; shards &= shards - 1) {
    dequeue_if(std::countr_zero(shards), [now](const Request& request) {
      if (now >= request.deadline) request.waiter.reply(Status::kFull, 0, request.why_full);
      return now >= request.deadline || request.waiter.outlet->closed();
    });
  }
  for (const uint64_t id : lapsed) {
    if (promises_.contains(id) && now >= promises_.at(id).deadline) end(id);
  }
}

bool SlotPromises::end(uint64_t id) {
  const auto ended = promises_.extract(id);
  if (ended) --counts_[ended.mapped().shard];
  return !ended.empty();
}

bool SlotPromises::leaves_promised(const Locked& at, const Key& key) const {
  const uint32_t promised = counts_[at.shard.number()];
  return promised == 0 || replication::leaves_slots(at, key, promised);
}

}  // namespace leasehold::cluster
