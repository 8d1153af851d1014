#include "weights/ordered_puts.h"

#include <map>
#include <mutex>

#include "base/error.h"
#include "client/helpers.h"
#include "client/write.h"
#include "weights/put_schedule.h"
#include "weights/set.h"

namespace leasehold::weights {
namespace {

using client::Call;
using client::Core;
using client::Routes;
using Put = PutSchedule::Put;

constexpr size_t kMostAtOnce = 96;
constexpr size_t kIdle = ~size_t{0};
constexpr uint64_t kBytesPerThread = 8 * kMiB;

class OrderedPuts {
 public:
  OrderedPuts(Core& core, std::span<const PutItem> items)
      : schedule(items.size(), [this](Put put) { return chain_of(put); }),
        core_(core),
        items_(items) {}

  bool finished() const { return schedule.left() == 0 || !result.ok(); }

  bool step() {
    std::unique_lock lock(mutex_);
    if (finished()) return false;
    const std::optional<Put> put = schedule.begin_next(boot_time());
    const auto entry = tasks_.emplace(put ? put->item : kIdle, rpc::Task::current());
    lock.unlock();
    const Time begun = boot_time();
    Maybe<Version> stored;
    put ? void(stored = make(*put)) : rpc::sleep(5ms);
    lock.lock();
    tasks_.erase(entry);
    if (put) note(*put, stored, boot_time() - begun);
    return true;
  }

  Result<> result;
  PutSchedule schedule;

 private:
  std::string key_of(Put put) const { return spare_key(items_[put.item].key, put.spare); }

  uint64_t chain_of(Put put) const {
    uint64_t chain = 0;
    if (const std::shared_ptr<const Routes> routes = core_.router.current()) {
      const PartitionId partition = routes->map.partition_of(hash_key(key_of(put)));
      for (const Copy& copy : routes->partition(partition).chain)
        chain ^= routes->map.members[copy.member].id;
    }
    return chain;
  }

  Maybe<Version> make(Put put) const {
    const std::string key = key_of(put);
    PutItem own = items_[put.item];
    own.key = key;
    own.options.wait = own.options.wait / PutSchedule::kTurns * put.turns;
    return write_all(core_, client::WriteKind::kPut, {&own, 1})[0];
  }

  void note(Put put, const Maybe<Version>& stored, Duration taken) {
    stored.ok() ? schedule.note_stored(put, boot_time()) : note_failure(put, stored.error(), taken);
    for (const auto& [item, task] : tasks_) {
      if (finished() || (item != kIdle && schedule.is_stored(item))) task->interrupt();
    }
  }

  // The nodes of another key may do better, and it does no harm if this put lands too.
  void note_failure(Put put, const Error& error, Duration taken) {
    const bool full = error.code == Errc::kFull;
    const bool of_its_nodes = full || error.code == Errc::kUnavailable;
    const bool hope =
        full ? schedule.note_full(put)
             : schedule.note_failed(put, of_its_nodes && taken < core_.options.timeout);
    if (result.ok() && !schedule.is_stored(put.item) && !(of_its_nodes && hope)) result = error;
  }

  Core& core_;
  std::span<const PutItem> items_;
  std::mutex mutex_;
  std::multimap<size_t, rpc::Task*> tasks_;  // By the item that each is putting.
};

}  // namespace

Result<std::vector<uint8_t>> put_in_order(Core& core, std::span<const PutItem> items) {
  Call call(core);
  const auto drop = [&](OrderedPuts* own) {
    if (!core.inherited()) delete own;
  };
  const std::unique_ptr<OrderedPuts, decltype(drop)> owner(new OrderedPuts(core, items), drop);
  OrderedPuts& puts = *owner;
  uint64_t bytes = 0;
  for (const PutItem& item : items) bytes += item.size();
  const size_t threads = std::min<size_t>(bytes / kBytesPerThread, client::kCopiers);
  // A helper whose put is overtaken ends there, so they can run out.
  while (!puts.finished()) {
    LH_TRY(run_helpers(
        call, std::min(items.size(), kMostAtOnce), [&](Call& /*own*/) { return puts.step(); },
        threads));
  }
  LH_TRY(puts.result);
  return puts.schedule.spares();
}

}  // namespace leasehold::weights
