// The calls that look keys up: get, lease and contains.
#include "base/error.h"
#include "client/lookup.h"
#include "client/read.h"

namespace leasehold {
namespace {

using client::Call;
using client::Found;
using client::FoundList;
using client::Want;

// A wait that is out of range fails the call. This only keeps sums with it from overflowing.
Duration bounded(Duration wait) { return std::clamp<Duration>(wait, 0s, wire::kMaxDuration); }

// Looks keys up a window at a time, and hands those that are present to `use`. That leaves in its
// list the ones to look up again. Missing keys are waited for, and errors go into `results`.
template <typename T, typename Use>
void for_each_present(Call& call, Keys keys, Want want, Duration wait,
                      std::vector<Result<T>>& results, Use use) {
  const Time until = call.started() + bounded(wait);
  for (size_t first = 0; first < keys.size(); first += client::kWindow) {
    FoundList todo(std::min(client::kWindow, keys.size() - first));
    for (size_t i = 0; i < todo.size(); ++i) todo[i].index = first + i;
    Result<> going = client::check_wait(wait);
    while (!todo.empty() && going.ok()) {
      client::look_up(call, keys, todo, want);
      FoundList present;
      present.reserve(todo.size());
      FoundList missing;
      const bool waiting = wait > 0s && boot_time() < until;
      for (Found& item : todo) {
        if (item.error) results[item.index] = std::move(*item.error);
        if (item.present) {
          present.push_back(std::move(item));
        } else if (!item.error && waiting) {
          missing.push_back(std::move(item));
        }
      }
      const size_t found = present.size();
      if (found > 0) use(present);
      if (present.size() < found && keys.size() > 1) call.progressed(boot_time());
      if (!present.empty()) {
        going = call.pause();
      } else if (!missing.empty()) {
        going = client::watch(call, keys, missing, until);
      }
      todo = std::move(present);
      todo.insert(todo.end(), missing.begin(), missing.end());
    }
    for (const Found& item : todo) results[item.index] = going.error();
  }
}

// `place` gives each read its buffer and offset, or an error.
template <typename Place>
std::vector<Maybe<uint64_t>> get_all(client::Core& core, Keys keys, Duration wait, Place place) {
  std::vector<Maybe<uint64_t>> results(keys.size());
  Call call(core, bounded(wait));
  for_each_present(call, keys, Want::kValue, wait, results, [&](FoundList& present) {
    absl::InlinedVector<client::RangeRead, 1> reads;
    absl::InlinedVector<client::Holding*, 1> holdings;
    for (const Found& item : present) {
      reads.push_back({item.holding.get()});
      holdings.push_back(item.holding.get());
    }
    place(present, reads);
    client::read_all(call, reads);
    client::release_all(core, holdings);
    FoundList again;
    for (size_t i = 0; i < reads.size(); ++i) {
      if (reads[i].result.ok()) {
        results[present[i].index] = std::optional(reads[i].buffer.size());
      } else if (reads[i].result.error().code != Errc::kLeaseInvalid) {
        results[present[i].index] = reads[i].result.error();
      } else {
        call.note(reads[i].result.error());
        again.push_back({.index = present[i].index, .turn = present[i].next_turn()});
      }
    }
    present = std::move(again);
  });
  return results;
}

}  // namespace

std::vector<Maybe<uint64_t>> Client::get_many_with(Keys keys, const BufferSource& buffers,
                                                   Duration wait) const {
  return get_all(*cores_->core(), keys, wait, [&](const FoundList& present, auto& reads) {
    absl::InlinedVector<BufferRequest, 1> requests;
    for (const Found& item : present) requests.push_back({item.index, item.holding->grant.size});
    buffers(requests);
    for (size_t i = 0; i < reads.size(); ++i) {
      if (requests[i].data != nullptr) {
        reads[i].buffer = {requests[i].data, requests[i].size};
      } else if (requests[i].size > 0) {
        reads[i].result = fail(Errc::kInvalidArgument, "no buffer was given for {}",
                               format_size(requests[i].size));
      }
    }
  });
}

std::vector<Maybe<uint64_t>> Client::get_many_into(Keys keys, std::span<const MutableBytes> buffers,
                                                   Duration wait) const {
  if (keys.size() != buffers.size()) {
    return {keys.size(), fail(Errc::kInvalidArgument, "{} keys need as many buffers, not {}",
                              keys.size(), buffers.size())};
  }
  return get_all(*cores_->core(), keys, wait, [&](const FoundList& present, auto& reads) {
    for (size_t i = 0; i < reads.size(); ++i) reads[i].buffer = buffers[present[i].index];
  });
}

Maybe<uint64_t> Client::get_into(std::string_view key, MutableBytes buffer, uint64_t offset,
                                 Duration wait) const {
  return std::move(
      get_all(*cores_->core(), {&key, 1}, wait, [&](const FoundList& /*present*/, auto& reads) {
        reads[0].buffer = buffer;
        reads[0].offset = offset;
      })[0]);
}

std::vector<Maybe<std::string>> Client::get_many(Keys keys, Duration wait) const {
  std::vector<Maybe<std::string>> values(keys.size());
  const auto sizes = get_many_with(
      keys,
      [&](std::span<BufferRequest> requests) {
        for (BufferRequest& request : requests) {
          request.data = reinterpret_cast<std::byte*>(
              values[request.index]->emplace(request.size, '\0').data());
        }
      },
      wait);
  for (size_t i = 0; i < keys.size(); ++i) {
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

std::vector<Maybe<Lease>> Client::lease_many(Keys keys, Duration wait) const {
  const std::shared_ptr<client::Core>& core = cores_->core();
  std::vector<Maybe<Lease>> leases(keys.size());
  std::vector<client::Pin> renewed_while_waiting;
  Call call(*core, bounded(wait));
  for_each_present(call, keys, Want::kLease, wait, leases, [&](FoundList& present) {
    for (Found& item : present) {
      if (wait > 0s && present.size() < keys.size())
        renewed_while_waiting.emplace_back(*item.holding);
      item.holding->owner = core;
      leases[item.index] = std::optional(Lease(std::move(item.holding)));
    }
    present.clear();
  });
  return leases;
}

Maybe<Lease> Client::lease(std::string_view key, Duration wait) const {
  return std::move(lease_many({&key, 1}, wait)[0]);
}

std::vector<Result<bool>> Client::contains_many(Keys keys) const {
  std::vector<Result<bool>> results(keys.size());
  Call call(*cores_->core());
  for_each_present(call, keys, Want::kPresence, 0s, results, [&](FoundList& present) {
    for (const Found& item : present) results[item.index] = true;
    present.clear();
  });
  return results;
}

Result<bool> Client::contains(std::string_view key) const { return contains_many({&key, 1})[0]; }

}  // namespace leasehold
