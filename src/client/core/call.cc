#include "client/core/call.h"

#include "base/error.h"
#include "client/core/stopwatch.h"
#include "rpc/executor.h"
#include "rpc/thread.h"

namespace leasehold::client {
namespace {

constexpr Duration kLongWait = 2s;  // A silent node has left the map by then.
constexpr Duration kFirstPause = 50us;
constexpr Duration kLongestPause = 80ms;
// What outlasts a failover is retried more rarely.
constexpr int kPausesInAnOutage = 16;
constexpr Duration kMostAddedToAPause = 400ms;
constexpr Duration kPollEvery = 20ms;
constexpr Duration kLookAroundEvery = 150ms;
constexpr Duration kLongestNap = 160ms;
constexpr Duration kCheckMapAfter = 2ms;
constexpr Duration kAfterGivingUp = 100ms;
constexpr Duration kLastAnswer = 100ms;  // For a request that has left just before the deadline.
constexpr Duration kLastTry = 2 * kLongestPause;

}  // namespace

Call::Call(Core& core, Duration wait)
    : core_(&core),
      started_(boot_time()),
      deadline_(started_ + wait + core.options.timeout),
      allowance_(core.options.timeout),
      polled_at_(started_),
      random_(core.salt ^ started_.count()) {}

Call Call::in_background(Core& core, Duration limit) {
  Call call(core);
  call.deadline_ = call.started_ + limit;
  call.brief_ = call.background_ = true;
  return call;
}

Call Call::briefly(Duration limit) {
  Call call = in_background(
      *core_, std::clamp<Duration>(remaining(), std::min<Duration>(limit, 20ms), limit));
  call.parent_ = this;
  return call;
}

Call Call::patiently(Duration limit) {
  return briefly(limit + core_->timeouts.allowance(boot_time()));
}

Call Call::following_the_map(Core& core, Duration limit) {
  Call call = in_background(core, limit);
  call.brief_ = false;
  return call;
}

Call Call::unhurried(Core& core, Duration limit) {
  Call call = following_the_map(core, limit);
  call.is_unhurried_ = true;
  return call;
}

Call Call::uninterrupted(Core& core, Duration limit) {
  Call call = following_the_map(core, limit);
  call.is_interruptible_ = false;
  return call;
}

Call Call::one_attempt(Duration wait, Duration silence_timeout, Duration for_each_mib) {
  silence_timeout = std::min(silence_timeout, core_->options.timeout);
  Call call = in_background(*core_, wait + silence_timeout);
  call.silence_timeout_ = call.least_silence_ = silence_timeout;
  call.for_each_mib_ = for_each_mib;
  call.waits_ = wait + silence_timeout > kLongWait;
  call.allows_for_a_wait_ = wait > 0s;
  call.stopwatch_ = stopwatch_;
  call.parent_ = this;
  return call;
}

void Call::sent_value(uint64_t size, Time now) {
  if (for_each_mib_ == 0s) return;
  const Duration longest = core_->options.timeout;
  const auto mib = std::min<int64_t>(size / kMiB, longest / for_each_mib_);
  silence_timeout_ =
      std::max(*silence_timeout_, std::min(least_silence_ + mib * for_each_mib_, longest));
  waits_ |= *silence_timeout_ > kLongWait;
  progressed(now);
}

void Call::allow_for_lateness(Duration allowance) {
  if (!silence_timeout_) return;
  const Duration more = std::min(allowance - for_lateness_, parent_->deadline_ - deadline_);
  if (more <= 0s) return;
  for_lateness_ += more;
  least_silence_ += more;
  *silence_timeout_ += more;
  deadline_ += more;
  waits_ |= *silence_timeout_ > kLongWait;
}

void Call::test_silences(Duration first, SilenceTest is_silent) {
  test_after_ = first;
  is_silent_ = std::move(is_silent);
}

void Call::held_up() {
  if (const std::function<void()> work = std::exchange(when_held_up_, {})) work();
}

uint64_t Call::random() {
  random_ = random_ * 6364136223846793005 + 1442695040888963407;
  return random_ >> 32;
}

void Call::progressed(Time now) {
  if (!brief_) deadline_ = std::max(deadline_, now + allowance_);
  if (silence_timeout_) {
    deadline_ = std::max(deadline_, now + *silence_timeout_);
    polled_at_ = now;
  }
  pauses_ = 0;
}

void Call::bytes_moved(Time now) {
  moved_at_ = std::max(moved_at_, now);
  if (silence_timeout_) parent_->bytes_moved(now);
}

// A transfer that is still moving may run past the deadline. The longer it has taken, the longer
// its node may need to pass it on.
bool Call::out_of_time(Time now, Duration silence, Duration transfer) const {
  if (silence_timeout_) return now >= deadline_ && silence >= *silence_timeout_;
  const Duration timeout = core_->options.timeout;
  const bool has_moved = transfer > kLastAnswer / 10 || moved_at_ != Time(0) || gave_up_;
  const Duration patience = has_moved ? std::min(timeout, timeout / 16 + 2 * transfer)
                                      : std::min(timeout / 16, kLastAnswer);
  return now >= deadline_ && (brief_ || silence >= patience);
}

bool Call::interrupted(Time now) {
  if (has_better_ && !interrupted_ && now - std::max(polled_at_, moved_at_) >= kLookAroundEvery) {
    polled_at_ = now;
    interrupted_ = has_better_();
  }
  if (parent_ != nullptr) return interrupted_ || parent_->interrupted(now);
  if (!is_interruptible_) return false;
  if (const rpc::Task* task = rpc::Task::current()) return task->interrupted();
  if (interrupted_ || background_ || !core_->options.interrupted) return interrupted_;
  if (now < rpc::this_thread.uninterrupted_until) return false;
  if (std::chrono::abs(now - polled_at_) >= kPollEvery || rpc::is_cancelled()) {
    polled_at_ = now;
    const rpc::CallersCode callers;
    interrupted_ = core_->options.interrupted() || core_->inherited();
  }
  return interrupted_;
}

// Naps grow, since thousands of clients that wake every few milliseconds take the cores from the
// node that they wait for.
Duration Call::nap(Time now, Time since, Duration silence_timeout) const {
  const Duration silence = std::max<Duration>(now - since, 0s);
  if (silence_timeout_)
    silence_timeout = std::min(silence_timeout, std::max(deadline_ - since, *silence_timeout_));
  if (silence < test_after_) silence_timeout = std::min(silence_timeout, test_after_);
  return std::min(std::clamp(std::min(silence, deadline_ - now), kPollEvery, kLongestNap),
                  std::max<Duration>(silence_timeout - silence, 1ms));
}

Result<> Call::pause() {
  held_up();
  const Stopwatch::During phase(*this, Stopwatch::Phase::kRetry);
  // A long transfer that broke has used its time well, and gets another go.
  if (pauses_ == 0 && !brief_) deadline_ = std::max(deadline_, moved_at_ + allowance_);
  if (interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
  if (core_->router.met_a_borrower()) {
    why_ =
        "another cluster runs on half of this one's machines or fewer; start the rest, or make a "
        "new client";
  }
  if (silence_timeout_) return Error{Errc::kUnavailable, why_.empty() ? "no answer" : why_};
  const Duration left = remaining();
  if (left <= 0s) {
    allowance_ = std::min(allowance_, kAfterGivingUp);
    gave_up_at_ = boot_time();
    return *(gave_up_ =
                 fail(Errc::kUnavailable, "gave up after {}: {}",
                      format_duration(core_->options.timeout), why_.empty() ? "no answer" : why_));
  }
  if (pauses_ == 0) first_paused_at_ = boot_time();
  const Duration overdue = std::max<Duration>(boot_time() - first_paused_at_ - kLongWait, 0s);
  const Duration longest =
      std::min(kFirstPause * (1 << std::min(pauses_, 16)), kLongestPause) +
      (is_unhurried_ ? kMostAddedToAPause
                     : std::min(overdue / kPausesInAnOutage, kMostAddedToAPause));
  if (pauses_++ > 0)
    rpc::sleep(std::min<Duration>(longest / 2 + Duration(random()) % (longest / 2), left));
  if (boot_time() - started_ > kCheckMapAfter) core_->router.refresh(*this);
  return {};
}

// One that failed long ago has only been waiting for the others.
void Call::give_up_on(const Path& path) {
  if (gave_up_ && !has_given_up_on(path) && path[0]->failed_at() > gave_up_at_ - kLastTry)
    silent_.push_back(path);
}

bool Call::has_given_up_on(const Path& path) const {
  const auto is_needed = [&](const Endpoint* node) { return std::ranges::count(path, node) > 0; };
  return path.empty() || std::ranges::any_of(silent_, [&](const Path& silent) {
           return std::ranges::all_of(silent, is_needed) && silent[0]->suspect(boot_time());
         });
}

}  // namespace leasehold::client
