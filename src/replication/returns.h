// Lets the last copy answer a client's write, on that client's own connection to it. That saves the
// hop back to the head. The client names the connection by its return address.
//
// Invariant: the last copy answers only for a write that it would serve to a reader, in a chain
// whose copies are all in sync. No copy takes such a write back. The head hears of it a moment
// later, and until then holds up whatever would show the older state.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replication/environment.h"
#include "replication/unconfirmed_bytes.h"

namespace leasehold::replication {

// A node's connections from clients. Any thread may use it.
class ReturnAddresses {
 public:
  void add(uint64_t address, const std::weak_ptr<Outlet>& outlet) {
    Stripe& stripe = stripes_[address % kStripes];
    const Lock lock(stripe.mutex);
    stripe.outlets.emplace(address, outlet);
  }
  void remove(uint64_t address) {
    Stripe& stripe = stripes_[address % kStripes];
    const Lock lock(stripe.mutex);
    stripe.outlets.erase(address);
  }
  // Null unless that connection is open.
  std::shared_ptr<Outlet> find(uint64_t address) {
    Stripe& stripe = stripes_[address % kStripes];
    const Lock lock(stripe.mutex);
    const auto found = stripe.outlets.find(address);
    return found != stripe.outlets.end() ? found->second.lock() : nullptr;
  }

 private:
  static constexpr size_t kStripes = 16;
  struct alignas(kCacheLine) Stripe {
    Mutex mutex;
    absl::flat_hash_map<uint64_t, std::weak_ptr<Outlet>> outlets ABSL_GUARDED_BY(mutex);
  };

  std::array<Stripe, kStripes> stripes_;
};

// A head's pending writes whose clients may have had their answers. What is said of the whole node,
// such as that it is full, must wait for these, and starts no more meanwhile.
class Delegations {
 public:
  using Share = UnconfirmedBytes::Share;
  static constexpr Duration kLongest = 250ms;  // A chain that is stuck must not hold up the others.

  // Null during a pause.
  Share add(uint64_t ticks) { return ticks < paused_until_ ? Share() : open_.add(1); }
  bool any() const { return open_.total() > 0; }
  void pause_until(uint64_t ticks) { paused_until_ = std::max(paused_until_.load(), ticks); }

  // Were the last copy lost, the head would serve no unacknowledged put until another had it.
  std::atomic<bool> has_spare_machine{false};
  // Otherwise a put may soon be waiting for the room that an acknowledgement frees.
  std::atomic<bool> has_spare_room{false};

 private:
  UnconfirmedBytes open_;
  std::atomic<uint64_t> paused_until_{0};
};

}  // namespace leasehold::replication
