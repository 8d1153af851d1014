// Decides how many bytes may come with a call's grants, and keeps them until the caller has given
// buffers for them. Most stay where they were received.
//
// Such a value costs a copy more at each end, and a fetch costs the whole call two more round
// trips. So the longer those take, the more may come. A batch of small values then takes its few
// large ones along, and one of large values is still fetched.
#pragma once

#include <atomic>

#include "base/per_thread.h"
#include "rpc/connection.h"
#include "rpc/executor.h"

namespace leasehold::client {

// Whether a client's last read was of large values. Any thread may use it.
class RecentSizes {
 public:
  bool are_large() const { return large_.load(std::memory_order_relaxed); }
  void note(uint64_t bytes, size_t values) {
    if (const bool large = bytes > values * kLarge; large != are_large())
      large_.store(large, std::memory_order_relaxed);
  }

 private:
  static constexpr uint64_t kLarge = 256 * kKiB;

  std::atomic<bool> large_{true};
};

class CarriedValues {
 public:
  CarriedValues(const RecentSizes& recent, size_t keys) : recent_(recent), keys_(keys) {}

  // For a lookup among that many to one node. See wire::Lookup.
  uint32_t limit_among(size_t lookups, const rpc::Stream& stream) const {
    if (lookups > wire::kLongestRun) return wire::kAlwaysInline;
    if (keys_ > kMostInABatch) return wire::kUsualInline;
    // Its node may serve it in one run with other tasks' lookups, which could share no fetch.
    const bool is_among_others = is_a_tasks_ && keys_ == 1 && stream.grants_due > 1;
    if (is_among_others && !recent_.are_large()) return wire::kMaxInline;
    const size_t for_one = recent_.are_large() ? wire::kUsualInline : kForAnOutlier;
    const size_t worth_it = wire::kUsualInline + stream.round_trip / 1us * kCopiedInAMicrosecond;
    return std::min<size_t>({for_one + (lookups - 1) * kForEachOther, worth_it, wire::kMaxInline});
  }

  // For the handler of the reply that has the value.
  Bytes keep(Bytes value, const rpc::Connection& from) {
    if (value.empty()) return {};
    rpc::ReplyBuffer* const buffer = per_thread<rpc::ReplyBuffer>();
    Owner owner = from.block_of_reply();
    if (!owner && buffer != nullptr && !is_a_tasks_) owner = buffer->keep(value);
    if (owner) {
      if (owners_.empty() || owners_.back() != owner) owners_.push_back(std::move(owner));
      return value;
    }
    owners_.push_back(buffer != nullptr && value.size() > kLargestFromTheHeap
                          ? buffer->take_block(value.size())
                          : Owner(new std::byte[value.size()]));
    std::memcpy(owners_.back().get(), value.data(), value.size());
    return {owners_.back().get(), value.size()};
  }

 private:
  using Owner = rpc::ReplyBuffer::Owner;

  static constexpr size_t kLargestFromTheHeap = 8 * kKiB;
  static constexpr size_t kMostInABatch = 128;  // A wider call's bytes outweigh its round trips.
  static constexpr size_t kForAnOutlier = 2 * kMiB;
  static constexpr size_t kForEachOther = 64 * kKiB;
  static constexpr size_t kCopiedInAMicrosecond = 4 * kKiB;

  const RecentSizes& recent_;
  const size_t keys_;
  // Tasks overlap, so their thread's buffer could never begin again. Their values are copied.
  const bool is_a_tasks_ = rpc::Task::current() != nullptr;
  absl::InlinedVector<Owner, 1> owners_;
};

}  // namespace leasehold::client
