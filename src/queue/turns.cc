#include "queue/turns.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostInLine = 65536;
constexpr Duration kLongestTurn = 1min;

}  // namespace

void Turns::ask(const wire::Turn& request, cluster::Waiter waiter, Time now) {
  using Kind = wire::Turn::Kind;
  const auto within = [](Duration time, Duration most) {
    return std::clamp<Duration>(time, 0s, most);
  };
  const Duration lasts = within(request.lasts, kLongestTurn);
  if (holder_ && holder_->id == request.id) {
    waiter.reply_to<wire::Turn>({true});
    if (request.kind == Kind::kEnd) {
      holder_.reset();
      return pass_on(now);
    }
    const bool starved = std::exchange(holder_->starves, request.kind == Kind::kFoundNoRoom);
    holder_->until = now + lasts;
    if (holder_->starves && !starved) refuse_the_impatient(now);
    return;
  }
  if (request.kind != Kind::kAsk) {
    std::erase_if(waiting_, [&](const auto& each) {
      if (each.second.id == request.id) each.second.waiter.template reply_to<wire::Turn>({});
      return each.second.id == request.id;
    });
    return waiter.reply_to<wire::Turn>({});
  }
  if (waiting_.size() == kMostInLine)
    return waiter.reply(wire::Status::kBusy, 0, "too many writers wait for a place");
  if (holder_ && holder_->starves && request.wait <= 0s)
    return waiter.reply_to<wire::Turn>({.is_full = true});
  waiting_.emplace(now - within(request.waited, wire::kMaxDuration),
                   Writer{request.id, std::move(waiter), lasts, now + wire::kLongestWaitForATurn,
                          now + within(request.wait, wire::kMaxDuration)});
  pass_on(now);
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
    const bool is_full = holder_ && holder_->starves && now >= writer.gives_up;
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
  for (const auto& [since, writer] : std::exchange(waiting_, {}))
    writer.waiter.reply(wire::Status::kWrongNode);
}

}  // namespace leasehold::queue
