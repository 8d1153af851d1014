#include "client/writes/depositor.h"

#include "base/probe.h"
#include "rpc/connection.h"

namespace leasehold::client {
namespace {

constexpr uint64_t kWorthASend = 256 * kKiB;  // As much as a node reads in a turn.
constexpr Duration kOverdue = 100ms;
constexpr Duration kTimeToLeave = 5ms;

}  // namespace

Depositor::~Depositor() {
  if (call_.core().inherited()) return;  // The connections are the parent's.
  for (Lane& lane : lanes_) lane.conclude(boot_time());
}

auto Depositor::lane_to(Endpoint& node) -> Lane& {
  auto lane = std::ranges::find(lanes_, &node, &Flow::endpoint);
  if (lane == lanes_.end()) {
    lane = lanes_.emplace(lane, node);
    Flow* const flow = &*lane;
    driver_.add({&flow, 1});
  }
  ++lane->expected_;
  return *lane;
}

void Depositor::see_off() {
  const auto has_queued = [](const Lane& lane) {
    return lane.is_open() && lane.queued_to > lane.stream->out.sent();
  };
  if (std::ranges::none_of(lanes_, has_queued)) return;
  const Time now = boot_time();
  for (Lane& lane : lanes_) lane.conclude(now);
  driver_.run([&] { return std::ranges::none_of(lanes_, has_queued); }, now + kTimeToLeave);
}

bool Depositor::Lane::is_open() const {
  return stream != nullptr && !failure && stream->state == Stream::State::kOpen;
}

// Behind a backlog, a value is there sooner by the chain, whose link many writers share in order.
bool Depositor::Lane::takes_more(Time now) const {
  return is_open() && stream->connection.has_turn_free() && stream->out.size() < kWorthASend &&
         (stream->replies_due == 0 || now - stream->silent_since < kOverdue);
}

wire::Deposited Depositor::Lane::send(const wire::Deposit& deposit, const PutItem& item, Time now) {
  const bool leaves = takes_more(now);
  if (leaves) {
    wire::OutQueue& out = stream->out;
    wire::append_request(out.text(), 0, deposit);
    out.borrow(item.header, true);
    out.borrow(item.data, true);
    for (const Bytes part : item.rest) out.borrow(part, true);
    wire::Encoder{out.text()}(uint32_t{0});
    lends_pages_ = true;
    queued_to = out.sent() + out.size();
    if (expected_ > 1 && out.size() >= kWorthASend) stream->connection.flush(now);
  } else {
    LH_PROBE("deposit.left_to_the_chain");
  }
  if (--expected_ == 0) conclude(now);
  using enum wire::Deposited;
  return !leaves ? kNo : expected_ > 0 ? kWithMoreToCome : kYes;
}

void Depositor::Lane::take_back(uint64_t id, std::string_view key) {
  if (queued_to == 0 || !is_open() || !stream->connection.has_turn_free()) return;
  LH_PROBE("deposit.taken_back");
  wire::append_request(stream->out.text(), 0, wire::Deposit{id, key});
  wire::Encoder{stream->out.text()}(uint32_t{0});
}

// A connection uses its pages again once it is owed no reply, so a ping follows the values. If
// another call is in the midst of a request, that one's reply does as well.
void Depositor::Lane::conclude(Time now) {
  expected_ = 0;
  if (!std::exchange(lends_pages_, false) || !is_open()) return;
  rpc::Connection& connection = stream->connection;
  moved_at = now;
  if (connection.has_turn_free())
    wire::append_request(stream->out.text(), connection.submit(*this, 0), wire::Ping{});
  connection.flush(now);
}

}  // namespace leasehold::client
