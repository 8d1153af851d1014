#include "client/reads/key_wait.h"

#include "base/error.h"
#include "client/core/stopwatch.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr Duration kUsualWatch = 1s;
constexpr Duration kLongestWatch = 10s;
// A key has no watch while it is looked up again, so few may be due at a time, and those must be
// done before the next are, even by a client that has only a part of a core.
constexpr size_t kMostEndingTogether = 2048;
constexpr Duration kMostBetweenEnds = 250ms;
constexpr Duration kWatchTimeout = 1s;

}  // namespace

Result<> KeyWait::wait(std::span<const size_t> missing, Indices& due) {
  unwatched_.insert(unwatched_.end(), missing.begin(), missing.end());
  const Stopwatch::During phase(call_, Stopwatch::Phase::kKey);
  if (boot_time() >= watches_end_) choose_next_end();
  Result<> going;
  do {
    going = watch();
  } while (going.ok() && due_.empty() && !unwatched_.empty() && boot_time() < watches_end_);
  if (!going.ok()) {
    due_.insert(due_.end(), watched_.begin(), watched_.end());
    watched_.clear();
  }
  if (!going.ok() || boot_time() >= watches_end_) {
    due_.insert(due_.end(), unwatched_.begin(), unwatched_.end());
    unwatched_.clear();
  }
  due = std::exchange(due_, {});
  return going;
}

void KeyWait::choose_next_end() {
  const Time now = boot_time();
  const auto groups = static_cast<int64_t>(keys_.size() / kMostEndingTogether + 1);
  const Duration gap = std::min(kMostBetweenEnds, (kLongestWatch - kUsualWatch) / groups);
  watches_end_ = std::min(
      until_, std::clamp<Time>(watches_end_ + gap, now + kUsualWatch, now + kLongestWatch));
  ending_together_ = 0;
}

// After a failure it pauses instead, and so may end with no key due.
Result<> KeyWait::watch() {
  Result<> going;
  while (going.ok() && (may_watch_more() || (due_.empty() && !watched_.empty()))) {
    if (may_watch_more()) going = watch_more();
    driver_.run([&] {
      return !due_.empty() || may_watch_more() || std::ranges::any_of(rounds_, &Round::over) ||
             std::ranges::any_of(rounds_, &Round::has_failures);
    });
    end_rounds();
  }
  if (going.ok() && std::exchange(failed_, false)) going = call_.pause();
  return going;
}

// A round that begins once the last has been sent finds that connection full, and takes another.
bool KeyWait::may_watch_more() const {
  return !unwatched_.empty() && !driver_.sending() && !failed_;
}

Result<> KeyWait::watch_more() {
  const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
  LH_TRY(routes);
  if (ending_together_ >= kMostEndingTogether) choose_next_end();
  const Duration silence_timeout =
      std::max(watches_end_ - boot_time(), Duration(0)) + kWatchTimeout;
  Round& round = rounds_.emplace_back(call_, static_cast<Conversation&>(*this));
  const auto window = std::span(unwatched_).first(std::min(unwatched_.size(), kWindow));
  ending_together_ += window.size();
  for (const size_t index : window) {
    watched_.insert(index);
    // The head is the last to publish, so once it has the key, every copy does.
    const std::vector<Copy>& chain =
        (*routes)->partition((*routes)->map.partition_of(hash_key(keys_[index]))).chain;
    chain.empty() ? on_failure(index, {}, false)
                  : round.add(*(*routes)->endpoints[chain[0].member], index, silence_timeout);
  }
  unwatched_.erase(unwatched_.begin(), unwatched_.begin() + std::ssize(window));
  round.begin(driver_);
  return {};
}

void KeyWait::end_rounds() {
  for (auto round = rounds_.begin(); round != rounds_.end();) {
    if (!round->over()) {
      round->report_failures();
      ++round;
      continue;
    }
    round->end();
    round = rounds_.erase(round);
  }
}

void KeyWait::make_due(size_t index) {
  if (watched_.erase(index) > 0) due_.push_back(index);
}

bool KeyWait::emit(size_t index, uint32_t id, Stream& stream) {
  const Duration wait = std::max(watches_end_ - boot_time(), Duration(0));
  wire::append_request(stream.out.text(), id, wire::Watch{keys_[index], wait});
  return true;
}

void KeyWait::on_reply(size_t index, const Reply& reply) {
  failed_ |= reply.status != Status::kOk && reply.status != Status::kAbsent;
  make_due(index);
}

void KeyWait::on_failure(size_t index, const Error& /*error*/, bool /*sent*/) {
  failed_ = true;
  make_due(index);
}

}  // namespace leasehold::client
