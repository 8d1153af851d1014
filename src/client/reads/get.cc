// The calls that look keys up: get, lease and contains.
#include "client/reads/get.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "base/error.h"
#include "client/core/stopwatch.h"
#include "client/internals.h"
#include "client/reads/key_wait.h"
#include "client/reads/lookup.h"
#include "client/reads/read.h"
#include "client/reads/value_buffer.h"
#include "rpc/thread.h"

namespace leasehold {
namespace {

using client::Call;
using client::Found;
using client::FoundList;
using client::Want;

constexpr Duration kSlowStep = 100ms;  // At finding buffers, or at counting.

// A wait that is out of range fails the call. This only keeps sums with it from overflowing.
Duration bounded(Duration wait) { return std::clamp<Duration>(wait, 0s, wire::kMaxDuration); }

using Indices = client::KeyWait::Indices;

// Hands those of the keys that are present to `use`, which leaves in its list the ones to look up
// again. Errors go into `results`.
template <typename T, typename Use>
void settle_window(Call& call, Keys keys, std::span<const size_t> window, Want want, Time until,
                   std::vector<Result<T>>& results, Indices& missing, Use& use) {
  FoundList todo(window.size());
  for (size_t i = 0; i < todo.size(); ++i) todo[i].index = window[i];
  Result<> going;
  while (!todo.empty() && going.ok()) {
    // A miss is final only if its lookup began after the wait. Another key may hold that up.
    const bool waiting = until > call.started() && boot_time() < until;
    client::CarriedValues values(call.core().part<client::RecentSizes>(), todo.size());
    client::look_up(call, keys, todo, want, &values);
    const size_t unsettled = todo.size() + missing.size();
    bool all_are_present = true;
    for (const Found& item : todo) {
      all_are_present &= item.present;
      if (item.error) {
        results[item.index] = *item.error;
      } else if (!item.present && waiting) {
        missing.push_back(item.index);
      }
    }
    const auto is_not_there = [](const Found& item) { return !item.present; };
    if (!all_are_present)
      todo.erase(std::remove_if(todo.begin(), todo.end(), is_not_there), todo.end());
    if (!todo.empty()) use(todo);
    // Leases may have expired while another key took all the time.
    if (todo.size() + missing.size() < unsettled && keys.size() > 1) call.progressed(boot_time());
    if (!todo.empty()) going = call.pause();
  }
  for (const Found& item : todo) results[item.index] = going.error();
}

// Looks all the keys up, a window at a time, and then waits for those that are missing.
template <typename T, typename Use>
void for_each_present(Call& call, Keys keys, Want want, Duration wait,
                      std::vector<Result<T>>& results, Use use) {
  const Time until = call.started() + bounded(wait);
  std::unique_ptr<client::KeyWait> key_wait;
  Indices due(keys.size());
  std::iota(due.begin(), due.end(), 0);
  Result<> going = client::check_wait(wait);
  while (!due.empty() && going.ok()) {
    Indices missing;
    for (std::span<const size_t> rest(due); !rest.empty();) {
      const std::span window = rest.first(std::min(client::kWindow, rest.size()));
      settle_window(call, keys, window, want, until, results, missing, use);
      rest = rest.subspan(window.size());
    }
    if (!key_wait && missing.empty()) return;
    due.clear();
    if (!key_wait) key_wait = std::make_unique<client::KeyWait>(call, keys, until);
    going = key_wait->wait(missing, due);
  }
  for (const size_t index : due) results[index] = going.error();
}

// Points each read at the caller's memory, or fails it.
void place(const BufferSource& buffers, Keys keys, const FoundList& present,
           std::span<client::RangeRead> reads) {
  absl::InlinedVector<BufferRequest, client::kFewKeys> requests;
  requests.reserve(present.size());
  for (const Found& item : present) requests.push_back({item.index, item.holding->grant.size});
  {
    const rpc::CallersCode callers;
    buffers(requests);
  }
  for (size_t i = 0; i < reads.size(); ++i) {
    reads[i].holding = present[i].holding.get();
    reads[i].carried = present[i].carried;
    reads[i].key = keys[present[i].index];
    reads[i].offset = requests[i].offset;
    if (requests[i].data != nullptr) {
      reads[i].buffer = {requests[i].data, requests[i].size};
    } else if (requests[i].size > 0) {
      reads[i].result =
          fail(Errc::kInvalidArgument, "no buffer was given for {}", format_size(requests[i].size));
    }
  }
}

// A call that names a key twice is one reader, and has the value if any of its counts was in time.
class Twins {
 public:
  explicit Twins(const FoundList& read) : read_(read) {}

  bool have_counted(const client::Holding& late) {
    if (!counted_) {
      counted_.emplace();
      for (const Found& item : read_) {
        if (item.holding && item.holding->outcome() != ReadOutcome::kNone &&
            result_of_count(*item.holding).ok())
          counted_->emplace(item.holding->key, item.holding->grant.version);
      }
    }
    return counted_->contains({late.key, late.grant.version});
  }

