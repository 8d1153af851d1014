#include "client/flow.h"

#include <poll.h>

#include "base/error.h"
#include "client/connect.h"
#include "wire/spinner.h"

namespace leasehold::client {
namespace {

// A flow that has been silent this long gets its turns all the same, since it may have to renew.
constexpr Duration kAdvanceAfter = 10ms;
// Polling rings takes no system calls, so it can last as long as a whole batch does.
constexpr Duration kRingBudget = 1ms;
constexpr Duration kAskOthersAfter = 200ms;
constexpr Duration kAskOthersEvery = 160ms;  // On average.

void abort_flow(Flow& flow, Errc code, std::string_view why) {
  flow.failure = fail(code, "{}: {}", flow.endpoint->address(), why);
  if (code == Errc::kUnavailable) flow.endpoint->note_failure(boot_time());
  flow.endpoint->discard(std::move(flow.lane));
}

using Sockets = absl::InlinedVector<pollfd, 8>;

// Finds which flows can move, with one system call for all their sockets. Rings need none unless it
// is to `sleep` until one can.
void find_ready(const Call& call, std::span<Flow* const> flows, bool sleep, Time now,
                Sockets& sockets) {
  Duration wait = sleep ? kNever : 0s;
  bool any = false;
  for (size_t i = 0; i < flows.size(); ++i) {
    Flow& flow = *flows[i];
    sockets[i] = {.fd = -1};
    wire::Rings* rings = flow.lane ? flow.lane->channel.rings() : nullptr;
    if (!flow.lane || (rings != nullptr && !sleep)) continue;
    const bool sending = flow.sending();
    if (sleep) wait = std::min(wait, call.nap(now, flow.moved_at, flow.patience));
    if (rings != nullptr && !rings->prepare_to_sleep(true, sending)) wait = 0s;
    sockets[i] = {flow.lane->channel.fd(),
                  static_cast<int16_t>(sending && rings == nullptr ? POLLIN | POLLOUT : POLLIN)};
    any = true;
  }
  if (any) poll(sockets.data(), sockets.size(), static_cast<int>(wait / 1ms));
  for (size_t i = 0; sleep && i < flows.size(); ++i) {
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
  call.held_up();
  Router& router = call.core().router;
  if (Duration(call.random()) % kAskOthersEvery < call.nap(now, flow.moved_at, kNever))
    router.refresh(call, flow.endpoint);
  const std::shared_ptr<const Routes> routes = router.current();
  if (routes && routes->map.cluster != 0 && flow.role == wire::Role::kControl &&
      !routes->lists(*flow.endpoint, flow.lane->incarnation)) {
    abort_flow(flow, Errc::kUnavailable, "it has left the cluster");
  }
}

}  // namespace

void drive(Call& call, std::span<Flow* const> flows) {
  Time now = boot_time();
  connect(call, flows, now);
  for (Flow* flow : flows) flow->began_at = flow->moved_at = now;
  thread_local wire::Spinner spinner;
  const bool only_rings = std::all_of(flows.begin(), flows.end(), [](Flow* flow) {
    return flow->lane && flow->lane->channel.rings() != nullptr;
  });
  const Duration budget = only_rings ? kRingBudget : wire::Spinner::kBudget;
  Sockets sockets(flows.size(), {.revents = POLLOUT});
  for (;; now = boot_time()) {
    bool active = false;
    bool moved = false;
    for (size_t i = 0; i < flows.size(); ++i) {
      Flow* flow = flows[i];
      if (!flow->lane) continue;
      const bool ready = sockets[i].revents != 0 || flow->lane->channel.rings() != nullptr ||
                         now - flow->moved_at >= kAdvanceAfter;
      const std::optional<bool> step = ready ? flow->advance(now) : false;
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
      spinner.worked();
    }
    if (!active) break;
    const bool awake = moved || spinner.spin(now, budget);
    find_ready(call, flows, !awake, now, sockets);
  }
  if (!call.brief()) call.core().keeper.look_later();
}

}  // namespace leasehold::client
