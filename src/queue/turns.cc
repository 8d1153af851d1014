#include "queue/turns.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostInLine = 65536;
constexpr Duration kLongestTurn = 1min;

using Kind = wire::Turn::Kind;

Duration within(Duration time, Duration most) { return std::clamp<Duration>(time, 0s, most); }

}  // namespace

void Turns::ask(const wire::Turn& request, cluster::Waiter waiter, Time now) {
  if (holder_ && holder_->id == request.id) return hear_the_holder(request, waiter, now);
  if (request.kind != Kind::kAsk) {
    send_away([&](const Writer& each) { return each.id == request.id; });
    return waiter.reply_to<wire::Turn>({});
  }
  if (waiting_.size() == kMostInLine)
    return waiter.reply(wire::Status::kBusy, 0, "too many writers wait for a place");
  const Rank rank{!request.is_placed, now - within(request.waited, wire::kMaxDuration)};
  Writer writer{request.id,
                request.item,
                rank,
                std::move(waiter),
                within(request.lasts, kLongestTurn),
                now + wire::kLongestWaitForATurn,
                now + within(request.wait, wire::kMaxDuration)};
  if (is_refused(writer, now)) return writer.waiter.reply_to<wire::Turn>({.is_full = true});
  waiting_.emplace(rank, std::move(writer));
  pass_on(now);
}

void Turns::hear_the_holder(const wire::Turn& request, const cluster::Waiter& waiter, Time now) {
  const bool starves = request.kind == Kind::kFoundNoRoom;
  const bool yields = starves && !waiting_.empty() && waiting_.begin()->first < holder_->rank;
  waiter.reply_to<wire::Turn>({!yields});
  // The other writers of its item may need no place now.
  if (const uint64_t item = holder_->item; request.kind == Kind::kEnd && item != 0)
    send_away([&](const Writer& each) { return each.item == item; });
  if (yields || request.kind == Kind::kEnd) {
    holder_.reset();
    return pass_on(now);
  }
  const bool starved = std::exchange(holder_->starves, starves);
  holder_->until = now + within(request.lasts, kLongestTurn);
  if (starves && !starved) refuse_the_impatient(now);
}

void Turns::send_away(absl::FunctionRef<bool(const Writer&)> leaves) {
  std::erase_if(waiting_, [&](const auto& each) {
    const Writer& writer = each.second;
    if (!leaves(writer)) return false;
    writer.waiter.reply_to<wire::Turn>({});
    return true;
  });
}

bool Turns::is_refused(const Writer& writer, Time now) const {
  return holder_ && holder_->starves && writer.rank >= holder_->rank && now >= writer.gives_up;
}

void Turns::pass_on(Time now) {
  while (!holder_ && !waiting_.empty()) {
    Writer next = std::move(waiting_.extract(waiting_.begin()).mapped());
    next.until = now + next.lasts;
    next.waiter.reply_to<wire::Turn>({true});
    if (!next.waiter.outlet->closed()) holder_ = std::move(next);
  }
}

void Turns::refuse_the_impatient(Time now) {
  std::erase_if(waiting_, [&](const auto& each) {
    const Writer& writer = each.second;
    const bool is_full = is_refused(writer, now);
    if (is_full || now >= writer.until) writer.waiter.reply_to<wire::Turn>({.is_full = is_full});
    return is_full || now >= writer.until;
  });
}

void Turns::expire(Time now) {
  if (holder_ && (now >= holder_->until || holder_->waiter.outlet->closed())) {
    LH_PROBE("queue.turn_lapsed");
    holder_.reset();
    pass_on(now);
  }
  refuse_the_impatient(now);
}

void Turns::resign() {
  holder_.reset();
  for (const auto& [rank, writer] : std::exchange(waiting_, {}))
    writer.waiter.reply(wire::Status::kWrongNode);
}

}  // namespace leasehold::queue
