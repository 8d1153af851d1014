#include "weights/ordered_puts.h"

#include <map>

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

class OrderedPuts {
 public:
  OrderedPuts(Core& core, std::span<const PutItem> items)
      : schedule(items.size(), [this](Put put) { return chain_of(put); }),
        core_(core),
        items_(items) {}

  bool finished() const { return schedule.left() == 0 || !result.ok(); }

  bool step() {
    if (finished()) return false;
    if (const std::optional<Put> put = schedule.begin_next(boot_time())) {
      make(*put);
    } else {
      rpc::sleep(5ms);
    }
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

  void make(Put put) {
    const std::string key = key_of(put);
    PutItem own = items_[put.item];
    own.key = key;
    own.options.wait = own.options.wait / PutSchedule::kTurns * put.turns;
    const Time begun = boot_time();
    const auto entry = tasks_.emplace(put.item, rpc::Task::current());
    const Maybe<Version> stored = write_all(core_, client::WriteKind::kPut, {&own, 1})[0];
    tasks_.erase(entry);
    stored.ok() ? schedule.note_stored(put, boot_time())
                : note_failure(put, stored.error(), boot_time() - begun);
    for (const auto& [item, task] : tasks_) {
      if (schedule.is_stored(item) || !result.ok()) task->interrupt();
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
  // A helper whose put is overtaken ends there, so they can run out.
  while (!puts.finished()) {
    LH_TRY(run_helpers(call, std::min(items.size(), kMostAtOnce),
                       [&](Call& /*own*/) { return puts.step(); }));
  }
  LH_TRY(puts.result);
  return puts.schedule.spares();
}

}  // namespace leasehold::weights
