#include "client/keeper.h"

#include <csignal>

#include "client/holding.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kChoreTime = 500ms;

}  // namespace

Keeper::~Keeper() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
  }
  if (thread_.joinable()) thread_.join();
  tidy(true);
}

void Keeper::wake() {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  watching_ = woken_ = true;
  changed_.notify_all();
  if (thread_.joinable()) return;
  // The program's signals are for its own threads.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::thread([this] { run(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void Keeper::keep_renewed(Holding& holding) {
  {
    const std::lock_guard lock(mutex_);
    renewed_.insert(&holding);
    if (holding.renew_at() >= next_renewal_) return;
    next_renewal_ = holding.renew_at();
  }
  wake();
}

void Keeper::stop_renewing(Holding& holding) {
  std::unique_lock lock(mutex_);
  renewed_.erase(&holding);
  changed_.wait(lock, [&] { return renewing_ != &holding; });
}

void Keeper::run() {
  pthread_setname_np(pthread_self(), "leasehold");
  std::unique_lock lock(mutex_);
  for (int quiet_looks = 0; !stopping_;) {
    woken_ = false;
    if (boot_time() >= next_renewal_) renew_due(lock);
    // Callers stop skipping their wake-ups one look before this thread stops looking.
    watching_ = quiet_looks == 0;
    lock.unlock();
    quiet_looks = tidy(false) ? 0 : quiet_looks + 1;
    lock.lock();
    const Duration wait =
        std::min<Duration>(next_renewal_ - boot_time(), quiet_looks < 2 ? kLookEvery : 1h);
    if (changed_.wait_for(lock, wait, [this] { return woken_ || stopping_; })) quiet_looks = 0;
  }
}

void Keeper::renew_due(std::unique_lock<std::mutex>& lock) {
  next_renewal_ = kNever;
  for (Holding* holding : std::vector(renewed_.begin(), renewed_.end())) {
    if (!renewed_.contains(holding) || holding->remaining() == 0s) continue;
    if (boot_time() >= holding->renew_at()) {
      renewing_ = holding;
      lock.unlock();
      Call call = Call::in_background(core_, kChoreTime);
      (void)holding->renew(call);
      lock.lock();
      renewing_ = nullptr;
      changed_.notify_all();
    }
    next_renewal_ = std::min(next_renewal_, std::max(holding->renew_at(), boot_time() + 5ms));
  }
}

bool Keeper::tidy(bool closing) {
  bool later = false;
  for (Endpoint* endpoint : core_.router.endpoints()) {
    for (int lanes = 0; lanes < 64; ++lanes) {
      const Endpoint::Chores chores = endpoint->tidy(boot_time(), closing);
      later |= chores.later;
      if (!chores.flush || (closing && endpoint->suspect(boot_time()))) break;
      Call call = Call::in_background(core_, kChoreTime);
      if (!ask(call, *endpoint, wire::Ping{}).ok()) break;
    }
  }
  return later;
}

}  // namespace leasehold::client
