#include "client/connect.h"

#include <poll.h>

#include "base/error.h"

namespace leasehold::client {
namespace {

// How long a node may be silent before the call looks at the map, or at another copy.
constexpr Duration kDialPatience = 500ms;

struct Dialling {
  Flow* flow;
  std::unique_ptr<Dial> dial;  // Null once the flow has a lane or a failure.
};

void give_lane(Flow& flow, std::unique_ptr<Lane> lane, Time now) {
  if (flow.incarnation != 0 && flow.incarnation != lane->incarnation) {
    flow.failure = fail(Errc::kLeaseInvalid, "{} has restarted", flow.endpoint->address());
    flow.endpoint->give_back(std::move(lane), now);
  } else {
    flow.lane = std::move(lane);
  }
}

void give_up(Flow& flow, const Error& why, Time now) {
  flow.failure = fail(why.code, "cannot connect to {}: {}", flow.endpoint->address(), why.message);
  if (why.code != Errc::kInterrupted) flow.endpoint->note_failure(now);
}

void advance(Dialling& each, Time now) {
  Result<std::unique_ptr<Lane>> lane = each.flow->endpoint->advance(*each.dial, now);
  if (lane.ok() && !*lane) return;
  each.dial.reset();
  lane.ok() ? give_lane(*each.flow, *std::move(lane), now) : give_up(*each.flow, lane.error(), now);
}

void stop_waiting(Dialling& each, const Error& why, Time now) {
  each.flow->endpoint->set_aside(std::move(each.dial));
  give_up(*each.flow, why, now);
}

void finish_dials(Call& call, std::vector<Dialling> waiting) {
  const Time began = boot_time();
  const Time deadline = std::max(call.deadline(), began + 20ms);
  std::vector<pollfd> sockets;
  const auto silent_since = [&](const Dial& dial) { return std::max(began, dial.moved_at()); };
  for (Time now = began; !waiting.empty();) {
    sockets.clear();
    Duration sleep = kNever;
    for (const Dialling& each : waiting) {
      sockets.push_back({each.dial->fd(), POLLIN});
      sleep = std::min(sleep, call.nap(now, silent_since(*each.dial), kDialPatience));
    }
    poll(sockets.data(), sockets.size(), static_cast<int>(sleep / 1ms));
    now = boot_time();
    for (size_t i = 0; i < waiting.size(); ++i) {
      Dialling& each = waiting[i];
      if (sockets[i].revents != 0) {
        advance(each, now);
      } else if (call.interrupted(now)) {
        stop_waiting(each, {Errc::kInterrupted, "interrupted"}, now);
      }
      if (each.dial && now >= std::min(deadline, silent_since(*each.dial) + kDialPatience))
        stop_waiting(each, {Errc::kUnavailable, "no answer"}, now);
    }
    std::erase_if(waiting, [](const Dialling& each) { return !each.dial; });
  }
}

}  // namespace

void connect(Call& call, std::span<Flow* const> flows, Time& now) {
  std::vector<Dialling> waiting;
  for (Flow* flow : flows) {
    if (std::unique_ptr<Lane> lane = flow->endpoint->take(flow->role, now)) {
      give_lane(*flow, std::move(lane), now);
      continue;
    }
    Result<std::unique_ptr<Dial>> dial = flow->endpoint->dial(flow->role, now);
    now = boot_time();
    dial.ok() ? waiting.push_back({flow, *std::move(dial)}) : give_up(*flow, dial.error(), now);
  }
  if (waiting.empty()) return;
  finish_dials(call, std::move(waiting));
  now = boot_time();
}

}  // namespace leasehold::client
