#include "client/flow.h"

#include <poll.h>

#include "base/error.h"
#include "wire/spinner.h"

namespace leasehold::client {
namespace {

constexpr int kSleepMs = 20;
constexpr Duration kAskOthersAfter = 200ms;

void abort_flow(Flow& flow, Errc code, std::string_view why) {
  flow.failure = fail(code, "{}: {}", flow.endpoint->address(), why);
  if (code == Errc::kUnavailable) flow.endpoint->note_failure(boot_time());
  flow.endpoint->discard(std::move(flow.lane));
}

void connect(Call& call, Flow& flow, Time& now) {
  Result<std::unique_ptr<Lane>> lane =
      flow.endpoint->take(flow.role, now, std::max(call.deadline(), now + 20ms));
  if (!lane.ok() || (*lane)->used_at == Time(0)) now = boot_time();
  if (!lane.ok()) {
    flow.failure = lane.error();
    flow.endpoint->note_failure(now);
  } else if (flow.incarnation != 0 && flow.incarnation != (*lane)->incarnation) {
    flow.failure = fail(Errc::kLeaseInvalid, "{} has restarted", flow.endpoint->address());
    flow.endpoint->give_back(std::move(*lane), now);
  } else {
    flow.lane = std::move(*lane);
  }
}

void sleep_on(std::span<Flow* const> flows) {
  absl::InlinedVector<pollfd, 8> sockets;
  bool ready = false;
  for (Flow* flow : flows) {
    Lane* lane = flow->lane.get();
    wire::Rings* rings = lane != nullptr ? lane->channel.rings() : nullptr;
    const bool sending = lane != nullptr && !lane->out.empty();
    if (rings != nullptr) ready |= !rings->prepare_to_sleep(true, sending);
    sockets.push_back(
        {lane != nullptr ? lane->channel.fd() : -1,
         static_cast<int16_t>(sending && rings == nullptr ? POLLIN | POLLOUT : POLLIN)});
  }
  if (!ready) poll(sockets.data(), sockets.size(), kSleepMs);
  for (size_t i = 0; i < flows.size(); ++i) {
    Lane* lane = flows[i]->lane.get();
    if (lane == nullptr || lane->channel.rings() == nullptr) continue;
    lane->channel.rings()->cancel_sleep();
    if (sockets[i].revents == 0 || lane->channel.answer_doorbell()) continue;
    if (lane->channel.rings()->peek().value_or(Bytes()).empty())
      abort_flow(*flows[i], Errc::kUnavailable, "the connection was closed");
  }
}

void check_silence(Call& call, Flow& flow, Time now) {
  const Duration silence = now - flow.moved_at;
  if (call.interrupted(now)) return abort_flow(flow, Errc::kInterrupted, "interrupted");
  if (silence >= flow.patience || call.out_of_time(now, silence, flow.moved_at - flow.began_at))
    return abort_flow(flow, Errc::kUnavailable, "no answer");
  if (silence < kAskOthersAfter || call.brief()) return;
  Router& router = call.core().router;
  const std::shared_ptr<const Routes> routes = router.current();
  if (!routes || routes->map.cluster == 0) return;
  if (!routes->lists(*flow.endpoint, flow.lane->incarnation) && flow.role == wire::Role::kControl) {
    return abort_flow(flow, Errc::kUnavailable, "it has left the cluster");
  }
  if (call.random() % 8 == 0) router.refresh(call, flow.endpoint);
}

}  // namespace

void drive(Call& call, std::span<Flow* const> flows) {
  thread_local wire::Spinner spinner;
  Time now = boot_time();
  for (Flow* flow : flows) connect(call, *flow, now);
  for (Flow* flow : flows) flow->began_at = flow->moved_at = now;
  for (;; now = boot_time()) {
    bool active = false;
    bool moved = false;
    for (Flow* flow : flows) {
      if (!flow->lane) continue;
      const std::optional<bool> step = flow->advance(now);
      if (!step) {
        abort_flow(*flow, Errc::kUnavailable, "the connection was closed");
      } else if (flow->finished()) {
        flow->endpoint->give_back(std::move(flow->lane), now);
      } else if (call.interrupted(now) || (!*step && now - flow->moved_at > 1ms)) {
        check_silence(call, *flow, now);
      }
      if (step.value_or(false)) flow->moved_at = now;
      moved |= step.value_or(false);
      active |= flow->lane != nullptr;
    }
    if (moved) {
      call.bytes_moved(now);
      spinner.worked(now);
    } else if (active && !spinner.spin(now)) {
      sleep_on(flows);
    }
    if (!active) break;
  }
  if (!call.brief()) call.core().keeper.look_later();
}

}  // namespace leasehold::client
