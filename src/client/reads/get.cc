// The calls that look keys up: get, lease and contains.
#include "client/reads/get.h"

#include <absl/cleanup/cleanup.h>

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

Indices all_of(Keys keys) {
  Indices all(keys.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

// A slow step earns the call its time again, but only once, or a read that always fails would be
// retried for ever.
void excuse_once(Call& call, Time since, bool& excused) {
  if (const Time now = boot_time(); now - since > kSlowStep && !std::exchange(excused, true))
    call.progressed(now);
}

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

// Looks the keys that are `due` up, a window at a time, and then waits for those that are missing.
template <typename T, typename Use>
void for_each_present(Call& call, Keys keys, Indices due, Want want, Duration wait,
                      std::vector<Result<T>>& results, Use use) {
  const Time until = call.started() + bounded(wait);
  std::unique_ptr<client::KeyWait> key_wait;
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

// `take` gives the result of a key whose read has passed its check. It keeps the lease on any
// `reads` object, and those that it leaves are released. With an `owner`, those that it takes may
// outlive the client.
template <typename T, typename Take>
void get_all(Call& call, Keys keys, Indices due, const BufferSource& buffers, Duration wait,
             Want want, const std::shared_ptr<client::Core>& owner, std::vector<Maybe<T>>& results,
             Take take) {
  bool excused_buffers = false;
  for_each_present(call, keys, std::move(due), want, wait, results, [&](FoundList& present) {
    absl::InlinedVector<client::RangeRead, client::kFewKeys> reads(present.size());
    uint64_t bytes = 0;
    for (const Found& item : present) {
      item.holding->owner = owner;
      bytes += item.holding->grant.size;
    }
    call.core().part<client::RecentSizes>().note(bytes, present.size());
    const Time asked = boot_time();
    place(buffers, keys, present, reads);
    excuse_once(call, asked, excused_buffers);
    client::read_for_caller(call, reads);
    absl::InlinedVector<client::Holding*, wire::kLongestRun> left;
    FoundList again;
    for (size_t i = 0; i < reads.size(); ++i) {
      Found& item = present[i];
      if (const Result<>& result = reads[i].result; result.ok()) {
        results[item.index] = std::optional(take(item, reads[i].buffer.size()));
      } else if (result.error().code != Errc::kLeaseInvalid) {
        results[item.index] = result.error();
      } else {
        call.note(result.error());
        again.push_back({.index = item.index, .turn = item.next_turn()});
      }
      if (!item.holding) continue;
      item.holding->grant.released ? void(item.holding->end()) : left.push_back(item.holding.get());
    }
    if (!left.empty()) client::release_all(call.core(), left);
    again.empty() ? present.clear() : void(present = std::move(again));
  });
}

// The reads of `reads` objects that a get has made. Those that it does not count are given back.
class UncountedReads {
 public:
  UncountedReads() = default;
  UncountedReads(const UncountedReads&) = delete;
  UncountedReads& operator=(const UncountedReads&) = delete;
  ~UncountedReads() {
    for (const Found& read : reads_) read.holding->forget_read();
  }

  bool empty() const { return reads_.empty(); }
  bool any_may_have_counted() const { return any_may_have_counted_; }
  void add(Found& item) {
    reads_.push_back({.index = item.index, .holding = std::move(item.holding)});
  }

  // Gives the keys that came too late. To look them up again finds a miss or a newer version.
  Indices count(Call& call, std::vector<Maybe<uint64_t>>& sizes) {
    const FoundList reads = std::exchange(reads_, {});
    absl::InlinedVector<client::Holding*, client::kFewKeys> holdings;
    for (const Found& read : reads) holdings.push_back(all_.emplace_back(read.holding).get());
    client::join_twins(all_);
    client::release_all(call.core(), holdings);
    Indices late;
    for (const Found& read : reads) {
      const Result<> counted = read.holding->result_of_count();
      any_may_have_counted_ |= counted.ok() || counted.error().read;
      if (counted.ok()) continue;
      if (counted.error().code != Errc::kLeaseInvalid) {
        sizes[read.index] = counted.error();
        continue;
      }
      call.note(counted.error());
      sizes[read.index] = std::optional<uint64_t>();
      late.push_back(read.index);
    }
    if (!any_may_have_counted_) all_.clear();
    return late;
  }

 private:
  FoundList reads_;
  absl::InlinedVector<std::shared_ptr<client::Holding>, 1>
      all_;  // Those that have been counted too.
  bool any_may_have_counted_ = false;
};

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

std::vector<Maybe<Lease>> client::get_uncounted(Call& call, const std::shared_ptr<Core>& core,
                                                Keys keys, const BufferSource& buffers) {
  std::vector<Maybe<Lease>> leases(keys.size());
  Stopwatch watch(call, "get", keys);
  get_all(call, keys, all_of(keys), buffers, 0s, Want::kValue, core, leases,
          [](Found& item, uint64_t /*size*/) {
            std::shared_ptr<Holding>& holding = item.holding;
            return Internals::lease(holding->grant.counted ? std::exchange(holding, {}) : holding);
          });
  return leases;
}

// No read counts until the last key has come, since a reader may die in its wait. Once some have,
// it waits for no key that it has lost.
std::vector<Maybe<uint64_t>> Client::get_many_with(Keys keys, const BufferSource& buffers,
                                                   Duration wait) const {
  std::vector<Maybe<uint64_t>> sizes(keys.size());
  Call call(*cores_->core(), bounded(wait));
  client::Stopwatch watch(call, "get", keys);
  UncountedReads reads;
  const auto take = [&](Found& item, uint64_t size) {
    if (item.holding->grant.counted) reads.add(item);
    return size;
  };
  bool excused_counts = false;
  for (Indices due = all_of(keys); !due.empty();) {
    get_all(call, keys, std::move(due), buffers, reads.any_may_have_counted() ? 0s : wait,
            Want::kValue, nullptr, sizes, take);
    if (reads.empty()) break;
    const Time asked = boot_time();
    due = reads.count(call, sizes);
    excuse_once(call, asked, excused_counts);
    if (const Result<> going = due.empty() ? Result<>() : call.pause(); !going.ok()) {
      for (const size_t index : std::exchange(due, {})) sizes[index] = going.error();
    }
  }
  return sizes;
}

std::vector<Maybe<Lease>> Client::get_leased(Keys keys, const BufferSource& buffers, Duration wait,
                                             Leases held, HandOver when) const {
  const std::shared_ptr<client::Core>& core = cores_->core();
  std::vector<client::Pin> renewed_while_waiting;
  const auto take = [&](Found& item, uint64_t /*size*/) {
    std::shared_ptr<client::Holding>& holding = item.holding;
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
  client::Stopwatch watch(call, "get", keys);
  get_all(call, keys, all_of(keys), buffers, wait, want, core, leases, take);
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
      if (const auto& read = sizes[i].error().read) read->value = **std::move(values[i]);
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
  for_each_present(call, keys, all_of(keys), Want::kLease, wait, leases, [&](FoundList& present) {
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
  for_each_present(call, keys, all_of(keys), Want::kPresence, 0s, results, [&](FoundList& present) {
    for (const Found& item : present) results[item.index] = true;
    present.clear();
  });
  return results;
}

Result<bool> Client::contains(std::string_view key) const { return contains_many({&key, 1})[0]; }

}  // namespace leasehold
