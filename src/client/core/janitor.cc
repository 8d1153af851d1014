#include "client/core/janitor.h"

#include <system_error>

#include "client/core/round.h"
#include "client/core/unreached.h"

namespace leasehold::client {
namespace {

constexpr Duration kSoonestLook = 1ms;
constexpr Duration kIdleLookEvery = 2s;
// A release has no reply, so nothing else shows that its way is blocked.
constexpr Duration kConfirmAfter = 1s;
// Any request takes a node's releases along, and its reply confirms them.
struct Pings final : Conversation {
  bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& /*reply*/) override {}
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
};

}  // namespace

Janitor::~Janitor() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
  }
  executor_.stop();
  chores_.finish();
  std::vector<Endpoint*> nodes = core_.router.endpoints();
  // A node that was passed over as slow may owe grants, which are released as they come.
  std::erase_if(nodes, [now = boot_time()](Endpoint* node) {
    return (node->releases.empty() && !node->slow(now)) || node->suspect(now);
  });
  confirm(nodes, kShortestChore);
}

void Janitor::wake() {
  const Lock lock(mutex_);
  if (stopping_ || woken_) return;
  try {
    task_ ? task_->unpark() : void(task_ = executor_.start([this] { run(); }));
  } catch (const std::system_error&) {
    return;
  }
  woken_ = watching_ = running_ = true;
}

bool Janitor::running() {
  if (!running_) wake();
  return running_;
}

void Janitor::run() {
  chores_.begin(executor_);
  mutex_.lock();
  for (int quiet_looks = 0; !stopping_;) {
    if (std::exchange(woken_, false)) quiet_looks = 0;
    // Callers stop skipping their wake-ups one look before this task stops looking.
    watching_ = quiet_looks == 0;
    mutex_.unlock();
    const Chores::Outlook outlook = chores_.look(executor_);
    watch_for_cuts();
    const Duration later = std::min(tidy(), outlook.has_more ? kLookEvery : kNever);
    quiet_looks = later != kNever ? 0 : std::min(quiet_looks + 1, 2);
    const Duration usual = quiet_looks < 2 ? kLookEvery : kIdleLookEvery;
    rpc::Task::current()->park(
        std::min(outlook.next_due, boot_time() + std::clamp(later, kSoonestLook, usual)));
    mutex_.lock();
  }
  mutex_.unlock();
}

Duration Janitor::tidy() {
  const Time now = boot_time();
  Duration later = kNever;
  const std::shared_ptr<const Routes> routes = core_.router.current();
  for (Endpoint* node : core_.router.endpoints()) {
    later = std::min(later, node->tidy(now));
    if (!node->releases.has_unsent() && !node->releases.has_sent_before(now - kConfirmAfter))
      continue;
    later = std::min(later, kLookEvery);
    // Every client has releases for a node that has died, and would dial it at each look.
    const bool gone =
        routes && routes->map.cluster != 0 && !routes->lists(*node, node->incarnation());
    if ((gone && node->suspect(now)) || !releasing_.insert(node).second) continue;
    executor_.start([this, node] {
      confirm_releases(*node, boot_time() - kConfirmAfter);
      if (node->suspect(boot_time())) rpc::sleep(kLookEvery);
      releasing_.erase(node);
      if (node->releases.has_unsent()) wake();
    });
  }
  return later;
}

// With one copy, no other node can take a member's place.
void Janitor::watch_for_cuts() {
  const std::shared_ptr<const Routes> routes = core_.router.current();
  if (!routes || routes->map.copies < 2) return;
  const Time now = boot_time();
  for (size_t i = 0; i < routes->endpoints.size(); ++i) {
    Endpoint* const node = routes->endpoints[i];
    if (!(node->take_silence() || node->suspect(now)) || !routes->map.members[i].up ||
        !watched_.insert(node).second)
      continue;
    executor_.start([this, node] {
      watch_unreached(core_, *node);
      watched_.erase(node);
    });
  }
}

void Janitor::confirm_releases(Endpoint& node, Time cutoff) {
  confirm({{&node}}, kLongestChore);
  node.releases.send_again_from_before(cutoff);
}

void Janitor::confirm(std::span<Endpoint* const> nodes, Duration limit) {
  Call call = Call::in_background(core_, limit);
  Pings pings;
  Round round(call, pings);
  for (Endpoint* node : nodes) round.add(*node, 0);
  round.run();
}

}  // namespace leasehold::client
