#include "rpc/connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/error.h"
#include "base/per_thread.h"
#include "rpc/endpoint.h"
#include "wire/socket.h"

namespace leasehold::rpc {
namespace {

// How much to queue before sending. A node's ring takes less, so that the node starts sooner.
constexpr uint64_t kWindow = 2 * kMiB;
constexpr uint64_t kRingWindow = 32 * kKiB;
// With a batch on top, this is within what a node lets one connection have waiting.
constexpr size_t kMostRequests = 2048;
// TCP tries ever more rarely after a cut, so a new connection is through sooner.
constexpr Duration kResetCutAfter = 1s;
// A relay may acknowledge bytes for a node that it has lost. No node that runs is this late.
constexpr Duration kResetDeafAfter = 30s;
constexpr Duration kSurelyOpenFor = 10ms;
constexpr Duration kDoubtFarEndAfter = 1s;
constexpr Duration kWatchPathAfter = 100ms;
// Well within the least patience of any call, and past the kernel's next tick.
constexpr Duration kGatherFor = 5ms;
constexpr Duration kTrimAfter = 1s;
constexpr Duration kReadLateGrantsEvery = 100ms;
constexpr Duration kLookAtLateOnesEvery = 2s;  // At dials, and other replies.

template <typename Chosen>
void erase_flows(absl::InlinedVector<Flow*, 2>& flows, Chosen chosen) {
  size_t kept = 0;
  for (Flow* flow : flows) {
    if (!chosen(flow)) flows[kept++] = flow;
  }
  while (flows.size() > kept) flows.pop_back();
}

void fail_flow(Flow& flow, const Endpoint& node, const Error& why, bool was_open) {
  flow.failure =
      restate(why, "{}{}: {}", was_open ? "" : "cannot connect to ", node.address(), why.message);
  flow.wake();
}

Error given_up() { return {Errc::kUnavailable, "another call gave up on the connection"}; }

}  // namespace

Connection::~Connection() { stream_.endpoint->releases.send_again(stream_.id); }

bool Connection::suits(Effect effect) {
  if (effect == Effect::kLasting) return flows_with(Effect::kLease) == 0 && stream_.grants_due == 0;
  return effect == Effect::kNone || flows_with(Effect::kLasting) == 0;
}

void Connection::attach(Flow& flow, Time now) {
  ++flows_with(flow.effect);
  flow.stream = &stream_;
  flow.began_at = flow.moved_at = now;
  flows_.push_back(&flow);
  if (role_ == wire::Role::kFetch || flow.upload) take_turn(flow);
}

void Connection::detach(Flow& flow, Time now) {
  const bool begun = turn_ == &flow && open() && !flow.finished();
  const bool interrupted = flow.failure && flow.failure->code == Errc::kInterrupted;
  const bool lasting = flow.effect == Effect::kLasting;
  if ((interrupted || (lasting && flow.unanswered > 0)) && open() && turn_ == nullptr)
    flow.withdraw();
  flow.stream = nullptr;
  const auto is_it = [&](const Flow* each) { return each == &flow; };
  erase_flows(flows_, is_it);
  if (std::exchange(flow.held_up, false)) erase_flows(held_up_, is_it);
  --flows_with(flow.effect);
  if (turn_ == &flow) end_turn();
  // A fetch keeps the turn until it is over, so only the first in line can go on. One that gives up
  // before it has taken the turn passes it on here too.
  if (role_ == wire::Role::kFetch && turn_ == nullptr && !held_up_.empty()) {
    moved_at_ = std::max(moved_at_, flow.moved_at);
    held_up_.front()->wake();
  }
  if (flow.unanswered > 0) disown_requests(flow, now);
  // Only a request with a lasting effect has bytes that are not the connection's own.
  if (begun || (lasting && flow.queued_to > out_.sent())) return close_under_waiters();
  if (flow.unanswered == 0 || !open() || flow.parked) return;
  const bool is_deaf = stream_.replies_due > 0 && now - stream_.silent_since >= kResetDeafAfter;
  if (is_deaf || is_cut(now)) close(given_up(), false);
}

void Connection::disown_requests(const Flow& flow, Time now) {
  const Duration wait =
      flow.is_prompt() ? Lateness::counted(now - flow.moved_at, flow.allowance) : 0s;
  requests_.for_each([&](uint32_t /*id*/, Request& request) {
    if (request.flow != &flow) return;
    request.flow = nullptr;
    request.given_up_after_ms = static_cast<uint16_t>(std::max<int64_t>(wait / 1ms, 0));
  });
}

bool Connection::is_cut(Time now) {
  return stream_.replies_due > 0 && now - stream_.silent_since >= kResetCutAfter && !has_rings() &&
         wire::is_resending(channel_.fd());
}

void Connection::close_under_waiters() {
  for (Flow* flow : flows_) flow->displaced = flow->exclusive() && !flow->failure;
  close(given_up(), false);
}

Time Connection::moved_at(const Flow& flow) const {
  const bool queued =
      dialling() || (turn_ != nullptr && turn_ != &flow) || flow.queued_to > out_.sent();
  // Grants may carry values, and come in order.
  if (flow.effect == Effect::kLease && !queued && !flow.sending() && !flow.parked && !flow.queues)
    return std::max(flow.moved_at, long_reply_at_);
  const bool receiving = flows_.size() == 1 && replies_.within_frame();
  return queued || receiving || (flow.sending() && open())
             ? std::max({flow.moved_at, moved_at_, turn_ != nullptr ? turn_->moved_at : Time(0)})
             : flow.moved_at;
}

bool Connection::has_turn_free() const { return turn_ == nullptr && !is_full(); }

bool Connection::is_full() const { return requests_.size() >= kMostRequests; }

bool Connection::turn_is_of(const Task* task) const {
  return turn_ != nullptr && turn_->signal->task == task;
}

bool Connection::take_turn(Flow& flow) {
  if (turn_ == nullptr) turn_ = &flow;
  if (turn_ == &flow) return true;
  turn_is_wanted_ = true;
  await_output(flow);
  return false;
}

void Connection::await_output(Flow& flow) {
  if (!std::exchange(flow.held_up, true)) held_up_.push_back(&flow);
}

void Connection::end_turn() {
  const Flow* const last = std::exchange(turn_, nullptr);
  if (!std::exchange(turn_is_wanted_, false) || role_ == wire::Role::kFetch) return;
  for (Flow* flow : held_up_) {
    if (flow == last || flow->ready || !flow->sending()) continue;
    flow->moved_at = std::max(flow->moved_at, last->moved_at);
    flow->wake();
  }
}

bool Connection::has_room() { return out_.size() < (has_rings() ? kRingWindow : kWindow); }

uint32_t Connection::submit(Flow& flow, uint32_t number) {
  const bool prompt = !flow.parked && !flow.queues;
  ++flow.unanswered;
  if (flow.effect == Effect::kLease) ++stream_.grants_due;
  if (prompt && stream_.replies_due++ == 0) stream_.silent_since = flow.moved_at;
  return requests_.submit(
      {.flow = &flow, .number = number, .effect = flow.effect, .prompt = prompt});
}

void Connection::check_far_end(const Flow& flow, Time now) {
  if (!open() || has_rings()) return;
  if (now - flow.moved_at >= kWatchPathAfter) {
    if (!path_) path_ = std::make_unique<wire::PathWatch>(channel_.socket());
    if (path_->is_forgotten(now)) return close_as_forgotten(now);
  }
  if (role_ != wire::Role::kControl || flow.silence_timeout != kNever || turn_ != nullptr ||
      has_output() || now - moved_at_ < kDoubtFarEndAfter + flow.allowance)
    return;
  wire::append_request(out_.text(), requests_.submit({}), wire::Ping{});
}

bool Connection::flush(Time now) {
  if (!has_output() || full_ || role_ == wire::Role::kFetch) return false;
  const uint64_t before = out_.sent();
  const std::optional<size_t> sent = out_.flush(channel_);
  // A refusal may have come before the connection was closed.
  // A reply's handler may be sending, and the replies behind that one must still be heard.
  if (!sent && !receiving_ && !receive(now)) lose();
  full_ = sent == 0 && !has_rings();
  if (sent.value_or(0) == 0) return false;
  moved_at_ = now;
  for (Flow* flow : held_up_) {
    if (flow->queued_to > before) flow->moved_at = now;
    if (!flow->ready && (flow->sending() ? has_room() : flow->finished())) flow->wake();
  }
  erase_flows(held_up_, [&](Flow* flow) {
    flow->held_up = flow->queued_to > out_.sent() || (flow->sending() && !flow->ready);
    return !flow->held_up;
  });
  return true;
}

bool Connection::receive(Time now) {
  if (closed() || std::exchange(receiving_, true)) return false;
  const absl::Cleanup done = [this] { receiving_ = false; };
  ReplyBuffer* const buffer =
      has_rings() || role_ >= wire::Role::kPeer ? nullptr : per_thread<ReplyBuffer>();
  bool any_came = false;
  const ReplyReader::Outcome outcome =
      replies_.receive(channel_, buffer, [&](const wire::Frame& frame) {
        any_came = true;
        return dispatch(frame, now) && !closed();
      });
  looked_at_ = now;
  if (outcome == ReplyReader::Outcome::kEnded) lose();
  if (outcome != ReplyReader::Outcome::kMoved) return any_came;
  if (replies_.within_frame()) long_reply_at_ = now;
  channel_.expect(replies_.bytes_to_come());
  moved_at_ = now;
  return true;
}

bool Connection::dispatch(const wire::Frame& frame, Time now) {
  if (frame.header.type != wire::Type::kReply) {
    wire::StreamClosed notice;
    if (frame.header.type != wire::StreamClosed::kType || !wire::decode(frame.body, notice))
      return false;
    on_closed_by_node(notice, now);
    return true;
  }
  stream_.silent_since = now;
  if (requests_.find(frame.header.id) == nullptr) return frame.header.id != 0;
  complete(frame.header.id, frame, now);
  return true;
}

void Connection::complete(uint32_t id, const wire::Frame& frame, Time now) {
  Request request = requests_.complete(id).value();
  if (request.prompt) --stream_.replies_due;
  if (request.effect == Effect::kLease) --stream_.grants_due;
  stream_.silent_since = now;
  stream_.endpoint->note_heard();
  if (Flow* const flow = request.flow) {
    --flow->unanswered;
    flow->longest_wait = std::max(flow->longest_wait, now - flow->moved_at);
    flow->moved_at = now;
    // A Busy may stand for a node that has stopped.
    if (flow->releases != 0 && frame.header.status != wire::Status::kBusy)
      stream_.endpoint->releases.confirm(stream_.id, std::exchange(flow->releases, 0));
    flow->on_reply(request.number, frame, now);
    if (flow->finished()) flow->wake();
    return;
  }
  // The reply may have lain unread, so all that is known is how long its flow had waited.
  stream_.endpoint->lateness.note_at_least(request.effect, request.given_up_after_ms * 1ms, now);
  if (request.effect == Effect::kLease && frame.header.status == wire::Status::kOk) {
    wire::Release release;
    wire::Decoder{frame.body}(release.token);
    stream_.endpoint->releases.add({&release, 1}, now);
    if (turn_ == nullptr) stream_.add_releases();
  }
}

int Connection::socket_of_last_reply() {
  const Request* const last = requests_.find_if(
      [](uint32_t /*id*/, const Request& each) { return each.flow != nullptr && each.prompt; });
  return last == nullptr || has_rings() ? -1 : channel_.fd();
}

pollfd Connection::interest() {
  if (dialling()) return {dial_->fd(), POLLIN};
  // A fetch that has been woken may be a while in coming, if its call is asking for the map.
  if (closed() || (role_ == wire::Role::kFetch && turn_ != nullptr && turn_->ready))
    return {.fd = -1};
  const bool sending =
      !has_rings() &&
      (!out_.empty() || (role_ == wire::Role::kFetch && turn_ != nullptr && turn_->sending()));
  return {channel_.fd(), static_cast<int16_t>(sending ? POLLIN | POLLOUT : POLLIN)};
}

Time Connection::gather_until(Time now) {
  if (!channel_.is_gathering()) return kNever;
  const bool fetches = role_ == wire::Role::kFetch && turn_ != nullptr;
  const Time since = fetches ? turn_->moved_at : long_reply_at_;
  if (now >= since && now < since + kGatherFor) return since + kGatherFor;
  channel_.expect(0);
  return kNever;
}

bool Connection::prepare_to_sleep() {
  return closed() || !has_rings() || channel_.rings()->prepare_to_sleep(true, !out_.empty());
}

bool Connection::on_polled(int16_t events, Time now) {
  if (dialling() && events != 0) {
    moved_at_ = now;
    if (const Result<> advanced = advance_dial(now); !advanced.ok()) close(advanced.error(), true);
    return true;
  }
  if (has_rings()) {
    channel_.rings()->cancel_sleep();
    const bool there = events == 0 || channel_.answer_doorbell();
    const bool moved = receive(now);
    if (!there && !moved) lose();
    return moved;
  }
  if (events == 0) return false;
  if (role_ == wire::Role::kFetch && turn_ != nullptr) {
    turn_->wake();
    return true;
  }
  if ((events & POLLOUT) != 0) full_ = false;
  return (events & ~POLLOUT) != 0 ? receive(now) : flush(now);
}

void Connection::rest() {
  trimmed_ = full_ = false;
  path_.reset();
  // The node may yet read the end of a put that it has refused, but ignores it.
  if (requests_.empty()) channel_.note_all_received();
  if (out_.empty()) return;
  // The next call to take it will send them, and this has the janitor make one.
  stream_.endpoint->releases.send_again(stream_.id);
}

bool Connection::take_up(Time now) {
  needs_probe_ =
      open() && std::chrono::abs(now - std::max(moved_at_, looked_at_)) >= kSurelyOpenFor;
  return !hopeless(now) && !is_cut(now);
}

void Connection::on_probed(int16_t events, Time now) {
  looked_at_ = now;
  if (events != 0) has_rings() ? on_polled(events, now) : receive(now);
  needs_probe_ = false;
}

Duration Connection::idle_for(Time now) const {
  return requests_.empty() && !has_output() && !dialling() ? now - moved_at_ : 0s;
}

Duration Connection::tidy(Time now) {
  if (hopeless(now)) close(given_up(), false);
  if (!open()) return dialling() ? kLookAtLateOnesEvery : kNever;
  const Duration idle = now - moved_at_;
  const bool releasing = !stream_.endpoint->releases.empty();
  if (!requests_.empty() || has_rings() ||
      (releasing && now - std::max(moved_at_, looked_at_) > kTrimAfter))
    on_polled(POLLIN, now);
  flush(now);
  if (has_output()) rest();  // No one polls it for room.
  if (idle >= kTrimAfter && !std::exchange(trimmed_, true)) {
    channel_.trim();
    requests_.trim();
  }
  // A late grant holds memory until it has been read.
  if (stream_.grants_due > 0) return std::min(idle / 4, kReadLateGrantsEvery);
  return !trimmed_ ? kTrimAfter : !requests_.empty() ? kLookAtLateOnesEvery : kNever;
}

// Where the node has settled its writes, those that it has not answered are as good as refused.
// That goes for counts too.
void Connection::on_closed_by_node(const wire::StreamClosed& notice, Time now) {
  const std::string body = wire::encode(wire::Outcome{.message = notice.why});
  requests_.for_each([&](uint32_t id, const Request& request) {
    if (notice.settled && request.effect != Effect::kLease)
      complete(id, {{.status = wire::Status::kBusy, .id = id}, body}, now);
  });
  close({Errc::kUnavailable, notice.why}, true);
}

void Connection::close(const Error& why, bool nodes_fault) {
  if (closed()) return;
  const bool was_open = open();
  stream_.state = Stream::State::kClosed;
  dial_.reset();
  wire::hang_up(channel_.fd());
  Endpoint& node = *stream_.endpoint;
  node.releases.send_again(stream_.id);
  stream_.replies_due = stream_.grants_due = 0;
  requests_.for_each([&](uint32_t id, const Request& /*request*/) { requests_.complete(id); });
  const Flow* failed = nullptr;
  for (Flow* flow : flows_) {
    if (flow->failure || (was_open && flow->finished())) continue;
    fail_flow(*flow, node, why, was_open);
    failed = flow;
    flow->unanswered = 0;
    flow->displaced |= needs_probe_;
  }
  if (failed == nullptr || !nodes_fault || needs_probe_) return;
  node.note_failure(boot_time());
  if (role_ == wire::Role::kControl && why.code == Errc::kUnavailable)
    node.budget.note_waste(*failed->failure);
}

// The node has just answered by another way, and the idle connections to it are as old as this one.
void Connection::close_as_forgotten(Time now) {
  for (Flow* flow : flows_) flow->moved_at = now;
  close({Errc::kUnavailable, "the network has dropped the connection"}, false);
  stream_.endpoint->disconnect();
}

void Connection::lose() { close({Errc::kUnavailable, "the connection was closed"}, true); }

}  // namespace leasehold::rpc
