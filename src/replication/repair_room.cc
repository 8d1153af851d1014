#include "replication/repair_room.h"

#include "base/probe.h"

namespace leasehold::replication {
namespace {

constexpr Duration kWantTime = 3s;  // A sender tries again each second.
constexpr Duration kWatchTime = 1min;
constexpr uint64_t kTriesForAll = 20;  // One try may have this share of the memory, or one value.
constexpr Duration kShortTtl = 1min;

// A long ttl is a precaution. The job removes such objects itself, perhaps only after its next put.
bool goes_by_itself(store::Object object, Time now) {
  if (!object.has(store::kHasTerms)) return false;
  if (object.counted() || object.kind() == KeyKind::kItem) return true;
  return Time(int64_t{object.terms().deadline}) <= now + kShortTtl;
}

}  // namespace

RepairRoom::RepairRoom(store::Store& store) : store_(store) {
  store.newcomers().judge_by(goes_by_itself);
}

uint64_t RepairRoom::beyond(uint64_t headroom) {
  const Lock lock(mutex_);
  if (!watch_) watch_.emplace(store_.newcomers());
  watch_for_ = kWatchTime;
  const store::Usage usage = store_.usage();
  const uint64_t spare = usage.free + usage.evictable + watch_->held().passing;
  return spare - std::min(spare, headroom);
}

void RepairRoom::ask(uint64_t size, uint64_t headroom) {
  const uint64_t most = beyond(headroom);
  const uint64_t needed = store::footprint(size);
  if (most < needed) return;
  LH_PROBE("repair.room_asked_for");
  const Lock lock(mutex_);
  wanted_ = std::min(most, std::max({wanted_, needed, store_.capacity() / kTriesForAll}));
  wanted_for_ = kWantTime;
}

uint64_t RepairRoom::wanted(Duration elapsed) {
  const Lock lock(mutex_);
  if (!watch_) return 0;
  if ((wanted_for_ -= elapsed) <= 0s) wanted_ = 0;
  if ((watch_for_ -= elapsed) <= 0s) watch_.reset();
  return wanted_;
}

}  // namespace leasehold::replication
