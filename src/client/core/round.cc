#include "client/core/round.h"

#include "base/error.h"
#include "rpc/executor.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

namespace {

constexpr size_t kUsualNodes = 64;
constexpr size_t kWorthAPacket = 2 * kKiB;  // The node can begin on these while more are queued.

}  // namespace

Error Reply::error() const {
  const Error error = wire::error_of(status, body);
  return error.code == Errc::kUnavailable
             ? restate(error, "{}: {}", endpoint.address(), error.message)
             : error;
}

Round::Exchange& Round::exchange_with(Endpoint& endpoint) {
  auto* const known = std::ranges::find(exchanges_, &endpoint, &Exchange::endpoint);
  if (known != exchanges_.end()) return *known;
  if (exchanges_.size() == kFewKeys)
    exchanges_.reserve(std::min(call_.core().router.nodes(), kUsualNodes));
  return exchanges_.emplace_back(*this, endpoint);
}

void Round::add(Endpoint& endpoint, size_t item, Duration silence_timeout) {
  Exchange& exchange = exchange_with(endpoint);
  exchange.bytes += conversation_.value_size(item);
  exchange.upload |= rpc::Task::current() != nullptr && conversation_.is_upload(item);
  exchange.silence_timeout = std::min(exchange.silence_timeout, silence_timeout);
  exchange.items.push_back({.number = static_cast<uint32_t>(item)});
}

void Round::run() {
  if (exchanges_.empty()) return;
  {
    Driver driver(call_);
    begin(driver);
    driver.run();
  }
  end();
}

void Round::begin(Driver& driver, bool is_second_try) {
  absl::InlinedVector<Flow*, kUsualNodes> flows;
  const rpc::Effect effect = conversation_.effect();
  const bool parked = conversation_.parked();
  const bool queues = conversation_.queues();
  bool has_values = false;
  for (Exchange& exchange : exchanges_) {
    exchange.effect = effect;
    exchange.parked = parked;
    exchange.queues = queues;
    exchange.is_extra = is_second_try;
    has_values |= exchange.bytes > 0;
    flows.push_back(&exchange);
  }
  // A batch ends with its largest part, which can be copied down its chain while the rest is sent.
  if (has_values) {
    std::ranges::sort(flows, {}, [](const Flow* flow) {
      return std::pair(~static_cast<const Exchange*>(flow)->bytes, flow);
    });
  }
  driver.add(flows);
}

bool Round::over() const {
  return std::ranges::all_of(exchanges_,
                             [](const Exchange& each) { return each.stream == nullptr; });
}

void Round::end() {
  for (Exchange& exchange : exchanges_) {
    if (exchange.failure) exchange.report_failure();
  }
  exchanges_.clear();
}

bool Round::has_failures() const { return std::ranges::any_of(exchanges_, &Exchange::has_failed); }

void Round::report_failures() {
  for (Exchange& exchange : exchanges_) {
    if (!exchange.has_failed()) continue;
    exchange.report_failure();
    exchange.failure.reset();
  }
}

void Round::Exchange::report_failure() {
  round_->call_.note(*failure);
  for (size_t i = 0; i < items.size(); ++i) {
    if (!items[i].answered)
      round_->conversation_.on_failure(items[i].number, *failure,
                                       i < emitted_ + (id_ != 0 ? 1 : 0));
  }
}

std::optional<bool> Round::Exchange::advance(Time now) {
  rpc::Connection& connection = stream->connection;
  if (!sending()) return false;
  connection.await_output(*this);
  if (!connection.has_room() || !connection.take_turn(*this)) return false;
  if (emitted_ == 0 && id_ == 0) releases = stream->add_releases();
  round_->company_ = items.size();
  round_->now_ = stream->queued_at = now;
  // Half a request could be given up only by closing the connection under other calls.
  const bool whole = signal->task != nullptr && !upload;
  while (sending() && !failure && (connection.has_room() || (id_ != 0 && whole))) {
    if (id_ == 0) id_ = connection.submit(*this, emitted_);
    if (!round_->conversation_.emit(items[emitted_].number, id_, *stream)) continue;
    id_ = 0;
    ++emitted_;
  }
  queued_to = stream->out.sent() + stream->out.size();
  if (id_ == 0 && !upload) connection.end_turn();
  // The lookups of tasks that run in one turn share a packet, which their executor sends.
  const bool may_share = effect == rpc::Effect::kLease && signal->task != nullptr &&
                         signal->task->is_followed() && stream->out.size() < kWorthAPacket;
  if (!may_share) connection.flush(now);
  return true;
}

void Round::Exchange::withdraw() {
  for (size_t i = 0; i < items.size(); ++i) {
    const Question* const undo = round_->conversation_.undo(items[i].number);
    if (undo == nullptr || items[i].answered) continue;
    undo->emit(stream->connection.submit(*this, i), *stream);
  }
}

void Round::Exchange::on_reply(uint32_t number, const wire::Frame& frame, Time now) {
  items[number].answered = true;
  ++answered_;
  round_->call_.core().router.note_epoch(*stream->endpoint, frame.header.epoch);
  round_->conversation_.on_reply(
      items[number].number, {*stream->endpoint, *stream, frame.header.status, frame.body, now});
  if (parked) wake();
}

rpc::Effect effect_of(wire::Type request) {
  using enum wire::Type;
  if (request == kRenew) return rpc::Effect::kLease;
  const bool only_asks =
      request == kMap || request == kPing || request == kStats || request == wire::Inspect::kType;
  return only_asks ? rpc::Effect::kNone : rpc::Effect::kLasting;
}

void Question::emit(uint32_t id, Stream& stream) const {
  wire::Encoder{stream.out.text()}(
      wire::Header{.size = static_cast<uint32_t>(body.size()), .type = type, .id = id});
  stream.out.text().append(body);
}

Result<std::string> ask(Call& call, Endpoint& endpoint, const Question& question,
                        const Question* undo) {
  struct Asking final : Conversation {
    bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
      question->emit(id, stream);
      return true;
    }
    void on_reply(size_t /*item*/, const Reply& reply) override {
      answer = reply.status == wire::Status::kOk ? Result(std::string(reply.body))
                                                 : Result<std::string>(reply.error());
    }
    void on_failure(size_t /*item*/, const Error& error, bool /*sent*/) override { answer = error; }
    rpc::Effect effect() const override {
      return undoing == question ? rpc::Effect::kNone : effect_of(question->type);
    }
    const Question* undo(size_t /*item*/) const override { return undoing; }

    const Question* question = nullptr;
    const Question* undoing = nullptr;
    Result<std::string> answer;
  } asking;
  asking.question = &question;
  asking.undoing = undo;
  Round round(call, asking);
  round.add(endpoint, 0);
  round.run();
  return std::move(asking.answer);
}

void clean_up(Call& call, Endpoint& endpoint, const Question& request) {
  (void)ask(call, endpoint, request, &request);
}

}  // namespace leasehold::client
