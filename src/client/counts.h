// A client's reads of `reads` objects that no head has acknowledged yet. It does no I/O, and any
// thread may use it.
//
// Invariant: a count stays until it is acknowledged. Its floor rises only if every attempt has been
// refused.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/mutex.h"
#include "rpc/connection.h"

namespace leasehold::client {

class Counts final : public rpc::Listener {
 public:
  using Ticket = uint32_t;
  using Tickets = std::vector<Ticket>;

  struct Unsent {
    Ticket ticket;
    uint64_t hash;
    rpc::Endpoint* node;  // Its granter.
  };
  using UnsentList = absl::InlinedVector<Unsent, 4>;

  // False if there are too many.
  bool add(rpc::Endpoint& granter, uint64_t hash, const wire::Count& count, Time now);
  bool empty() const { return size_.load(std::memory_order_relaxed) == 0; }
  bool has_any_for(uint64_t hash) const;
  // Nothing once it has been acknowledged.
  std::optional<uint64_t> hash_of(Ticket ticket) const;
  Tickets find(absl::FunctionRef<bool(std::string_view key, uint64_t hash)> chosen) const;

  // Each is given once, for its first attempt. Call hurry() for one that could not be made.
  bool has_unsent() const { return has_unsent_.load(std::memory_order_relaxed); }
  UnsentList take_unsent();
  void hurry(Ticket ticket);
  // Those that need another attempt, by granter. They are not given again until put_back().
  std::vector<Tickets> take_overdue(Time now);
  void put_back(const Tickets& tickets);

  // Appends an attempt for `node` to `out`, or a no-op if the count has just been acknowledged. If
  // the granter is being passed over, it is left a release.
  void emit(Ticket ticket, const rpc::Endpoint& node, uint32_t id, std::string& out);
  void on_reply(Ticket ticket, wire::Status status, std::string_view body) override;

 private:
  struct Entry {
    wire::Count count;  // Without its key.
    std::string key;
    uint64_t hash = 0;
    rpc::Endpoint* granter = nullptr;
    Time due_at{0};
    uint32_t unrefused = 0;  // Attempts.
    Time stale_since = kNever;
    bool granter_was_told = false;
  };

  void forget(Ticket ticket, uint64_t hash) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  absl::flat_hash_map<Ticket, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, uint32_t> per_hash_ ABSL_GUARDED_BY(mutex_);
  UnsentList unsent_ ABSL_GUARDED_BY(mutex_);
  Ticket last_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<size_t> size_{0};
  std::atomic<bool> has_unsent_{false};
};

}  // namespace leasehold::client
