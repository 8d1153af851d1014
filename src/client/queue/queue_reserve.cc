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
#include "client/writes/copies.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr Duration kTimeToWithdraw = 250ms;  // If that fails, the reservation lapses.

Result<> check_size(uint64_t size, uint64_t most, std::string_view of_what) {
  if (size <= most) return {};
  return fail(Errc::kInvalidArgument, "a size of {} is larger than {} of {}", format_size(size),
              of_what, format_size(most));
}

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
      : call_(call), task_(task), use_(use), key_{task.queue,
                                                  task.item,
                                                  task.options.step.value_or(wire::kNoStep),
                                                  task.options.size,
                                                  0,
                                                  task.bounds.copies == 1} {}

  Result<bool> run() {
    Result<bool> is_needed = place();
    if (!is_needed.ok()) withdraw();
    if (!is_needed.ok() || !may_be_stored_ || use_ == For::kAPut) return is_needed;
    if (const auto earlier = call_.core().part<Reserver>().keep(key_, stored_at_, ttl_))
      withdraw_briefly(call_.core(), *earlier);
    return true;
  }

  Reserver::Renewing renew() const { return {call_.core().part<Reserver>(), key_, ttl_}; }

  void withdraw() {
    if (may_be_stored_) withdraw_briefly(call_.core(), key_.text());
  }

 private:
  Result<bool> place() {
    for (;;) {
      key_.id = call_.core().next_write_id();
      const Result<wire::ItemPlace> place = look_before_storing();
      LH_TRY(place);
      if (place->finished || place->renewed) return !place->finished;
      const Result<bool> stands = store_in_turn(*place);
      LH_TRY(stands);
      if (*stands) return true;
      if (!may_be_stored_) continue;
      LH_PROBE("queue.reservation_withdrawn");
      LH_TRY(remove_reservation(call_, key_.text()));
      may_be_stored_ = false;
      LH_TRY(call_.pause());
    }
  }

  Result<wire::ItemPlace> look_before_storing(Duration waits_for_room = 0s) {
    return look(use_ == For::kAPut ? 0 : key_.id, waits_for_room);
  }
  Duration wait_left() const {
    return std::max<Duration>(call_.started() + task_.options.wait - boot_time(), 0s);
  }

  // It renews the reservation with that id.
  Result<wire::ItemPlace> look(uint64_t id, Duration waits_for_room = 0s) {
    const wire::KeepPlaces request{task_.queue, {{key_.assembly(), id}}, waits_for_room};
    for (;;) {
      const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
      LH_TRY(routes);
      LH_TRY(check_has_groups(**routes));
      if (task_.may_rename) LH_TRY(check_holder_is_up(**routes, request.items[0].item.partition));
      if (Endpoint* head = (*routes)->head_of(request.items[0].item.partition)) {
        Call attempt = call_.one_attempt(0s, call_.core().part<Placement>().silence_timeout(0));
        const Result<wire::Places> answer = ask(attempt, *head, request);
        if (!answer.ok() && answer.error().code != Errc::kUnavailable) return answer.error();
        if (answer.ok() && answer->items.size() == 1 && answer->items[0].known) {
          ttl_ = answer->ttl;
          LH_TRY(check_size(key_.size, answer->capacity, "its node's memory"));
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
            .bytes = asks_for_bytes ? size - std::min(size, place.room) : 0,
            .item = key_.assembly(),
            .is_placed = place.shared};
  }

  // False if another writer has given the item a place meanwhile, or has finished it.
  Result<bool> await(Turn& turn, const Turn::Wanted& more) {
    bool is_as_it_was = true;
    LH_TRY(turn.await(more, [&]() -> Result<bool> {
      const Result<wire::ItemPlace> now = look_before_storing(more.is_placed ? wait_left() : 0s);
      LH_TRY(now);
      return is_as_it_was = !now->finished && wanted(*now) == more;
    }));
    return is_as_it_was;
  }

  // Gives whether it may stand.
  Result<bool> store_in_turn(const wire::ItemPlace& place) {
    const Turn::Wanted more = wanted(place);
    const bool needs_turn = more.items != 0 || more.bytes != 0;
    Turn turn(call_, task_.queue, task_.bounds, task_.options.wait);
    if (needs_turn) {
      Result<bool> has_turn = await(turn, more);
      if (!has_turn.ok() || !*has_turn) return has_turn;
    }
    const std::string key = key_.text();
    stored_at_ = boot_time();
    const PutItem put{key, {}, {{.keep = true}, true, wait_left()}};
    const Attempted stored = std::move(put_once(call_, {&put, 1}, true)[0]);
    const bool was_alone = !needs_turn || turn.end();
    may_be_stored_ = stored.result.ok() || stored.in_doubt;
    LH_TRY(stored.result);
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
  bool may_be_stored_ = false;  // Under `key_`.
};

Result<> check_reservation(const Reserving& task) {
  LH_TRY(check_wait(task.options.wait));
  LH_TRY(check_part_name(task.item));
  LH_TRY(check_item({.step = task.options.step}, 0));
  const uint64_t most = task.bounds.limit != 0 ? std::min(task.bounds.limit, wire::kMaxReservedSize)
                                               : wire::kMaxReservedSize;
  return check_size(task.options.size, most, "the queue's limit");
}

}  // namespace

Result<bool> reserve(Core& core, const Reserving& task) {
  LH_TRY(check_reservation(task));
  LH_TRY(core.part<Reserver>().start());
  Call call(core, task.options.wait);
  Stopwatch watch(call, "reserve", task.queue, 1);
  LH_TRY(prepare_copies(call, wire::queue_prefix(task.queue), task.bounds.copies));
  return Reservation(call, task, Reservation::For::kItsCaller).run();
}

// It asks even if this client has a reservation, since a clear or a load may have removed that.
Result<> put_in_a_place(Call& call, const Reserving& task, absl::FunctionRef<PlaceIs()> put) {
  LH_TRY(call.core().part<Reserver>().start());
  Reservation reservation(call, task, Reservation::For::kAPut);
  LH_TRY(reservation.run());
  const Reserver::Renewing renewing = reservation.renew();
  if (put() == PlaceIs::kUnused) reservation.withdraw();
  return {};
}

void undo_reserve(Core& core, std::string_view queue, std::string_view item) {
  if (const auto key = core.part<Reserver>().undo_keep(queue, item)) withdraw_briefly(core, *key);
}

Result<> unreserve(Core& core, std::string_view queue, std::string_view item) {
  const std::optional<std::string> key = core.part<Reserver>().forget(queue, item);
  Call call(core);
  return key ? remove_reservation(call, *key) : Result<>();
}

}  // namespace leasehold::client
