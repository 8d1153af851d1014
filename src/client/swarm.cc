#include "client/swarm.h"

#include "base/error.h"

namespace leasehold::client {
namespace {

constexpr int kFeedersTried = 3;
constexpr Duration kLeastTimeout = 600ms;
constexpr Duration kLongestQueue = 5s;
constexpr int kTimeoutFactor = 4;
constexpr Duration kAnswerTime = 2s;  // The object's node answers within half of this.

// Waits for a free feeder. 0 is the object itself, and empty means that its node did not say.
std::optional<NodeId> ask_for_feeder(Call& call, Endpoint& node, const wire::AskFeeder& request) {
  for (;;) {
    const Advice advice = consult(call, node, request, kAnswerTime);
    if (advice.status == wire::Status::kOk) return advice.outcome.version;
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

bool Swarm::read_feeder(Call& call, NodeId feeder, Piece& piece, MutableBytes bytes) {
  Endpoint* node = sound_node(*call.core().router.current(), feeder);
  if (node == nullptr) return false;
  Call brief = call.briefly(silence_timeout());
  const std::shared_ptr<Holding> mirror = find_remote_mirror(brief, *node, piece);
  const bool read = mirror && read_range(brief, *mirror, bytes).ok();
  if (mirror) note_time(boot_time() - brief.started());
  return read;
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
    read = piece.read_origin(call, bytes);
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
