#include "client/round.h"

#include "base/error.h"
#include "base/per_thread.h"

namespace leasehold::client {
namespace {

// How much to queue before sending. Rings take less, so that the node starts sooner.
constexpr uint64_t kSocketRefill = 512 * kKiB;
constexpr uint64_t kRingRefill = 32 * kKiB;

struct Scratch {
  std::vector<std::byte> bytes = std::vector<std::byte>(256 * kKiB);
};

}  // namespace

Error Reply::error() const {
  const Error error = wire::error_of(status, body);
  return error.code == Errc::kUnavailable
             ? fail(error.code, "{}: {}", endpoint.address(), error.message)
             : error;
}

void Round::add(Endpoint& endpoint, size_t item, Duration patience) {
  auto* exchange = std::find_if(exchanges_.begin(), exchanges_.end(),
                                [&](const Exchange& each) { return each.endpoint == &endpoint; });
  if (exchange == exchanges_.end()) exchange = &exchanges_.emplace_back(*this, endpoint);
  exchange->patience = exchange->items.empty() ? patience : std::min(exchange->patience, patience);
  exchange->items.push_back({item});
}

void Round::run() {
  if (exchanges_.empty()) return;
  absl::InlinedVector<Flow*, 8> flows;
  for (Exchange& exchange : exchanges_) flows.push_back(&exchange);
  drive(call_, flows);
  for (Exchange& exchange : exchanges_) exchange.report_failure();
  exchanges_.clear();
}

void Round::Exchange::report_failure() {
  if (!failure) return;
  round_->call_.note(*failure);
  for (size_t i = 0; i < items.size(); ++i) {
    if (!items[i].answered)
      round_->conversation_.on_failure(items[i].number, *failure, i < emitted_);
  }
}

std::optional<bool> Round::Exchange::advance(Time now) {
  const bool rings = lane->channel.rings() != nullptr;
  const size_t before = emitted_;
  while (emitted_ < items.size() && lane->out.size() < (rings ? kRingRefill : kSocketRefill)) {
    if (!round_->conversation_.emit(items[emitted_].number, emitted_ + 1, *lane)) break;
    ++emitted_;
  }
  const std::optional<size_t> sent = lane->out.flush(lane->channel);
  if (sent > 0 && !rings) return true;
  const std::optional<bool> received = receive(now);
  if (!received || (!sent && !*received)) return std::nullopt;
  return *received || sent > 0 || emitted_ > before;
}

std::optional<bool> Round::Exchange::receive(Time now) {
  std::array<std::byte, kKiB> spare;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  Scratch* const own = lane->segment ? nullptr : per_thread<Scratch>();
  const std::optional<Bytes> bytes =
      lane->channel.peek(own != nullptr ? MutableBytes(own->bytes) : spare);
  if (!bytes) return std::nullopt;
  for (Bytes rest = *bytes; !rest.empty();) {
    const std::optional<wire::Frame> frame = lane->frames.next(rest);
    if (lane->frames.oversized()) return std::nullopt;
    if (!frame) break;
    const size_t index = frame->header.id - 1;
    if (index >= items.size() || std::exchange(items[index].answered, true)) return std::nullopt;
    ++answered_;
    lane->unconfirmed.clear();
    round_->call_.core().router.note_epoch(*endpoint, frame->header.epoch);
    round_->conversation_.on_reply(items[index].number,
                                   {*endpoint, *lane, frame->header.status, frame->body, now});
  }
  lane->channel.consume(*bytes, bytes->size());
  return !bytes->empty();
}

Result<std::string> ask_frame(Call& call, Endpoint& endpoint, std::string_view frame) {
  struct Question final : Conversation {
    bool emit(size_t /*item*/, uint32_t /*id*/, Lane& lane) override {
      lane.out.text().append(frame);
      return true;
    }
    void on_reply(size_t /*item*/, const Reply& reply) override {
      answer = reply.status == wire::Status::kOk ? Result(std::string(reply.body))
                                                 : Result<std::string>(reply.error());
    }
    void on_failure(size_t /*item*/, const Error& error, bool /*sent*/) override { answer = error; }

    std::string_view frame;
    Result<std::string> answer;
  } question;
  question.frame = frame;
  Round round(call, question);
  round.add(endpoint, 0);
  round.run();
  return std::move(question.answer);
}

}  // namespace leasehold::client
