#include "client/round.h"

#include "base/error.h"
#include "rpc/executor.h"

namespace leasehold::client {

using rpc::Route;

Error Reply::error() const {
  const Error error = wire::error_of(status, body);
  return error.code == Errc::kUnavailable
             ? fail(error.code, "{}: {}", endpoint.address(), error.message)
             : error;
}

void Round::add(Endpoint& endpoint, size_t item, Duration silence_timeout) {
  const Route route = conversation_.suits_agent(item) ? Route::kOwnIfOpen : Route::kOwn;
  auto* exchange = std::find_if(exchanges_.begin(), exchanges_.end(), [&](const Exchange& each) {
    return each.endpoint == &endpoint && each.route == route;
  });
  if (exchange == exchanges_.end()) exchange = &exchanges_.emplace_back(*this, endpoint);
  exchange->route = route;
  exchange->upload |= rpc::Task::current() != nullptr && conversation_.is_upload(item);
  exchange->silence_timeout = exchange->items.empty()
                                  ? silence_timeout
                                  : std::min(exchange->silence_timeout, silence_timeout);
  exchange->items.push_back({item});
}

void Round::run() {
  if (exchanges_.empty()) return;
  {
    Driver driver(call_);
    begin(driver);
    driver.run([] { return false; });
  }
  end();
}

void Round::begin(Driver& driver) {
  size_t nodes = 0;
  size_t items = 0;
  for (const Exchange& exchange : exchanges_) {
    if (exchange.route == Route::kOwn) continue;
    ++nodes;
    items += exchange.items.size();
  }
  const bool thin = nodes >= kFewestNodesForAgent && items <= kMostItemsEachForAgent * nodes;
  absl::InlinedVector<Flow*, 8> flows;
  for (Exchange& exchange : exchanges_) {
    exchange.effect = conversation_.effect();
    exchange.parked = conversation_.parked();
    exchange.queues = conversation_.queues();
    if (conversation_.follows_leases() ? exchange.endpoint->leases_by_agent()
                                       : thin && exchange.route != Route::kOwn)
      exchange.route = Route::kAgent;
    flows.push_back(&exchange);
  }
  driver.add(flows);
}

bool Round::over() const {
  return std::ranges::all_of(exchanges_,
                             [](const Exchange& each) { return each.stream == nullptr; });
}

void Round::end() {
  for (Exchange& exchange : exchanges_) exchange.report_failure();
  exchanges_.clear();
}

void Round::Exchange::report_failure() {
  if (!failure) return;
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
  round_->now_ = now;
  // Half a request could be given up only by closing the connection under other calls.
  const bool whole = connection.is_shared() || (signal->task != nullptr && !upload);
  while (sending() && !failure && (connection.has_room() || (id_ != 0 && whole))) {
    if (id_ == 0) id_ = connection.begin_request(*this, emitted_);
    if (!round_->conversation_.emit(items[emitted_].number, id_, *stream)) continue;
    connection.end_frames();
    id_ = 0;
    ++emitted_;
  }
  queued_to = stream->out.sent() + stream->out.size();
  if (id_ == 0 && !upload) connection.end_turn();
  // The agent's requests leave together, at the reactor's next turn.
  if (!connection.is_shared()) connection.flush(now);
  return true;
}

void Round::Exchange::withdraw() {
  for (size_t i = 0; i < items.size(); ++i) {
    const Question* const undo = round_->conversation_.undo(items[i].number);
    if (undo == nullptr || items[i].answered) continue;
    undo->emit(stream->connection.begin_request(*this, i), *stream);
    stream->connection.end_frames();
  }
}

void Round::Exchange::on_reply(uint32_t number, const wire::Frame& frame, Time now) {
  items[number].answered = true;
  ++answered_;
  round_->call_.core().router.note_epoch(*endpoint, frame.header.epoch);
  round_->conversation_.on_reply(items[number].number,
                                 {*endpoint, *stream, frame.header.status, frame.body, now});
  if (parked) wake();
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
    // Giving up a mere question must not cost the connection, where grants may yet come.
    rpc::Effect effect() const override {
      using enum wire::Type;
      const wire::Type type = question->type;
      if (type == kRenew) return rpc::Effect::kLease;
      const bool harmless = type == kMap || type == kPing || type == kStats || undoing == question;
      return harmless ? rpc::Effect::kNone : rpc::Effect::kLasting;
    }
    bool suits_agent(size_t /*item*/) const override {
      return question->type == wire::Type::kMap || question->type == wire::Type::kPing;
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
