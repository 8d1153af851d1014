#include "control/membership/failure_detector.h"

#include "base/probe.h"

namespace leasehold::control {
namespace {

// A member that has been slow of late is given this many times its slowest answer, so that an
// overloaded cluster is left to its leases. The memory of that answer halves in about 14 s.
constexpr int kSlowAnswers = 4;
constexpr int kFadingPings = 200;
// A node behind a full link suspects every member that it watches. Its redials and knocks must not
// keep that link full. The members past these have their leases, and their turn as these go down.
constexpr size_t kMostWatched = 5;
constexpr Duration kEagerKnocking = 1s;

}  // namespace

// Past a suspect, the member after it is watched too, since nobody else does.
void FailureDetector::tick(bool writes_are_stuck) {
  full_sized_ = writes_are_stuck;
  std::erase_if(ended_, [this](uint64_t incarnation) {
    return std::ranges::count(context_.map->members, incarnation, &Member::incarnation) == 0;
  });
  auto before = std::exchange(watches_, {});
  const Member* self = context_.listed();
  if (self == nullptr || !self->up) return;
  const std::vector<Member>& members = context_.map->members;
  for (size_t step = 1; step < members.size() && watches_.size() < kMostWatched; ++step) {
    const Member& next = members[(self - members.data() + step) % members.size()];
    if (!next.up) continue;
    std::shared_ptr<Watch>& watch = watches_[next.incarnation];
    watch = std::move(before[next.incarnation]);
    if (!watch || watch->member.changed != next.changed)
      watch = std::make_shared<Watch>(Watch{.member = next});
    tend(watch);
    if (watch->state == State::kTrusted) break;
  }
}

void FailureDetector::tend(const std::shared_ptr<Watch>& watch) {
  const Time now = context_.now();
  if (watch->pinging.start(now)) {
    if (!watch->asked_at) watch->asked_at = now;
    ping(context_, watch->member, [this, watch](const Pong& pong) { take(watch, pong); },
         {.full_sized = full_sized_, .for_health = true});
  }
  tend_lifeline(watch);
  const Duration limit = watch->is_silent()
                             ? std::max(context_.suspect_after - kPingTimeout,
                                        kSlowAnswers / 2 * watch->longest_silence)
                             : std::max(context_.suspect_after, kSlowAnswers * watch->slowest);
  const bool overdue = watch->asked_at && now - *watch->asked_at >= limit;
  if (watch->state == State::kTrusted && (overdue || watch->is_refusing() || has_ended(*watch)))
    watch->state = State::kSuspected;
  if (watch->state == State::kSuspected && watch->challenging.start(now)) challenge(watch);
}

void FailureDetector::tend_lifeline(const std::shared_ptr<Watch>& watch) {
  if (!watch->lifeline) {
    if (!watch->has_answered || watch->state != State::kTrusted ||
        !watch->tying.start(context_.now()))
      return;
    return context_.peers.tie(watch->member, [this, watch](Result<std::shared_ptr<Lifeline>> tied) {
      watch->tying.finish(tied.ok() && !*tied ? kNever : context_.now() + kPeerTimeout);
      if (tied.ok()) watch->lifeline = *std::move(tied);
    });
  }
  const Lifeline::State state = watch->lifeline->state();
  if (state == Lifeline::State::kHolds) return knock(*watch);
  watch->lifeline.reset();
  watch->knocks.clear();
  if (state == Lifeline::State::kBroken) return;
  LH_PROBE("control.seen_to_end");
  ended_.push_back(watch->member.incarnation);
}

// A slow network excuses a silence. A process that has stalled does not, since its kernel answered.
void FailureDetector::Watch::end_silence(Time now) {
  if (!knocks.empty())
    longest_silence = std::max(longest_silence, std::min(now - first_knock + kTick, kLeaseTtl));
  knocks.clear();
}

// Only while a ping is late.
void FailureDetector::knock(Watch& watch) {
  const Time now = context_.now();
  if (std::ranges::any_of(watch.knocks,
                          [](const Lifeline::Knock& answered) { return answered(); })) {
    watch.end_silence(now);
    watch.next_knock = now + kPingPeriod;
  }
  if (!watch.asked_at || now < std::max(*watch.asked_at + kTick / 2, watch.next_knock)) return;
  if (watch.is_silent())
    watch.knocks.erase(watch.knocks.begin() + 1);  // The first has had longest.
  if (watch.knocks.empty()) watch.first_knock = now;
  watch.knocks.push_back(watch.lifeline->knock());
  watch.next_knock = now + (now - watch.first_knock < kEagerKnocking ? kTick / 2 : kPingTimeout);
}

bool FailureDetector::has_ended(const Watch& watch) const {
  return std::ranges::count(ended_, watch.member.incarnation) > 0;
}

// One refusal may only be a connection that broke, so it is tried again at once.
void FailureDetector::take(const std::shared_ptr<Watch>& watch, const Pong& pong) {
  const Time now = context_.now();
  watch->refusals = pong.kind == Pong::Kind::kRefused ? std::min(watch->refusals + 1, 3) : 0;
  watch->pinging.finish(watch->refusals == 1 ? now : now + kPingPeriod - kTick);
  if (pong.kind == Pong::Kind::kRunning) {
    const Duration took = now - std::exchange(watch->asked_at, std::nullopt).value_or(now);
    watch->slowest = std::max(watch->slowest - watch->slowest / kFadingPings,
                              std::min<Duration>(took, kLeaseTtl));
    heard_(pong);
    watch->longest_silence -= watch->longest_silence / kFadingPings;
    watch->end_silence(now);
    watch->has_answered = true;
    watch->state = State::kTrusted;
  } else if (watches_.contains(watch->member.incarnation)) {
    tend(watch);
  }
}

// If the member is the editor, its seat goes too. A farewell is left for the editor to read.
void FailureDetector::challenge(const std::shared_ptr<Watch>& watch) {
  const auto finish = [this, watch](const Result<Outcome>& outcome) {
    const bool done = outcome.ok() && outcome->applied;
    watch->challenging.finish(context_.now() + (outcome.ok() ? 0s : kRetryPeriod));
    if (done && watch->state == State::kSuspected) watch->state = State::kChallenged;
  };
  const auto erase = [this, watch, finish](const Result<Outcome>& outcome) {
    if (!outcome.ok() || watch->state != State::kSuspected) return finish(outcome);
    Transaction transaction;
    const auto add = [&](const Entry& entry) {
      transaction.guards.push_back(entry);
      transaction.erases.push_back({entry.key});
    };
    for (const Presence& node : decode_all<Presence>(outcome->reads[0])) {
      if (!node.stopped) add(outcome->reads[0][0]);
    }
    for (const Member& editor : decode_all<Member>(outcome->reads[1])) {
      if (editor.incarnation == watch->member.incarnation) add(outcome->reads[1][0]);
    }
    if (transaction.erases.empty()) return finish(outcome);
    LH_PROBE("control.challenged");
    context_.etcd.transact(std::move(transaction), finish);
  };
  context_.etcd.transact({.reads = {{context_.keys.node(watch->member)}, {context_.keys.seat()}}},
                         erase);
}

std::vector<uint64_t> FailureDetector::refusing() const {
  std::vector<uint64_t> incarnations;
  for (const auto& [incarnation, watch] : watches_) {
    if (watch->is_refusing()) incarnations.push_back(incarnation);
  }
  return incarnations;
}

std::vector<uint64_t> FailureDetector::silent() const {
  std::vector<uint64_t> incarnations;
  for (const auto& [incarnation, watch] : watches_) {
    if (watch->is_silent() && watch->state != State::kTrusted) incarnations.push_back(incarnation);
  }
  return incarnations;
}

std::vector<NodeId> FailureDetector::unanswering() const {
  std::vector<NodeId> ids;
  for (const auto& [incarnation, watch] : watches_) {
    if (watch->asked_at && context_.now() - *watch->asked_at >= kLeaseTtl)
      ids.push_back(watch->member.id);
  }
  return ids;
}

std::vector<NodeId> FailureDetector::suspects() const {
  std::vector<NodeId> ids;
  for (const auto& [incarnation, watch] : watches_) {
    if (watch->state == State::kChallenged) ids.push_back(watch->member.id);
  }
  return ids;
}

}  // namespace leasehold::control
