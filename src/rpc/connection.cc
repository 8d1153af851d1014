#include "rpc/connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "base/per_thread.h"
#include "rpc/endpoint.h"
#include "wire/socket.h"

namespace leasehold::rpc {
namespace {

// How much to queue before sending. A node's ring takes less, so that the node starts sooner.
constexpr uint64_t kWindow = 512 * kKiB;
constexpr uint64_t kRingWindow = 32 * kKiB;
// With a batch on top, this is within what a node lets one connection have waiting.
constexpr size_t kMostRequests = 2048;
// TCP tries ever more rarely after a cut, so a new connection is through sooner. A node that is
// only slow keeps its connection for longer, or its late grants could not be released.
constexpr Duration kResetCutAfter = 1s;
constexpr Duration kResetSlowAfter = 8s;
constexpr Duration kSurelyOpenFor = 10ms;
constexpr Duration kTrimAfter = 1s;

struct Scratch {
  std::vector<std::byte> bytes = std::vector<std::byte>(256 * kKiB);
};

bool worth_resetting(wire::Channel& channel, Duration silence) {
  return silence >= kResetSlowAfter || (silence >= kResetCutAfter && channel.rings() == nullptr &&
                                        !wire::all_acknowledged(channel.fd()));
}

}  // namespace

bool Connection::awaits_grants() {
  bool any = false;
  for_each_stream([&](Stream& stream) { any |= stream.grants_due > 0; });
  return any;
}

bool Connection::suits(Effect effect) {
  if (effect == Effect::kLasting) return flows_with(Effect::kLease) == 0 && !awaits_grants();
  return effect == Effect::kNone || flows_with(Effect::kLasting) == 0;
}

void Connection::attach(Flow& flow, Time now) {
  ++flows_with(flow.effect);
  flow.stream = stream_to(*flow.endpoint, false);
  flow.began_at = flow.moved_at = now;
  flows_.push_back(&flow);
  if (role_ == wire::Role::kFetch || flow.upload) take_turn(flow);
}

void Connection::detach(Flow& flow, Time now) {
  Stream& stream = *flow.stream;
  const bool open = stream.state == Stream::State::kOpen;
  const bool begun = turn_ == &flow && open && !flow.finished();
  const bool interrupted = flow.failure && flow.failure->code == Errc::kInterrupted;
  if (interrupted && open && turn_ == nullptr) flow.withdraw();
  flow.stream = nullptr;
  std::erase(flows_, &flow);
  if (std::exchange(flow.held_up, false)) std::erase(held_up_, &flow);
  --flows_with(flow.effect);
  if (turn_ == &flow) end_turn();
  // A fetch keeps the turn until it is over, so only the first in line can go on. One that gives up
  // before it has taken the turn passes it on here too.
  if (role_ == wire::Role::kFetch && turn_ == nullptr && !held_up_.empty()) {
    moved_at_ = std::max(moved_at_, flow.moved_at);
    held_up_.front()->wake();
  }
  if (flow.unanswered > 0) {
    for (auto& [id, request] : requests_) {
      if (request.flow == &flow) request.flow = nullptr;
    }
  }
  // Only a request with a lasting effect has bytes that are not the connection's own.
  const bool lasting = flow.effect == Effect::kLasting;
  if (begun || (lasting && flow.queued_to > out_.sent())) return close_under_waiters();
  if (flow.unanswered == 0 || !open) return;
  const bool silent =
      stream.replies_due > 0 && worth_resetting(channel_, now - stream.silent_since);
  if ((lasting && !interrupted) || (silent && !flow.parked)) reset(stream);
}

void Connection::close_under_waiters() {
  for (Flow* flow : flows_) flow->displaced = flow->exclusive() && !flow->failure;
  close({Errc::kUnavailable, "another call gave up on the connection"}, false);
}

Time Connection::moved_at(const Flow& flow) const {
  const bool queued =
      dialling() || (turn_ != nullptr && turn_ != &flow) || flow.queued_to > out_.sent();
  const bool receiving = flows_.size() == 1 && frames_.within_frame();
  return queued || receiving || (flow.sending() && flow.stream->state == Stream::State::kOpen)
             ? std::max({flow.moved_at, moved_at_, turn_ != nullptr ? turn_->moved_at : Time(0)})
             : flow.moved_at;
}

bool Connection::has_turn_free() const {
  return turn_ == nullptr && requests_.size() < kMostRequests;
}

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

bool Connection::has_room() {
  return out_.size() < (has_rings() && !is_shared() ? kRingWindow : kWindow);
}

uint32_t Connection::add_request(const Request& request) {
  do {
    ++last_id_;
  } while (last_id_ == 0 || !requests_.try_emplace(last_id_, request).second);
  return last_id_;
}

uint32_t Connection::begin_request(Flow& flow, uint32_t number) {
  Stream& stream = *flow.stream;
  const bool prompt = !flow.parked && !flow.queues;
  add_request({&flow, &stream, number, flow.effect, prompt});
  ++flow.unanswered;
  if (flow.effect == Effect::kLease) ++stream.grants_due;
  if (prompt && stream.replies_due++ == 0) stream.silent_since = flow.moved_at;
  begin_frames(stream, last_id_, flow.signal);
  return last_id_;
}

bool Connection::flush(Time now) {
  if (!has_output() || full_ || role_ == wire::Role::kFetch) return false;
  const uint64_t before = out_.sent();
  const std::optional<size_t> sent = out_.flush(channel_);
  // A refusal may have come before the connection was closed.
  if (!sent && !receive(now)) lose();
  full_ = sent == 0 && !has_rings();
  if (sent.value_or(0) == 0) return false;
  moved_at_ = now;
  for (Flow* flow : held_up_) {
    if (flow->queued_to > before) flow->moved_at = now;
    if (!flow->ready && (flow->sending() ? has_room() : flow->finished())) flow->wake();
  }
  std::erase_if(held_up_, [&](Flow* flow) {
    flow->held_up = flow->queued_to > out_.sent() || (flow->sending() && !flow->ready);
    return !flow->held_up;
  });
  return true;
}

bool Connection::receive(Time now) {
  if (closed_ || std::exchange(receiving_, true)) return false;
  const absl::Cleanup done = [this] { receiving_ = false; };
  std::array<std::byte, kKiB> spare;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  Scratch* const own = has_rings() ? nullptr : per_thread<Scratch>();
  // A handler may release a lease, and so have this thread look at another connection.
  std::vector<std::byte> scratch =
      own != nullptr ? std::move(own->bytes) : std::vector<std::byte>();
  const std::optional<Bytes> bytes = channel_.peek(scratch.empty() ? spare : MutableBytes(scratch));
  looked_at_ = now;
  bool sound = bytes.has_value();
  for (Bytes rest = bytes.value_or(Bytes()); sound && !rest.empty() && !closed_;) {
    const std::optional<wire::Frame> frame = frames_.next(rest);
    sound = frame ? dispatch(*frame, now) : !frames_.oversized();
  }
  if (!scratch.empty()) own->bytes = std::move(scratch);
  if (!sound) lose();
  if (!bytes || bytes->empty()) return false;
  channel_.consume(*bytes, bytes->size());
  moved_at_ = heard_at_ = now;
  return true;
}

bool Connection::dispatch(const wire::Frame& frame, Time now) {
  const auto found = requests_.find(frame.header.id);
  if (frame.header.type != wire::Type::kReply || found == requests_.end())
    return on_notice(frame, now);
  const Request request = found->second;
  requests_.erase(found);
  Stream& stream = *request.stream;
  if (request.prompt) --stream.replies_due;
  if (request.effect == Effect::kLease) --stream.grants_due;
  stream.silent_since = now;
  if (Flow* const flow = request.flow) {
    --flow->unanswered;
    flow->moved_at = now;
    // The agent may say Busy in the node's stead.
    if (flow->releases != 0 && frame.header.status != wire::Status::kBusy)
      stream.endpoint->releases.confirm(stream.id, std::exchange(flow->releases, 0));
    flow->on_reply(request.number, frame, now);
    if (flow->finished()) flow->wake();
  } else if (request.effect == Effect::kLease && frame.header.status == wire::Status::kOk) {
    wire::Release release;
    wire::Decoder{frame.body}(release.token);
    stream.endpoint->releases.add({&release, 1}, now);
    if (turn_ == nullptr) stream.add_releases();
  }
  return true;
}

pollfd Connection::interest() {
  // A fetch that has been woken may be a while in coming, if its call is asking for the map.
  if (closed_ || (role_ == wire::Role::kFetch && turn_ != nullptr && turn_->ready))
    return {.fd = -1};
  const bool sending =
      !has_rings() &&
      (!out_.empty() || (role_ == wire::Role::kFetch && turn_ != nullptr && turn_->sending()));
  return {channel_.fd(), static_cast<int16_t>(sending ? POLLIN | POLLOUT : POLLIN)};
}

bool Connection::prepare_to_sleep() {
  return closed_ || !has_rings() || channel_.rings()->prepare_to_sleep(true, !out_.empty());
}

bool Connection::on_polled(int16_t events, Time now) {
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
  // The node may yet read the end of a put that it has refused, but ignores it.
  if (requests_.empty()) channel_.note_all_received();
  if (out_.empty()) return;
  // The next call to take it will send them, and this has the janitor make one.
  for_each_stream([](Stream& stream) { stream.endpoint->releases.send_again(stream.id); });
}

// A write into a connection that has died cannot be told from one that the node applied.
bool Connection::still_usable(Time now) {
  if (std::chrono::abs(now - std::max(moved_at_, looked_at_)) >= kSurelyOpenFor)
    on_polled(POLLIN, now);
  return !closed_;
}

Duration Connection::idle_for(Time now) const {
  return requests_.empty() && !has_output() && !dialling() ? now - moved_at_ : 0s;
}

Duration Connection::tidy(Time now) {
  const Duration idle = now - moved_at_;
  bool releasing = false;
  for_each_stream([&](Stream& stream) { releasing |= !stream.endpoint->releases.empty(); });
  if (!requests_.empty() || (releasing && now - std::max(moved_at_, looked_at_) > kTrimAfter))
    on_polled(POLLIN, now);
  flush(now);
  if (has_output()) rest();  // No one polls it for room.
  if (idle > kTrimAfter && !std::exchange(trimmed_, true)) channel_.trim();
  // A late grant holds memory until it has been read.
  return awaits_grants() ? idle / 4 : idle <= 2 * kTrimAfter ? kTrimAfter / 2 : kNever;
}

void Connection::begin_opening(Stream& stream) {
  static std::atomic<uint64_t> streams{0};
  stream.id = ++streams;
  stream.state = Stream::State::kOpening;
}

void Connection::opened(Stream& stream, uint64_t incarnation, uint64_t ticks, Time now) {
  stream.state = Stream::State::kOpen;
  stream.incarnation = incarnation;
  stream.note_ticks(ticks, now);
  stream.endpoint->note_incarnation(incarnation);
  for (Flow* flow : flows_) {
    if (flow->stream != &stream) continue;
    flow->began_at = flow->moved_at = now;
    flow->wake();
  }
}

void Connection::close_stream(Stream& stream, const Error& why, bool nodes_fault) {
  const Stream::State was = std::exchange(stream.state, Stream::State::kClosed);
  if (was == Stream::State::kClosed) return;
  stream.endpoint->releases.send_again(stream.id);
  stream.replies_due = stream.grants_due = 0;
  absl::erase_if(requests_, [&](const auto& entry) { return entry.second.stream == &stream; });
  for (Flow* flow : flows_) {
    if (flow->stream != &stream || flow->failure ||
        (was == Stream::State::kOpen && flow->finished()))
      continue;
    flow->failure =
        fail(why.code, "{}{}: {}", was == Stream::State::kOpen ? "" : "cannot connect to ",
             stream.endpoint->address(), why.message);
    flow->unanswered = 0;
    flow->wake();
    if (nodes_fault) stream.endpoint->note_failure(boot_time());
  }
}

// Where the node has settled its writes, those that it has not answered are as good as refused.
void Connection::on_closed_by_far_end(Stream& stream, const wire::StreamClosed& notice, Time now) {
  std::vector<uint32_t> refused;
  for (const auto& [id, request] : requests_) {
    if (notice.settled && request.stream == &stream && request.effect == Effect::kLasting)
      refused.push_back(id);
  }
  const std::string body = wire::encode(wire::Outcome{.message = notice.why});
  for (const uint32_t id : refused)
    dispatch({{.status = wire::Status::kBusy, .id = id}, body}, now);
  close_stream(stream, {Errc::kUnavailable, notice.why}, true);
}

void Connection::close(const Error& why, bool nodes_fault) {
  if (std::exchange(closed_, true)) return;
  wire::hang_up(channel_.fd());
  for_each_stream([&](Stream& stream) { close_stream(stream, why, nodes_fault); });
}

void Connection::lose() { close({Errc::kUnavailable, "the connection was closed"}, !is_shared()); }

}  // namespace leasehold::rpc
