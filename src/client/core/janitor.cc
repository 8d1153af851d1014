#include "client/core/janitor.h"

#include <system_error>

#include "client/core/round.h"
#include "client/core/unreached.h"

namespace leasehold::client {
namespace {

constexpr Duration kSoonestLook = 1ms;
constexpr Duration kLookWhileInUse = 1s;
constexpr Duration kLookAtSegmentsEvery = 2s;  // At those whose connection has closed.
// A release has no reply, so nothing else shows that its way is blocked.
constexpr Duration kConfirmAfter = 1s;
// A client that misses more nodes than this is more likely starved itself, and would add to that.
constexpr size_t kMostWatched = 8;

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
    state_ = State::kAsleep;
    return;
  }
  woken_ = running_ = true;
}

bool Janitor::running() {
  if (!running_) wake();
  return running_;
}

void Janitor::run() {
  chores_.begin(executor_);
  mutex_.lock();
  while (!stopping_) {
    woken_ = false;
    const bool was_called = state_.exchange(State::kWatching) == State::kCalled;
    mutex_.unlock();
    const Time next_chore = chores_.look(executor_);
    watch_for_cuts();
    const Duration later = tidy();
    const Time now = boot_time();
    const Time due =
        later == kNever ? next_chore : std::min(next_chore, now + std::max(later, kSoonestLook));
    State unchanged = State::kWatching;
    const bool is_idle = !was_called && due > now + kLookWhileInUse &&
                         state_.compare_exchange_strong(unchanged, State::kAsleep);
    is_idle ? sleep_until(due) : rpc::Task::current()->park(std::min(due, now + kLookWhileInUse));
    mutex_.lock();
  }
  mutex_.unlock();
}

// A node that ends hangs up, and its segment must then go.
void Janitor::sleep_until(Time due) {
  std::vector<pollfd> hang_ups;
  for (Endpoint* node : core_.router.endpoints()) {
    if (const int socket = node->pool(wire::Role::kControl).socket_of_rings(); socket >= 0) {
      hang_ups.push_back({.fd = socket});
    } else if (node->has_segment()) {
      due = std::min(due, boot_time() + kLookAtSegmentsEvery);
    }
  }
  rpc::Task::current()->park_on(hang_ups, due);
}

Duration Janitor::tidy() {
  const Time now = boot_time();
  Duration later = kNever;
  for (Endpoint* node : core_.router.endpoints()) {
    later = std::min(later, node->tidy(now));
    later = std::min(later, send_releases(*node, now));
  }
  return later;
}

Duration Janitor::send_releases(Endpoint& node, Time now) {
  if (node.releases.empty()) return kNever;
  if (!node.releases.has_unsent() && !node.releases.has_sent_before(now - kConfirmAfter))
    return kConfirmAfter;
  // Every client has releases for a node that has died, and would dial it at each look.
  const std::shared_ptr<const Routes> routes = core_.router.current();
  const bool gone = routes && routes->map.cluster != 0 && !routes->lists(node, node.incarnation());
  if (gone && node.suspect(now)) return kConfirmAfter;
  if (!releasing_.insert(&node).second) return kConfirmAfter;
  executor_.start([this, &node] {
    const bool is_confirmed = confirm_releases(node, boot_time() - kConfirmAfter);
    if (!is_confirmed) rpc::sleep(kLookEvery);
    releasing_.erase(&node);
    if (node.releases.has_unsent()) wake();
  });
  return kConfirmAfter;
}

// With one copy, no other node can take a member's place.
void Janitor::watch_for_cuts() {
  const std::shared_ptr<const Routes> routes = core_.router.current();
  if (!routes || routes->map.copies < 2) return;
  const Time now = boot_time();
  const size_t members = routes->endpoints.size();
  for (size_t step = 0; step < members && watched_.size() < kMostWatched; ++step) {
    const size_t i = (core_.salt % members + step) % members;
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

bool Janitor::confirm_releases(Endpoint& node, Time cutoff) {
  Call call = Call::in_background(core_, kLongestChore);
  const bool is_answered = ask(call, node, wire::Ping{}).ok();
  node.releases.send_again_from_before(cutoff);
  return is_answered;
}

void Janitor::confirm(std::span<Endpoint* const> nodes, Duration limit) {
  Call call = Call::in_background(core_, limit);
  Pings pings;
  Round round(call, pings);
  for (Endpoint* node : nodes) round.add(*node, 0);
  round.run();
}

}  // namespace leasehold::client
