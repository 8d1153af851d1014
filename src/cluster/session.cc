// The stream, and the requests that read. The rest are in the other session_*.cc files.
#include "cluster/session.h"

#include <fmt/core.h>

namespace leasehold::cluster {
namespace {

using wire::Status;
using wire::Type;

// Requests of one connection that await a later reply. A peer's are bounded by their partitions.
constexpr int64_t kMaxDeferred = 4096;

}  // namespace

size_t Session::feed(Context& context, Bytes bytes) {
  const Time arrived = engine_.replica.clock().now();
  Bytes rest = bytes;
  while (!rest.empty() && !broken_) {
    if (incoming_) {
      receive_value(context, rest);
      continue;
    }
    if (ports_.congested()) break;
    const std::optional<wire::Frame> frame = frames_.next(rest);
    if (frame ? dispatch(context, *frame, rest) : !frames_.oversized()) continue;
    broken_ = true;
    ++engine_.protocol_errors;
    reply(frame ? frame->header.id : 0, Status::kInvalid, 0,
          frame ? fmt::format("malformed frame of type {}", static_cast<int>(frame->header.type))
                : fmt::format("malformed frame: a request is at most {} bytes", wire::kMaxRequest));
  }
  submit_arrived(context);
  engine_.leave(context);
  if (drained_ > 0) {
    engine_.release_times.add(std::max(engine_.replica.clock().now() - arrived, Duration(0)),
                              std::exchange(drained_, 0));
  }
  return broken_ ? bytes.size() : bytes.size() - rest.size();
}

template <typename Request>
bool Session::handle(Context& context, const wire::Frame& frame) {
  Request request;
  if (!wire::decode(frame.body, request)) return false;
  on(context, frame.header.id, request);
  return true;
}

bool Session::dispatch(Context& context, const wire::Frame& frame, Bytes& rest) {
  if (frame.header.type != Type::kWrite) submit_arrived(context);
  switch (frame.header.type) {
    case Type::kPing:
      return handle<wire::Ping>(context, frame);
    case Type::kMap:
      if (frame.body.empty()) send_map(frame.header);
      return frame.body.empty();
    case Type::kLookup:
      return serve_lookups(context, frame, rest);
    case Type::kRelease:
      return serve_releases(context, frame, rest);
    case Type::kRenew:
      return handle<wire::Renew>(context, frame);
    case Type::kContains:
      return handle<wire::Contains>(context, frame);
    case Type::kConcede:
      return handle<wire::Concede>(context, frame);
    case Type::kEnlist:
      return handle<wire::Enlist>(context, frame);
    case Type::kWatch:
      return handle<wire::Watch>(context, frame);
    case Type::kList:
      return handle<wire::List>(context, frame);
    case Type::kWrite:
      return handle<wire::Write>(context, frame);
    case Type::kReserve:
      return handle<wire::Reserve>(context, frame);
    case Type::kCancel:
      return handle<wire::Cancel>(context, frame);
    case Type::kStats:
      return handle<wire::StatsRequest>(context, frame);
    case Type::kAdmin:
      return handle<wire::Admin>(context, frame);
    case Type::kHint:
      return serve_hints(context, frame, rest);
    default:
      if (frame.header.type < QueueService::kFirstType || engine_.queues == nullptr) return false;
      std::optional<Waiter> waiter = defer(frame.header.id);
      return !waiter || engine_.queues->serve(context, frame, role_, std::move(*waiter));
  }
}

void Session::reply(uint32_t id, Status status, Version version, std::string message) {
  if (role_ != wire::Role::kPeer && (status == Status::kFull || status == Status::kCopyFull))
    ++engine_.puts_refused;
  wire::append_frame(ports_.out, {.status = status, .id = id, .epoch = engine_.replica.epoch()},
                     wire::Outcome{version, engine_.replica.ticks(), std::move(message)});
}

void Session::answer_read(uint32_t id, Status status) {
  reply(id, status, 0,
        status == Status::kWrongNode ? "the node does not serve that partition now"
        : status == Status::kUnknown ? "no complete copy of the key's partition is up"
        : status == Status::kBusy
            ? "a write to the key is in flight, or its miss cannot be recorded on enough copies yet"
            : "");
}

void Session::answer_key(Context& context, uint32_t id, std::string_view key, Status status) {
  if (status != Status::kAbsent) return answer_read(id, status);
  reply(id, status, engine_.reads.absent_up_to(context, key));
}

bool Session::accept_key(uint32_t id, std::string_view key) {
  const Result<> valid = check_key(key);
  if (!valid.ok()) reply(id, Status::kInvalid, 0, valid.error().message);
  return valid.ok();
}

// Each waiter holds the outlet, so its use count is how many there are.
std::optional<Waiter> Session::defer(uint32_t id) {
  if (role_ == wire::Role::kPeer || ports_.outlet.use_count() < kMaxDeferred)
    return Waiter{ports_.outlet.lock(), id};
  reply(id, Status::kBusy, 0, "too many requests are waiting on this connection");
  return std::nullopt;
}

void Session::on(Context& /*context*/, uint32_t id, const wire::Ping& /*request*/) {
  reply(id, Status::kOk);
}

void Session::send_map(const wire::Header& request) {
  const std::shared_ptr<const wire::PublishedMap> map = engine_.replica.published_map();
  if (!map) return reply(request.id, Status::kBusy, 0, "the node has not joined its cluster yet");
  const std::string body = map->since(request.epoch);
  wire::Encoder{ports_.out}(wire::Header{.size = static_cast<uint32_t>(body.size()),
                                         .id = request.id,
                                         .epoch = engine_.replica.epoch()});
  ports_.out.append(body);
}

void Session::on(Context& context, uint32_t id, const wire::Renew& request) {
  wire::TokenBytes token = request.token;
  if (engine_.reads.renew(context, token) != Status::kOk) {
    return reply(id, Status::kLeaseInvalid, 0,
                 "the lease has expired or was released, or its node has restarted");
  }
  bump(ports_.counts.grants);
  answer(id, token);
}

void Session::on(Context& context, uint32_t id, const wire::Contains& request) {
  if (accept_key(id, request.key))
    answer_key(context, id, request.key, engine_.reads.contains(context, request.key));
}

void Session::on(Context& context, uint32_t id, const wire::Concede& request) {
  if (accept_key(id, request.key)) answer_read(id, engine_.reads.concede(context, request));
}

void Session::on(Context& context, uint32_t id, const wire::Watch& request) {
  if (!accept_key(id, request.key)) return;
  if (auto waiter = defer(id)) engine_.reads.watch(context, request, std::move(*waiter));
}

void Session::on(Context& context, uint32_t id, const wire::Enlist& request) {
  if (accept_key(id, request.key)) answer(id, engine_.reads.mirrors.enlist(context, request));
}

void Session::on(Context& context, uint32_t id, const wire::List& request) {
  wire::Survey survey;
  const Status status = engine_.reads.list(context, request, survey);
  if (status != Status::kOk) return answer_read(id, status);
  answer(id, survey);
}

void Session::on(Context& /*context*/, uint32_t id, const wire::StatsRequest& /*request*/) {
  if (auto waiter = defer(id)) ports_.delegate(Type::kStats, "", std::move(*waiter));
}

void Session::on(Context& /*context*/, uint32_t id, const wire::Admin& request) {
  if (auto waiter = defer(id))
    ports_.delegate(Type::kAdmin, std::string(request.json), std::move(*waiter));
}

}  // namespace leasehold::cluster
