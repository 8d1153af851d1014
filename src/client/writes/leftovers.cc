#include "client/writes/leftovers.h"

#include <system_error>

#include "base/probe.h"
#include "client/core/fate.h"
#include "client/placement/placement.h"
#include "client/reads/own_reads.h"
#include "client/writes/abandoned_writes.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr Duration kFirstSweep = 3s;
constexpr Duration kLongestSweep = 12s;
constexpr Duration kBetweenSweeps = 100ms;
constexpr Duration kPromptSweep = 100ms;  // Of a fence and a remove.
constexpr Duration kLookForTheEndEvery = 2ms;
constexpr Duration kLongestLastSweep = 10s;

}  // namespace

// In a forked child, the puts are the parent's, and may yet succeed there.
void Leftovers::add(std::vector<Leftover> leftovers) {
  if (leftovers.empty() || core_.inherited()) return;
  const Time now = boot_time();
  for (const Leftover& each : leftovers) {
    if (each.put) core_.part<AbandonedWrites>().add(each.key, *each.put, kNever, now);
  }
  const Lock lock(mutex_);
  std::ranges::move(leftovers, std::back_inserter(waiting_));
  if (running_) return;
  try {
    executor_.start([this] { run(); });
    running_ = true;
  } catch (const std::system_error&) {
    return;  // The next that is added tries again, and so does await_removal().
  }
}

// The task may be held up by a partition that is down, so the caller takes what it has not.
void Leftovers::await_removal() {
  if (is_idle()) return;
  around_awaiting_counts([&] {
    Call call = Call::following_the_map(core_, std::min(kLongestLastSweep, core_.options.timeout));
    while (!is_idle() && call.remaining() > 0s)
      rpc::sleep(remove_all(call) ? kLookForTheEndEvery : kBetweenSweeps);
  });
}

bool Leftovers::is_idle() {
  const Lock lock(mutex_);
  return !running_ && waiting_.empty();
}

void Leftovers::run() {
  for (Duration limit = kFirstSweep; !rpc::is_cancelled();) {
    Call call = Call::unhurried(core_, limit);
    const bool is_done = remove_all(call);
    if (!is_done) rpc::sleep(kBetweenSweeps);
    // A node that is later than the limit would be sent the same fences for ever.
    limit = is_done ? kFirstSweep : std::min(2 * limit, kLongestSweep);
    const Lock lock(mutex_);
    running_ = !waiting_.empty();
    if (!running_) return;
  }
}

// A remove first fences off the abandoned writes of its key.
bool Leftovers::remove_all(Call& call) {
  std::vector<Leftover> taken;
  {
    const Lock lock(mutex_);
    taken.swap(waiting_);
  }
  std::vector<RemoveItem> removes;
  removes.reserve(taken.size());
  for (const Leftover& each : taken) removes.push_back({each.key});
  const Time began = boot_time();
  const std::vector<Result<bool>> results = write_removes(call, removes);
  const bool was_prompt = boot_time() - began < kPromptSweep;
  std::vector<Leftover> left;
  for (size_t i = 0; i < taken.size(); ++i) {
    if (results[i].ok()) {
      if (*results[i]) LH_PROBE("placed.leftover_removed");
      if (!taken[i].avoided.empty())
        core_.part<Placement>().avoided.note_answer(taken[i].avoided, was_prompt);
    } else if (!is_settled(results[i])) {
      left.push_back(std::move(taken[i]));
    } else if (const std::optional<SentWrite>& put = taken[i].put) {
      core_.part<AbandonedWrites>().note_fenced(taken[i].key, put->id);
    }
  }
  const Lock lock(mutex_);
  std::ranges::move(left, std::back_inserter(waiting_));
  return left.empty();
}

}  // namespace leasehold::client
