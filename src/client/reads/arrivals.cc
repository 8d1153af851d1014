#include "client/reads/arrivals.h"

#include <sys/eventfd.h>

#include <numeric>

#include "base/error.h"
#include "client/core/helpers.h"
#include "client/reads/copy_choice.h"
#include "client/reads/get.h"
#include "client/reads/lookup.h"
#include "client/reads/value_buffer.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostTasks = 256;  // Past this, keys that are set apart together stay together.
constexpr Duration kForASecondTry = 50ms;
constexpr int kLookAroundMs = 20;

// The same for the same nodes in any order.
uint64_t name_of_chain(const Routes& routes, std::string_view key) {
  uint64_t name = 0;
  for (const Copy& copy : routes.partition(routes.map.partition_of(hash_key(key))).chain)
    name += rank_of(copy.member, 1);
  return name;
}

}  // namespace

Result<std::shared_ptr<Arrivals>> Arrivals::begin(const Client& client, Keys keys, Duration wait) {
  LH_TRY(check_wait(wait));
  LH_TRY(Internals::core(client)->part<HelperThreads>().getters.prepare());
  Fd bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell) return Error{Errc::kUnavailable, "this process is out of files"};
  // A forked child leaks it, since a task may have been changing it at the fork.
  const auto end = [](const Arrivals* each) {
    if (!each->core_->inherited()) delete each;
  };
  std::shared_ptr<Arrivals> arrivals(new Arrivals(client, keys, wait, std::move(bell)), end);
  if (!keys.empty()) arrivals->start([self = arrivals.get()] { self->deal_out(); });
  return arrivals;
}

Arrivals::Arrivals(const Client& client, Keys keys, Duration wait, Fd bell)
    : client_(client),
      core_(Internals::core(client)),
      names_(keys.begin(), keys.end()),
      until_(boot_time() + wait),
      bell_(std::move(bell)) {}

