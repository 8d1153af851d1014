#include "client/mirrors/swarm.h"

#include "base/error.h"
#include "rpc/executor.h"

namespace leasehold::client {
namespace {

constexpr int kFeedersTried = 3;
// Most pieces on their way wait for a feeder. On a slow link none would, and so many transfers
// would starve the node's own connections. So there are fewer while each gets under 5 Mbit/s.
constexpr Duration kSlowByte = 1600ns;
constexpr Duration kLeastSlow = 200ms;
constexpr Duration kLeastTimeout = 600ms;
constexpr Duration kLongestQueue = 5s;
constexpr int kTimeoutFactor = 4;
constexpr Duration kAnswerTime = 2s;  // The object's node answers within half of this.

// Waits for a free feeder. 0 is the object itself, and empty means that its node did not say.
std::optional<NodeId> ask_for_feeder(Call& call, Endpoint& node, const wire::AskFeeder& request) {
  for (;;) {
    const auto advice = consult(call, node, request, kAnswerTime);
    if (advice.status == wire::Status::kOk) return advice.body.node;
    if (advice.status != wire::Status::kBusy || call.remaining() <= 0s ||
        boot_time() > call.started() + kLongestQueue)
      return std::nullopt;
  }
}

Endpoint* sound_node(const Routes& routes, NodeId id) {
  const std::optional<uint16_t> i = routes.map.find(id);
  const bool sound = i && routes.map.members[*i].up && !routes.endpoints[*i]->suspect(boot_time());
  return sound ? routes.endpoints[*i] : nullptr;
}

}  // namespace

Duration Swarm::silence_timeout() const {
  return std::max(kLeastTimeout, kTimeoutFactor * usual_time_);
}

void Swarm::note_time(Duration taken) { usual_time_ = (7 * usual_time_ + taken) / 8; }

Result<> Swarm::in_turn(Call& call, uint64_t bytes, absl::FunctionRef<Result<>()> transfer) {
  const auto own = queue_.insert(queue_.end(), rpc::Task::current());
  const auto may_begin = [&] { return transfers_ < most_transfers_ && own == queue_.begin(); };
  const auto wake_next = [&] { queue_.empty() ? void() : queue_.front()->unpark(); };
  const Time until = call.brief() ? call.deadline() : kNever;
  while (!may_begin() && boot_time() < until && !call.interrupted(boot_time())) (*own)->park(until);
  const bool begins = may_begin();
  queue_.erase(own);
  wake_next();
  if (call.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
  if (!begins) return Error{Errc::kUnavailable, "this host's link was not free in time"};
  const Time begun = boot_time();
  call.progressed(begun);
  ++transfers_;
  Result<> result = transfer();
  const bool slow =
      boot_time() - begun > std::max(kLeastSlow, static_cast<int64_t>(bytes) * kSlowByte);
  if (slow) {
    most_transfers_ = std::max(most_transfers_ * 0.9, 1.0);
  } else if (transfers_ >= most_transfers_) {
    most_transfers_ += 0.5;
  }
  --transfers_;
  wake_next();
  return result;
}

bool Swarm::read_feeder(Call& call, NodeId feeder, Piece& piece, MutableBytes bytes) {
  const auto read = [&]() -> Result<> {
    Endpoint* node = sound_node(*call.core().router.current(), feeder);
    Call brief = call.briefly(silence_timeout());
    const std::shared_ptr<Holding> mirror =
        node != nullptr ? find_remote_mirror(brief, *node, piece) : nullptr;
    if (!mirror) return Error{Errc::kUnavailable, "the feeder has no mirror"};
    Result<> result = read_range(brief, *mirror, bytes);
    note_time(boot_time() - brief.started());
    return result;
  };
  return in_turn(call, bytes.size(), read).ok();
}

Result<bool> Swarm::fetch(Call& call, const Home& home, Piece& piece, MutableBytes bytes) {
  Endpoint& tracker = piece.origin().endpoint;
  std::optional<NodeId> feeder;
  bool fed = false;
  for (int tried = 0; tried < kFeedersTried && !fed && call.remaining() > 0s; ++tried) {
    feeder = ask_for_feeder(call, tracker, {piece.id(), home.id(), feeder.value_or(0)});
    if (feeder.value_or(0) == 0) break;
    fed = read_feeder(call, *feeder, piece, bytes);
  }
  Result<> read;
  if (!fed && call.brief() && call.remaining() <= 0s) {
    read = Error{Errc::kUnavailable, "no feeder was free in time"};
  } else if (!fed) {
    read = in_turn(call, bytes.size(), [&] { return piece.read_origin(call, bytes); });
  }
  // Even a call that is out of time or interrupted ends its claim, since others wait for that.
  Call last = Call::in_background(call.core(), kLongestQueue);
  const bool stored = read.ok() && home.fill(last, piece, bytes);
  if (!stored) home.give_up(last, piece);
  LH_TRY(read);
  if (feeder)
    consult(last, tracker, wire::EndFeed{piece.id(), home.id(), stored && offers_}, kAnswerTime);
  return stored;
}

}  // namespace leasehold::client