 private:
  const FoundList& read_;
  std::optional<absl::flat_hash_set<std::pair<std::string_view, Version>>> counted_;
};

// `take` gives the result of a key whose read has passed its check. The leases that it leaves are
// released. With an `owner`, those that it takes may outlive the client.
template <typename T, typename Take>
void get_all(Call& call, Keys keys, const BufferSource& buffers, Duration wait, Want want,
             const std::shared_ptr<client::Core>& owner, std::vector<Maybe<T>>& results,
             Take take) {
  client::Stopwatch watch(call, "get", keys);
  // Each only once, or a read that always fails would be retried for ever.
  bool excused_buffers = false;
  bool excused_counts = false;
  const auto excuse = [&](Time since, bool& excused) {
    if (const Time now = boot_time(); now - since > kSlowStep && !std::exchange(excused, true))
      call.progressed(now);
  };
  for_each_present(call, keys, want, wait, results, [&](FoundList& present) {
    absl::InlinedVector<client::RangeRead, client::kFewKeys> reads(present.size());
    uint64_t bytes = 0;
    for (const Found& item : present) {
      item.holding->owner = owner;
      bytes += item.holding->grant.size;
    }
    call.core().part<client::RecentSizes>().note(bytes, present.size());
    const Time asked = boot_time();
    place(buffers, keys, present, reads);
    excuse(asked, excused_buffers);
    client::read_for_caller(call, reads);
    absl::InlinedVector<client::Holding*, wire::kLongestRun> left;
    bool all_are_final = true;
    for (size_t i = 0; i < reads.size(); ++i) {
      Found& item = present[i];
      all_are_final &= reads[i].result.ok() && !item.holding->grant.counted;
      if (reads[i].result.ok())
        results[item.index] = std::optional(take(item.holding, reads[i].buffer.size()));
      if (!item.holding) continue;
      item.holding->grant.released ? void(item.holding->end()) : left.push_back(item.holding.get());
    }
    if (!left.empty()) client::release_all(call.core(), left);
    if (all_are_final) return present.clear();
    FoundList again;
    Twins twins(present);
    for (size_t i = 0; i < reads.size(); ++i) {
      const Found& item = present[i];
      Result<>& result = reads[i].result;
      if (result.ok() && item.holding && item.holding->grant.counted) {
        result = result_of_count(*item.holding);
        if (!result.ok() && twins.have_counted(*item.holding)) result = {};
        excuse(asked, excused_counts);
      }
      if (result.ok()) continue;
      if (result.error().code != Errc::kLeaseInvalid) {
        results[item.index] = result.error();
        continue;
      }
      call.note(result.error());
      results[item.index] = std::optional<T>();
      again.push_back({.index = item.index, .turn = item.next_turn()});
    }
    present = std::move(again);
  });
}

void hand_over(client::Core& core, std::span<const Maybe<Lease>> leases, HandOver when) {
  absl::InlinedVector<client::Holding*, 1> counted;
  for (const Maybe<Lease>& lease : leases) {
    if (when == HandOver::kOnReturn && lease.ok() && *lease && (*lease)->counted())
      counted.push_back(&client::Internals::holding(**lease));
  }
  if (!counted.empty()) client::hand_over_all(core, counted);
}

// Offers each key its own buffer.
BufferSource source_of(std::span<const MutableBytes>& buffers, const uint64_t& offset) {
  return [&](std::span<BufferRequest> requests) {
    for (BufferRequest& request : requests) {
      const MutableBytes buffer = buffers[request.index];
      request = {request.index, buffer.size(), buffer.data(), offset};
    }
  };
}

}  // namespace

Result<> client::result_of_count(const Holding& holding) {
  switch (holding.outcome()) {
    case ReadOutcome::kTooLate:
      return Error{Errc::kLeaseInvalid, "other readers had the object's reads first"};
    case ReadOutcome::kRefused:
      return Error{Errc::kUnavailable, "no node could count the read, so the object is still there",
                   Reason::kBusy};
    default:
      return {};
  }
}

std::vector<Maybe<Lease>> client::get_uncounted(Call& call, const std::shared_ptr<Core>& core,
                                                Keys keys, const BufferSource& buffers) {
  std::vector<Maybe<Lease>> leases(keys.size());
  get_all(call, keys, buffers, 0s, Want::kValue, core, leases,
          [](std::shared_ptr<Holding>& holding, uint64_t /*size*/) {
            return Internals::lease(holding->grant.counted ? std::exchange(holding, {}) : holding);
          });
  return leases;
}

std::vector<Maybe<uint64_t>> Client::get_many_with(Keys keys, const BufferSource& buffers,
                                                   Duration wait) const {
  std::vector<Maybe<uint64_t>> sizes(keys.size());
  Call call(*cores_->core(), bounded(wait));
  get_all(call, keys, buffers, wait, Want::kValue, nullptr, sizes,
          [](const auto& /*holding*/, uint64_t size) { return size; });
  return sizes;
}

std::vector<Maybe<Lease>> Client::get_leased(Keys keys, const BufferSource& buffers, Duration wait,
                                             Leases held, HandOver when) const {
  const std::shared_ptr<client::Core>& core = cores_->core();
  std::vector<client::Pin> renewed_while_waiting;
  const auto take = [&](std::shared_ptr<client::Holding>& holding, uint64_t /*size*/) {
    if (held == Leases::kCounted && !holding->grant.counted) return Lease(holding);  // To release.
    if (wait > 0s && keys.size() > 1 && !holding->grant.counted)
      renewed_while_waiting.emplace_back(*holding);
    return Lease(std::move(holding));
  };
  const Want want = held == Leases::kAll ? Want::kLeasedValue : Want::kValue;
  std::vector<Maybe<Lease>> leases(keys.size());
  absl::Cleanup if_buffers_throws = [&] {
    for (Maybe<Lease>& lease : leases) {
      if (lease.ok() && *lease) (*lease)->forget_read();
    }
  };
  Call call(*core, bounded(wait));
  get_all(call, keys, buffers, wait, want, core, leases, take);
  std::move(if_buffers_throws).Cancel();
  hand_over(*core, leases, when);
  return leases;
}

std::vector<Maybe<uint64_t>> Client::get_many_into(Keys keys, std::span<const MutableBytes> buffers,
                                                   Duration wait) const {
  if (keys.size() != buffers.size()) {
    return {keys.size(), fail(Errc::kInvalidArgument, "{} keys need as many buffers, not {}",
                              keys.size(), buffers.size())};
  }
  return get_many_with(keys, source_of(buffers, 0), wait);
}

Maybe<uint64_t> Client::get_into(std::string_view key, MutableBytes buffer, uint64_t offset,
                                 Duration wait) const {
  std::span<const MutableBytes> buffers(&buffer, 1);
  return std::move(get_many_with({&key, 1}, source_of(buffers, offset), wait)[0]);
}

std::vector<Maybe<std::string>> Client::get_many(Keys keys, Duration wait) const {
  std::vector<Maybe<std::string>> values(keys.size());
  const auto sizes = get_many_with(
      keys,
      [&](std::span<BufferRequest> requests) {
        for (BufferRequest& request : requests) {
          Maybe<std::string>& value = values[request.index] = std::optional<std::string>();
          if (Result<std::string> buffer = client::value_buffer(request.size); buffer.ok()) {
            request.data = reinterpret_cast<std::byte*>(value->emplace(*std::move(buffer)).data());
          } else {
            value = buffer.error();
          }
        }
      },
      wait);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!values[i].ok()) continue;
    if (!sizes[i].ok()) {
      values[i] = sizes[i].error();
    } else if (!*sizes[i]) {
      values[i]->reset();
    }
  }
  return values;
}

