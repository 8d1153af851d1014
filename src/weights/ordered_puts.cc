#include "weights/ordered_puts.h"

#include <map>
#include <mutex>

#include "base/error.h"
#include "client/core/helpers.h"
#include "client/placement/placement.h"
#include "client/writes/write.h"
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
// Each thread has connections of its own. On a slow link they would only make each other late.
constexpr Duration kQuick = 16ms;  // For that many bytes.

class OrderedPuts {
 public:
  OrderedPuts(Core& core, std::span<const PutItem> items)
      : schedule(
            items.size(), [this](Put put) { return chain_of(put); },
            core.part<client::Placement>().slow_for_weights),
        core_(core),
        items_(items) {}

  bool finished() const { return schedule.left() == 0 || !result.ok(); }

  Result<> run() {
    // A helper whose put is overtaken ends there, so they can run out.
    for (Call call(core_); !finished();) {
      LH_TRY(run_helpers(call, std::min(items_.size(), kMostAtOnce),
                         [&](Call& own) { return step_or_spread(own); }));
    }
    return result;
  }

  // For the helpers on the shared thread. Once the link proves quick, one hands over to the
  // copiers.
  bool step_or_spread(Call& own) {
    if (!is_quick_) return step();
    if (std::exchange(has_copiers_, true)) return false;
    const auto work = [this](Call& /*own*/) { return step(); };
    const bool ran = run_helpers(own, kMostAtOnce, work, client::kCopiers).ok();
    has_copiers_ = false;
    return !ran && step();
  }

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

  client::NodeSet chain_of(Put put) const {
    const std::shared_ptr<const Routes> routes = core_.router.current();
    if (!routes) return {};
    return nodes_of(*routes, routes->map.partition_of(hash_key(key_of(put))));
  }

  Maybe<Version> make(Put put) const {
    const std::string key = key_of(put);
    PutItem own = items_[put.item];
    own.key = key;
    own.options.wait = own.options.wait / PutSchedule::kTurns * put.turns;
    return write_puts(core_, {&own, 1})[0];
  }

  void note(Put put, const Maybe<Version>& stored, Duration taken) {
    stored.ok() ? schedule.note_stored(put, boot_time()) : note_failure(put, stored.error(), taken);
    if (stored.ok()) stored_bytes_ += items_[put.item].size();
    const auto loads = static_cast<int64_t>(stored_bytes_ / kBytesPerThread);
    if (boot_time() - begun_ < loads * kQuick) is_quick_ = true;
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
  Time begun_ = boot_time();
  uint64_t stored_bytes_ = 0;
  std::atomic<bool> is_quick_ = false;
  bool has_copiers_ = false;
  std::mutex mutex_;
  std::multimap<size_t, rpc::Task*> tasks_;  // By the item that each is putting.
};

}  // namespace

Result<std::vector<uint8_t>> put_in_order(Core& core, std::span<const PutItem> items) {
  const auto drop = [&](OrderedPuts* own) {
    if (!core.inherited()) delete own;
  };
  const std::unique_ptr<OrderedPuts, decltype(drop)> owner(new OrderedPuts(core, items), drop);
  LH_TRY(owner->run());
  return owner->schedule.spares();
}

SomePuts put_until(Core& core, std::span<const PutItem> items,
                   absl::FunctionRef<bool()> is_enough) {
  OrderedPuts puts(core, items);
  SomePuts some{.result = core.part<client::HelperThreads>().helpers.prepare()};
  if (some.result.ok()) {
    std::atomic<bool> ended = false;
    const client::Sideline task(core, [&] {
      some.result = puts.run();
      ended = true;
    });
    for (Call call(core); !ended && !call.interrupted(boot_time()) && !is_enough();)
      rpc::sleep(2ms);
  }
  if (!some.result.ok() && some.result.error().code == Errc::kInterrupted) some.result = {};
  for (const uint8_t spare : puts.schedule.spares()) {
    const bool is_stored = puts.schedule.is_stored(some.spares.size());
    some.spares.push_back(is_stored ? std::optional(spare) : std::nullopt);
  }
  return some;
}

}  // namespace leasehold::weights
