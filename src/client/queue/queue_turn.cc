#include "client/queue/queue_turn.h"

#include "base/error.h"
#include "base/probe.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "client/placement/placement.h"
#include "client/queue/queue_census.h"

namespace leasehold::client {
namespace {

using Kind = wire::Turn::Kind;

constexpr Duration kTurnLasts = 1s;  // A writer that is frozen holds the others up for so long.
constexpr Duration kLongerForEachMiB = 20ms;
constexpr Duration kTimeToEndATurn = 250ms;

Error no_place(std::string why) { return {Errc::kFull, std::move(why), Reason::kQueueLimit}; }

}  // namespace

Result<uint64_t> Turn::await(const Wanted& wanted,
                             const std::function<Result<bool>()>& is_still_wanted) {
  const Stopwatch::During phase(call_, Stopwatch::Phase::kLimit);
  wanted_ = wanted;
  for (;;) {
    const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
    LH_TRY(routes);
    const Maybe<uint64_t> places = attempt(**routes);
    if (places.ok() && *places) return **places;
    if (is_still_wanted && (places.ok() || places.error().code == Errc::kFull)) {
      const Result<bool> goes_on = is_still_wanted();
      LH_TRY(goes_on);
      if (!*goes_on) return uint64_t{0};
    }
    if (places.ok() && call_.remaining() > 0s && !call_.interrupted(boot_time())) continue;
    end();
    if (!places.ok() && places.error().code != Errc::kUnavailable) return places.error();
    if (!places.ok()) call_.note(places.error());
    LH_TRY(call_.pause());
  }
}

Result<> Turn::keep_through(Duration wait, uint64_t items) {
  while (line_ == nullptr || !say(Kind::kFoundNoRoom, wait).ok() || line_ == nullptr) {
    LH_PROBE("queue.put_lined_up_again");
    Wanted again = wanted_;
    again.items = items;
    LH_TRY(await(again));
  }
  return {};
}

// Nothing means that it should go on waiting.
Maybe<uint64_t> Turn::attempt(const Routes& routes) {
  if (line_ == nullptr) {
    line_ = routes.head_of(wire::partition_of_line(queue_));
    if (line_ == nullptr) return Error{Errc::kUnavailable, "the head of the queue's line is down"};
    id_ = call_.core().next_write_id();
    counts_ = 0;
    const Result<wire::TurnState> state = say(Kind::kAsk);
    LH_TRY(state);
    if (state->is_full) return no_place("the queue is full, and other writers wait for a place");
    if (!state->has_turn) return std::optional<uint64_t>();
  }
  const Census census = take_census(
      call_, routes, {.queue = queue_, .borrows = wanted_.bytes > 0, .reserving = wanted_.item},
      call_.core().part<Placement>().silence_timeout(0));
  LH_TRY(census.check_whole());
  uint64_t items = 0;
  uint64_t bytes = 0;
  for (const Census::Node& node : census.nodes) {
    if (!node.stats.ok()) continue;
    items += node.stats->ready + node.stats->taken + node.stats->standbys + node.stats->reserved;
    bytes += node.bytes_for_limit;
  }
  const uint64_t places = options_.max_items - std::min(options_.max_items, items);
  if (places >= wanted_.items && (wanted_.bytes == 0 || bytes + wanted_.bytes <= options_.limit))
    return std::optional(places);
  if (boot_time() >= gives_up_) {
    return no_place(
        places < wanted_.items
            ? fmt::format("the queue has its max_items of {}", options_.max_items)
            : fmt::format("the queue holds {} of its limit of {}, and {} more does not fit",
                          format_size(bytes), format_size(options_.limit),
                          format_size(wanted_.bytes)));
  }
  LH_TRY(say(Kind::kFoundNoRoom));
  if (line_ != nullptr)
    rpc::sleep(std::min(time_between_censuses(routes, counts_++), gives_up_ - boot_time()));
  return std::optional<uint64_t>();
}

Result<wire::TurnState> Turn::say(Kind kind, Duration longer) {
  const Time now = boot_time();
  const Duration lasts =
      kTurnLasts + kLongerForEachMiB * static_cast<int64_t>(wanted_.sends / kMiB) + longer;
  const Question request(wire::Turn{queue_, id_, kind, now - call_.started(), gives_up_ - now,
                                    lasts, wanted_.item.hash, wanted_.is_placed});
  const Question undo(wire::Turn{queue_, id_, Kind::kEnd});
  Call attempt = kind == Kind::kEnd
                     ? Call::uninterrupted(call_.core(), kTimeToEndATurn)
                     : call_.one_attempt(kind == Kind::kAsk ? wire::kLongestWaitForATurn : 0s,
                                         call_.core().part<Placement>().silence_timeout(0));
  const Result<std::string> body = ask(attempt, *line_, request, &undo);
  Result<wire::TurnState> state =
      body.ok() ? wire::reply_to<wire::Turn>(wire::Status::kOk, *body) : body.error();
  if (!state.ok() || !state->has_turn || kind == Kind::kEnd) line_ = nullptr;
  return state;
}

bool Turn::end() {
  if (line_ == nullptr) return false;
  const Result<wire::TurnState> state = say(Kind::kEnd);
  return state.ok() && state->has_turn;
}

}  // namespace leasehold::client