Maybe<std::string> Client::get(std::string_view key, Duration wait) const {
  return std::move(get_many({&key, 1}, wait)[0]);
}

std::vector<Maybe<Lease>> Client::lease_many(Keys keys, Duration wait, HandOver when) const {
  const std::shared_ptr<client::Core>& core = cores_->core();
  std::vector<Maybe<Lease>> leases(keys.size());
  std::vector<client::Pin> renewed_while_waiting;
  Call call(*core, bounded(wait));
  client::Stopwatch watch(call, "lease", keys);
  for_each_present(call, keys, Want::kLease, wait, leases, [&](FoundList& present) {
    for (Found& item : present) {
      if (wait > 0s && present.size() < keys.size() && !item.holding->grant.counted)
        renewed_while_waiting.emplace_back(*item.holding);
      item.holding->owner = core;
      leases[item.index] = std::optional(Lease(std::move(item.holding)));
    }
    present.clear();
  });
  hand_over(*core, leases, when);
  return leases;
}

Maybe<Lease> Client::lease(std::string_view key, Duration wait) const {
  return std::move(lease_many({&key, 1}, wait)[0]);
}

std::vector<Result<bool>> Client::contains_many(Keys keys) const {
  std::vector<Result<bool>> results(keys.size());
  Call call(*cores_->core());
  client::Stopwatch watch(call, "contains", keys);
  for_each_present(call, keys, Want::kPresence, 0s, results, [&](FoundList& present) {
    for (const Found& item : present) results[item.index] = true;
    present.clear();
  });
  return results;
}

Result<bool> Client::contains(std::string_view key) const { return contains_many({&key, 1})[0]; }

}  // namespace leasehold