Result<> Arrivals::wait() {
  for (Call call(*core_);;) {
    if (core_->inherited()) return Error{Errc::kInvalidArgument, "the call is the parent's"};
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    if (const Lock lock(mutex_); !ready_.empty() || ungiven_ == 0 || stopped_) return {};
    if (call.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
    pollfd bell{bell_.get(), POLLIN};
    rpc::Task* const task = rpc::Task::current();
    task != nullptr ? task->park_on({&bell, 1}, boot_time() + kLookAroundMs * 1ms)
                    : void(poll(&bell, 1, kLookAroundMs));
  }
}

std::optional<Arrivals::Arrival> Arrivals::take() {
  if (core_->inherited()) return std::nullopt;
  const Lock lock(mutex_);
  if (ready_.empty() || stopped_) return std::nullopt;
  Arrival first = std::move(ready_.front());
  ready_.pop_front();
  return first;
}

void Arrivals::note_given() {
  if (core_->inherited()) return;
  const Lock lock(mutex_);
  if (--ungiven_ == 0) eventfd_write(bell_.get(), 1);
}

bool Arrivals::ended() const {
  if (core_->inherited()) return false;
  const Lock lock(mutex_);
  return ungiven_ == 0 || stopped_;
}

void Arrivals::stop() {
  if (core_->inherited()) return;
  std::deque<Arrival> left;
  for (;; rpc::sleep(100us)) {
    const Lock lock(mutex_);
    if (!std::exchange(stopped_, true) && ungiven_ > 0) {
      for (const std::shared_ptr<rpc::Task>& task : tasks_) task->interrupt();
      belief_.restore();
    }
    if (!tasks_.empty()) continue;
    left.swap(ready_);
    break;
  }
  std::vector<Holding*> unread;
  for (Arrival& each : left) {
    if (!each.lease.ok() || !*each.lease) continue;
    (*each.lease)->forget_read();
    unread.push_back(&Internals::holding(**each.lease));
  }
  release_all(*core_, unread);
}

// A task may wait for a key or for the client's helpers, and those that wait have more stacks.
void Arrivals::start(std::function<void()> work) {
  if (core_->inherited()) return;
  const Lock lock(mutex_);
  if (stopped_) return;
  const auto place = tasks_.emplace(tasks_.end());
  *place = core_->part<HelperThreads>().getters.start(
      [this, place, work = std::move(work)] {
        work();
        const Lock ending(mutex_);
        tasks_.erase(place);
      },
      rpc::Task::kWaiting);
}

void Arrivals::start_getting(Indices indices, Pace pace) {
  start([this, indices = std::move(indices), pace] { get(indices, pace); });
}

void Arrivals::deal_out() {
  Call call(*core_, rest_of_wait());
  const Result<std::shared_ptr<const Routes>> routes = core_->router.routes(call);
  std::map<uint64_t, Indices> by_chain;
  for (size_t i = 0; i < keys_.size(); ++i)
    by_chain[routes.ok() ? name_of_chain(**routes, keys_[i]) : 0].push_back(i);
  for (auto& [chain, indices] : by_chain)
    routes.ok() ? start_getting(std::move(indices), Pace::kQuick)
                : fail_all(indices, routes.error());
}

void Arrivals::get(Indices due, Pace pace) {
  Call call(*core_, rest_of_wait());
  std::optional<KeyWait> key_wait;
  while (!due.empty()) {
    Indices missing;
    for (std::span<const size_t> rest(due); !rest.empty() && !call.interrupted(boot_time());) {
      const std::span window = rest.first(std::min(wire::kLongestRun, rest.size()));
      const bool was_answered = get_window(call, window, pace, missing);
      rest = rest.subspan(window.size());
      if (was_answered || rest.size() <= wire::kLongestRun) continue;
      const std::span second_half = rest.subspan(rest.size() / 2);
      start_getting({second_half.begin(), second_half.end()}, pace);
      rest = rest.first(rest.size() / 2);
    }
    if (!key_wait && missing.empty()) return;
    if (!key_wait) key_wait.emplace(call, keys_, until_);
    due.clear();
    if (const Result<> going = key_wait->wait(missing, due); !going.ok())
      return fail_all(due, going.error());
  }
}

bool Arrivals::get_window(Call& call, std::span<const size_t> window, Pace pace, Indices& missing) {
  const Time began = boot_time();
  std::vector<std::string_view> keys;
  std::vector<Arrival> all;
  for (const size_t index : window) {
    keys.push_back(keys_[index]);
    all.push_back({.index = index});
  }
  const auto give_buffers = [&](std::span<BufferRequest> requests) {
    for (BufferRequest& request : requests) {
      if (pace == Pace::kQuick && request.size > wire::kMaxInline) continue;
      Result<std::string> buffer = value_buffer(request.size);
      Arrival& arrival = all[request.index];
      if (!buffer.ok()) arrival.lease = buffer.error();
      if (buffer.ok())
        request.data = reinterpret_cast<std::byte*>((arrival.value = *std::move(buffer)).data());
    }
  };
  Call attempt = pace == Pace::kQuick
                     ? call.one_attempt(0s, core_->hedging.after(began) + kForASecondTry)
                     : Call(*core_, rest_of_wait());
  std::vector<Maybe<Lease>> leases = get_uncounted(attempt, core_, keys, give_buffers);
  call.progressed(boot_time());

  const bool was_answered = std::ranges::none_of(leases, [](const Maybe<Lease>& lease) {
    return !lease.ok() && lease.error().code == Errc::kUnavailable;
  });
  Indices apart;
  std::vector<Arrival> ready;
  for (size_t i = 0; i < all.size(); ++i) {
    if (!leases[i].ok() && pace == Pace::kQuick) {
      apart.push_back(window[i]);
    } else if (leases[i].ok() && !*leases[i] && began < until_) {
      missing.push_back(window[i]);  // A miss is final only if its lookup began after the wait.
    } else {
      if (all[i].lease.ok() || leases[i].ok()) all[i].lease = std::move(leases[i]);
      ready.push_back(std::move(all[i]));
    }
  }
  add_ready(ready);
  if (!apart.empty()) set_apart(apart);
  return was_answered;
}

void Arrivals::set_apart(const Indices& indices) {
  const bool has_room = [&] {
    const Lock lock(mutex_);
    return tasks_.size() + indices.size() <= kMostTasks;
  }();
  if (!has_room) return start_getting(indices, Pace::kPatient);
  for (const size_t index : indices) start_getting({index}, Pace::kPatient);
}

void Arrivals::add_ready(std::span<Arrival> arrivals) {
  const Lock lock(mutex_);
  if (ready_.empty() && !arrivals.empty()) eventfd_write(bell_.get(), 1);
  std::ranges::move(arrivals, std::back_inserter(ready_));
}

void Arrivals::fail_all(std::span<const size_t> indices, const Error& error) {
  std::vector<Arrival> failed;
  for (const size_t index : indices) failed.push_back({index, error});
  add_ready(failed);
}

}  // namespace leasehold::client

namespace leasehold {

Result<> Client::get_each(Keys keys, const TakeValue& take, Duration wait) const {
  const auto begun = client::Arrivals::begin(*this, keys, wait);
  LH_TRY(begun);
  client::Arrivals& arrivals = **begun;
  while (!arrivals.ended()) {
    LH_TRY(arrivals.wait());
    std::optional<client::Arrivals::Arrival> next = arrivals.take();
    if (!next) continue;
    Maybe<std::string> value;
    if (!next->lease.ok()) {
      value = next->lease.error();
    } else if (std::optional<Lease>& lease = *next->lease) {
      lease->release();
      const Result<> counted = client::Internals::holding(*lease).result_of_count();
      if (!counted.ok() && counted.error().code == Errc::kLeaseInvalid) {
        arrivals.get_again(next->index);
        continue;
      }
      if (!counted.ok() && counted.error().read) counted.error().read->value.swap(next->value);
      value = counted.ok() ? Maybe<std::string>(std::move(next->value)) : counted.error();
    }
    arrivals.note_given();
    if (!take(next->index, std::move(value))) break;
  }
  return {};
}

}  // namespace leasehold
