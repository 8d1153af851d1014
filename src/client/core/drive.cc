#include "client/core/drive.h"

#include "base/error.h"
#include "client/core/janitor.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "rpc/executor.h"

namespace leasehold::client {
namespace {

// A fetch that has been silent this long gets its turns all the same, since it may have to renew.
constexpr Duration kAdvanceAfter = 10ms;
// How long a node may take over each step of a handshake before the call looks at the map.
constexpr Duration kDialTimeout = 500ms;
constexpr Duration kLeastDialTimeout = 50ms;
constexpr Duration kStalledAfter = 200ms;
constexpr Duration kFairTime = 200ms;
constexpr Duration kAskOthersAfter = 200ms;
constexpr Duration kAskOthersEvery = 160ms;  // On average.
constexpr int kLooksInASilence = 12;         // So they grow rarer once a failover is overdue.
constexpr Duration kLongestFailover = 2s;
constexpr Duration kAskOthersWhileParked = 2s;
constexpr Duration kDoubtReachAfter = 1s;
constexpr size_t kWitnesses = 3;

bool is_open(const Flow& flow) { return flow.stream->state == Stream::State::kOpen; }

bool is_over(const Flow& flow) {
  return flow.failure || (flow.stream->state != Stream::State::kOpening && flow.finished());
}

bool is_fetch(const Flow& flow) { return flow.role == wire::Role::kFetch; }

// A fetch has no other node to turn to, and its failure fails a read under a live lease.
Duration timeout_when_calm(const Flow& flow) {
  if (is_open(flow)) return flow.silence_timeout;
  if (is_fetch(flow)) return flow.stream->connection.resolving() ? kNever : flow.silence_timeout;
  return std::clamp(flow.silence_timeout, kLeastDialTimeout, kDialTimeout);
}

Duration timeout_of(const Flow& flow) {
  const Duration timeout = timeout_when_calm(flow);
  return timeout == kNever ? kNever : timeout + flow.allowance;
}

bool is_due(const Flow& flow, Time now) {
  return is_open(flow) && !is_over(flow) &&
         (flow.ready || (is_fetch(flow) && now - flow.moved_at >= kAdvanceAfter));
}

// An answer that was only slow to come is none, and earns its call no more time.
bool is_long_transfer(const Flow& flow) {
  const bool is_sending = flow.queued_to > (flow.sending() ? 0 : flow.stream->out.sent());
  return flow.moved_at - flow.began_at > kAdvanceAfter && (is_fetch(flow) || is_sending);
}

// Thousands of fetches may be in line for a connection. Each is woken when its turn comes.
Duration nap_for(const Call& call, const Flow& flow, Time now) {
  const bool in_line = is_fetch(flow) && is_open(flow) && flow.held_up && flow.sending();
  return in_line ? call.nap(now, flow.began_at, kNever)
                 : call.nap(now, flow.moved_at, timeout_of(flow));
}

// An interrupted call still sends what fits of these, and waits for no reply.
bool may_be_cleaning_up(const Flow& flow) {
  return flow.effect != rpc::Effect::kLease && !flow.exclusive();
}

// No write may leave after its call has ended, and to take one back would close the connection
// under other tasks. So an interrupted task lets out what it has queued.
bool is_draining(const Flow& flow, Time now) {
  return flow.signal->task != nullptr && flow.effect == rpc::Effect::kLasting && !flow.upload &&
         flow.role == wire::Role::kControl && flow.queued_to > flow.stream->out.sent() &&
         now - flow.stream->connection.moved_at(flow) < kStalledAfter;
}

void attach_again(rpc::Reactor& reactor, Flow& flow, Time now) {
  flow.stream->connection.detach(flow, now);
  flow.failure.reset();
  flow.endpoint->attach(reactor, flow, now);
  reactor.probe(now);
}

void give_up(Flow& flow, Errc code, std::string_view why) {
  flow.failure = fail(code, "{}{}: {}", is_open(flow) ? "" : "cannot connect to ",
                      flow.endpoint->address(), why);
  // A head that leaves a write unanswered may only be waiting for a later copy.
  const bool is_write = flow.effect == rpc::Effect::kLasting && is_open(flow);
  if (code == Errc::kUnavailable && !is_fetch(flow) && !is_write)
    flow.endpoint->budget.note_waste(*flow.failure);
}

// A fetch follows a grant, which its node has just given.
bool is_within_budget(Call& call, Flow& flow, Time now) {
  if (is_fetch(flow) || !(flow.is_extra || call.is_extra())) return true;
  Endpoint& node = *flow.endpoint;
  const Result<> admitted = node.budget.admit(flow.allowance, call.random(), now);
  if (admitted.ok()) return true;
  flow.failure = admitted.error();
  if (node.suspect(now)) node.note_failure(now);
  return false;
}

void note_answer(Call& call, const Flow& flow, Time now) {
  call.core().timeouts.note_answer(flow, now);
  flow.endpoint->budget.note_answer(flow.longest_wait);
  if (flow.effect == rpc::Effect::kLasting || !flow.is_prompt()) return;
  flow.endpoint->waits.note(flow.moved_at - flow.began_at, now);
  if (flow.endpoint->was_slow_last() && flow.longest_wait <= call.core().hedging.after(now))
    flow.endpoint->note_timely_answer();
}

void note_failure(Flow& flow, std::string_view why, Time now) {
  give_up(flow, Errc::kUnavailable, why);
  flow.silence_timeout < kDialTimeout ? flow.endpoint->note_slow(now)
                                      : flow.endpoint->note_failure(now);
}

void advance(Flow& flow, Time now) {
  flow.ready = false;
  if (flow.incarnation != 0 && flow.incarnation != flow.stream->incarnation) {
    flow.failure = fail(Errc::kLeaseInvalid, "{} has restarted", flow.endpoint->address());
    return;
  }
  const std::optional<bool> moved = flow.advance(now);
  if (!moved) return note_failure(flow, "the connection was closed", now);
  if (*moved) flow.moved_at = now;
}

// The map may know why.
void ask_others(Call& call, Flow& flow, Time now) {
  call.held_up();
  Router& router = call.core().router;
  const Duration overdue = now - flow.moved_at - flow.allowance;
  if (!flow.parked && overdue >= kDoubtReachAfter) {
    flow.endpoint->note_silence();
    call.core().part<Janitor>().wake();
  }
  const Duration every = flow.parked || call.is_unhurried()
                             ? kAskOthersWhileParked
                             : std::max(kAskOthersEvery, overdue / kLooksInASilence);
  const bool may_have_failed =
      overdue >= kAskOthersAfter ||
      (now - flow.moved_at < kLongestFailover &&
       now - flow.moved_at >= kAskOthersAfter + call.core().timeouts.recent_allowance(now));
  if (may_have_failed && Duration(call.random()) % every < call.nap(now, flow.moved_at, kNever))
    router.refresh(call, flow.endpoint);
  const std::shared_ptr<const Routes> routes = router.current();
  // A node that has left still serves fetches, and with one copy no other can.
  const bool has_recourse = flow.role == wire::Role::kControl || flow.silence_timeout != kNever;
  if (routes && routes->map.cluster != 0 && has_recourse && !is_over(flow) &&
      !routes->lists(*flow.endpoint, is_open(flow) ? flow.stream->incarnation : flow.incarnation)) {
    note_failure(flow, "it has left the cluster", now);
    if (is_fetch(flow)) flow.failure->code = Errc::kLeaseInvalid;  // Not retried.
  } else if (flow.effect == rpc::Effect::kLasting && !flow.parked && !is_over(flow) &&
             now - flow.moved_at >= kDoubtReachAfter &&
             flow.endpoint->stopped_heading_since(flow.began_at)) {
    note_failure(flow, "it has handed over its chains", now);
  }
}

// A node that refuses a secret which another member accepts is at fault itself, and as good as
// down.
void check_refusal(Call& call, Flow& flow) {
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  if (!routes || call.map_follower() == nullptr) return;
  const size_t first = call.random();
  for (size_t step = 0, asked = 0; step < routes->endpoints.size() && asked < kWitnesses; ++step) {
    const size_t i = (first + step) % routes->endpoints.size();
    if (!routes->map.members[i].up || routes->endpoints[i] == flow.endpoint) continue;
    ++asked;
    Call brief = call.briefly(kDialTimeout);
    if (!ask(brief, *routes->endpoints[i], wire::Ping{}).ok()) continue;
    flow.failure->code = Errc::kUnavailable;
    return;
  }
}

// A brief call's end says little of a node that it asked at the last moment, or of this host's own,
// which is slow when the caller is. Nor does any call's end say much of a node that is usually as
// late. Taken for failed, each would be shunned for seconds.
bool ended_too_soon(const Call& call, const Flow& flow, Duration silence) {
  return silence < flow.allowance ||
         (call.brief() && (call.deadline() - flow.began_at < kFairTime || flow.stream->segment));
}

// True if a signal handler has forked, and this is the child, back in its parent's call.
bool left_to_parent(const Call& call, rpc::Reactor& reactor, std::span<Flow* const> flows) {
  if (!call.core().inherited()) return false;
  for (Flow* flow : flows) {
    flow->failure = Error{Errc::kInterrupted, "the call is the parent's"};
    flow->stream = nullptr;
  }
  reactor.disown();
  return true;
}

// `now` is a time since which its connection has been read.
void check_silence(Call& call, Flow& flow, Time now) {
  rpc::Connection& connection = flow.stream->connection;
  flow.moved_at = connection.moved_at(flow);
  const Duration silence = now - flow.moved_at;
  if (silence < 1ms) return;
  if (flow.failure) return;
  connection.check_far_end(flow, now);
  if (flow.failure) return;
  const bool late = is_open(flow) ? call.out_of_time(now, silence, flow.moved_at - flow.began_at)
                                  : now >= std::max(call.deadline(), flow.began_at + 20ms);
  const char* const why = connection.resolving() ? "cannot resolve its name in time" : "no answer";
  if (late || silence >= timeout_of(flow)) call.core().timeouts.note_timeout(flow, now);
  if (late && silence < timeout_of(flow) && ended_too_soon(call, flow, silence)) {
    flow.endpoint->note_slow(now);
    return give_up(flow, Errc::kUnavailable, why);
  }
  if (late || silence >= timeout_of(flow)) return note_failure(flow, why, now);
  if (call.finds_silent(flow, silence)) return note_failure(flow, why, now);
  if (call.core().inherited() || is_over(flow)) return;
  if ((is_open(flow) || is_fetch(flow)) && silence >= kAskOthersAfter && call.map_follower())
    ask_others(*call.map_follower(), flow, now);
  if ((flow.parked || flow.queues) && !call.core().inherited() && is_open(flow) && !is_over(flow))
    call.core().part<Chores>().while_waiting_on(*flow.endpoint);
}

}  // namespace

Driver::Driver(Call& call) : call_(call), signal_{rpc::Task::current()} {}

Driver::~Driver() {
  if (left_to_parent(call_, *reactor_, flows_)) return;
  const Time now = boot_time();
  for (Flow* flow : flows_) {
    if (!is_over(*flow)) give_up(*flow, Errc::kInterrupted, "its call has ended");
    flow->stream->connection.detach(*flow, now);
  }
  reactor_->flush(now);
  reactor_->sweep();
  Janitor& janitor = call_.core().part<Janitor>();
  if (abandoned_ && !call_.brief()) janitor.wake();
  if (!call_.brief() || janitor.has_started()) janitor.look_later();
}

void Driver::add(std::span<Flow* const> flows) {
  if (left_to_parent(call_, *reactor_, flows)) return;
  reactor_->note_nodes(call_.core().router.nodes());
  const Time now = boot_time();
  if (flows_.empty()) looked_at_ = now;
  flows_.reserve(flows_.size() + flows.size());
  for (Flow* flow : flows) {
    flow->signal = &signal_;
    flow->waits = call_.allows_for_a_wait();
    flow->allowance = call_.core().timeouts.allowance(*flow->endpoint, flow->effect, now);
    call_.allow_for_lateness(flow->allowance);
    if (is_within_budget(call_, *flow, now)) flow->endpoint->attach(*reactor_, *flow, now);
    if (flow->stream != nullptr) flows_.push_back(flow);
  }
  reactor_->probe(now);
}

void Driver::run(absl::FunctionRef<bool()> enough, Time until) {
  for (bool begun = false;; begun = true) {
    const Time next = move_flows(begun);
    if (next == kNever || enough() || looked_at_ >= until) return;
    looked_at_ = reactor_->wait(signal_, std::min(next, until));
  }
}

void Driver::run(Time until) {
  signal_.needs_all = true;
  run([] { return false; }, until);
  signal_.needs_all = false;
}

void Driver::pass_over_rest() {
  for (Flow* flow : flows_) {
    if (!is_over(*flow)) give_up(*flow, Errc::kUnavailable, "no answer");
  }
  move_flows(true);
}

bool Driver::sending() const {
  return std::ranges::any_of(flows_, [](const Flow* flow) { return flow->sending(); });
}

bool Driver::forked() {
  if (!left_to_parent(call_, *reactor_, flows_)) return false;
  flows_.clear();
  return true;
}

Time Driver::move_flows(bool begun) {
  const Time now = boot_time();
  const bool interrupted = call_.interrupted(now);
  Time until = kNever;
  for (Flow* flow : flows_) {
    if (forked()) return kNever;
    while (std::exchange(flow->displaced, false)) attach_again(*reactor_, *flow, now);
    if (flow->stream == nullptr) continue;
    if (is_due(*flow, now) && (!interrupted || (!begun && may_be_cleaning_up(*flow))))
      advance(*flow, now);
    if (interrupted && !is_over(*flow) && is_draining(*flow, looked_at_)) {
      until = std::min(until, now + 1ms);
      continue;
    }
    if (!is_over(*flow)) {
      interrupted ? give_up(*flow, Errc::kInterrupted, "interrupted")
                  : check_silence(call_, *flow, looked_at_);
      if (forked()) return kNever;
    }
    if (is_long_transfer(*flow)) call_.bytes_moved(flow->moved_at);
    if (is_over(*flow)) {
      abandoned_ |= flow->failure.has_value();
      if (!flow->failure) note_answer(call_, *flow, now);
      if (Stopwatch* watch = call_.stopwatch())
        watch->note_exchange(*flow->endpoint, now - flow->began_at);
      flow->stream->connection.detach(*flow, now);
      if (flow->failure && flow->failure->code == Errc::kUnauthorized) check_refusal(call_, *flow);
      if (forked()) return kNever;
    } else {
      until = std::min(until, now + nap_for(call_, *flow, now));
    }
  }
  const auto is_detached = [](const Flow* flow) { return flow->stream == nullptr; };
  flows_.erase(std::remove_if(flows_.begin(), flows_.end(), is_detached), flows_.end());
  return until;
}

Time late_at(const Flow& flow, Duration silence) {
  return flow.moved_at + (is_open(flow) ? silence : std::max(silence, kLeastDialTimeout));
}

void drive(Call& call, std::span<Flow* const> flows) {
  Driver driver(call);
  driver.add(flows);
  driver.run();
}

}  // namespace leasehold::client
