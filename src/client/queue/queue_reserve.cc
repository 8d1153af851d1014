#include "client/queue/queue_reserve.h"

#include "base/error.h"
#include "base/probe.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "client/placement/placement.h"
#include "client/queue/queue_reserver.h"
#include "client/queue/queue_turn.h"
#include "client/queue/queue_writes.h"
#include "client/reads/lookup.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr Duration kTimeToWithdraw = 250ms;  // If that fails, the reservation lapses.

Result<> remove_reservation(Call& call, std::string_view key) {
  const RemoveItem item{key};
  const std::vector<Result<bool>> removed = write_removes(call, {&item, 1});
  LH_TRY(removed[0]);
  return {};
}

void withdraw_briefly(Core& core, std::string_view key) {
  Call call = Call::uninterrupted(core, kTimeToWithdraw);
  (void)remove_reservation(call, key);
}

class Reservation {
 public:
  enum class For : uint8_t { kItsCaller, kAPut };

  Reservation(Call& call, const Reserving& task, For use)
      : call_(call),
        task_(task),
        use_(use),
        key_{task.queue, task.item, task.options.step.value_or(wire::kNoStep), task.options.size} {}

  Result<bool> run() {
    for (;;) {
      key_.id = call_.core().next_write_id();
      const Result<wire::ItemPlace> place = look(use_ == For::kAPut ? 0 : key_.id);
      LH_TRY(place);
      if (place->finished || place->renewed) return !place->finished;
      const Result<bool> stands = store_in_turn(*place);
      LH_TRY(stands);
      if (*stands) break;
      LH_PROBE("queue.reservation_withdrawn");
      LH_TRY(remove_reservation(call_, key_.text()));
      LH_TRY(call_.pause());
    }
    if (use_ == For::kAPut) return true;
    if (const auto earlier = call_.core().part<Reserver>().keep(key_, stored_at_, ttl_))
      withdraw_briefly(call_.core(), *earlier);
    return true;
  }

 private:
  // It renews the reservation with that id.
  Result<wire::ItemPlace> look(uint64_t id) {
    const wire::KeepPlaces request{task_.queue, {{key_.assembly(), id}}};
    for (;;) {
      const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
      LH_TRY(routes);
      LH_TRY(check_has_groups(**routes));
      if (Endpoint* head = (*routes)->head_of(request.items[0].item.partition)) {
        Call attempt = call_.one_attempt(0s, call_.core().part<Placement>().silence_timeout(0));
        const Result<wire::Places> answer = ask(attempt, *head, request);
        if (!answer.ok() && answer.error().code != Errc::kUnavailable) return answer.error();
        if (answer.ok() && answer->items.size() == 1 && answer->items[0].known) {
          ttl_ = answer->ttl;
          return answer->items[0];
        }
      }
      call_.note({Errc::kUnavailable, "the item's partition has no head with a complete copy"});
      LH_TRY(call_.pause());
    }
  }

  // One of no size still waits while the queue is at its limit.
  Turn::Wanted wanted(const wire::ItemPlace& place) const {
    const uint64_t size = std::max<uint64_t>(key_.size, place.shared ? 0 : 1);
    const bool asks_for_bytes = task_.bounds.limit != 0 && use_ == For::kItsCaller;
    return {.items = task_.bounds.max_items != 0 && !place.shared ? 1U : 0U,
            .bytes = asks_for_bytes ? size - std::min(size, place.room) : 0};
  }

  // Gives whether it may stand.
  Result<bool> store_in_turn(const wire::ItemPlace& place) {
    const Turn::Wanted more = wanted(place);
    const bool needs_turn = more.items != 0 || more.bytes != 0;
    Turn turn(call_, task_.queue, task_.bounds, task_.options.wait);
    if (needs_turn) LH_TRY(turn.await(more));
    const std::string key = key_.text();
    stored_at_ = boot_time();
    const Duration wait = std::max<Duration>(call_.started() + task_.options.wait - stored_at_, 0s);
    const PutItem put{key, {}, {{.keep = true}, true, wait}};
    const Attempted stored = std::move(put_once(call_, {&put, 1}, true)[0]);
    const bool was_alone = !needs_turn || turn.end();
    if (!stored.result.ok()) {
      if (stored.in_doubt) withdraw_briefly(call_.core(), key);
      return stored.result.error();
    }
    if (!was_alone || (!place.shared && boot_time() < stored_at_ + ttl_ / 3)) return was_alone;
    // It has counted on another reservation, or has been slow enough to lapse.
    stored_at_ = boot_time();
    const Result<wire::ItemPlace> now = look(key_.id);
    LH_TRY(now);
    return now->renewed && (now->shared || !place.shared);
  }

  Call& call_;
  const Reserving& task_;
  const For use_;
  wire::ReservationKey key_;
  Duration ttl_{0};
  Time stored_at_{0};
};

Result<> check_reservation(const Reserving& task) {
  LH_TRY(check_wait(task.options.wait));
  LH_TRY(check_part_name(task.item));
  LH_TRY(check_item({.step = task.options.step}, 0));
  const uint64_t most = task.bounds.limit != 0 ? std::min(task.bounds.limit, wire::kMaxReservedSize)
                                               : wire::kMaxReservedSize;
  if (task.options.size <= most) return {};
  return fail(Errc::kInvalidArgument, "a size of {} is larger than the queue's limit of {}",
              format_size(task.options.size), format_size(most));
}

}  // namespace

Result<bool> reserve(Core& core, const Reserving& task) {
  LH_TRY(check_reservation(task));
  LH_TRY(core.part<Reserver>().start());
  Call call(core, task.options.wait);
  Stopwatch watch(call, "reserve", task.queue, 1);
  return Reservation(call, task, Reservation::For::kItsCaller).run();
}

Result<bool> reserve_unless_placed(Call& call, const Reserving& task) {
  const auto own = call.core().part<Reserver>().find(task.queue, task.item);
  if (own && boot_time() < own->sure_until) return true;
  return Reservation(call, task, Reservation::For::kAPut).run();
}

Result<> unreserve(Core& core, std::string_view queue, std::string_view item) {
  const std::optional<std::string> key = core.part<Reserver>().forget(queue, item);
  Call call(core);
  return key ? remove_reservation(call, *key) : Result<>();
}

}  // namespace leasehold::client
