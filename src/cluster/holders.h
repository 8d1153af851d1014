// How many bytes each client has under lease, with no record for each lease.
//
// Each connection has an account, so that threads seldom share one. It has a sum for
// each recent period. A grant adds to the present one, and its token names both, so a release takes
// from the right sum whoever sends it. A period is dropped once all its leases have expired. An
// account outlives its connection until then.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "lease/token.h"

namespace leasehold::cluster {

class Holders {
 public:
  struct Holder {
    std::string name;
    bool connected = false;
    uint64_t leased_bytes = 0;  // An object counts once for each lease.
    uint64_t grants = 0;
    uint64_t releases = 0;
  };
  // Keeps an account open.
  using Account = std::shared_ptr<const uint16_t>;

  // No lease lasts longer than `span`.
  Holders(Duration span, Time now);

  // Past 65,535 accounts, further clients share number 0.
  Account open(const std::string& name);
  lease::Holder charge(uint16_t account, uint64_t size);
  void credit(lease::Holder holder, uint64_t size, uint64_t releases);
  // One thread calls it, often.
  void tick(Time now);
  // Those with any grant, summed by name, and sorted by their leased bytes.
  std::vector<Holder> largest(size_t limit) const;

 private:
  static constexpr uint8_t kPeriods = 32;

  // All zeros is an empty one.
  struct alignas(64) Sums {
    std::atomic<uint64_t> grants;
    std::atomic<uint64_t> releases;
    std::array<std::atomic<int64_t>, kPeriods> bytes;

    uint64_t leased_bytes() const;
  };

  Sums& sums(uint16_t account) const { return reinterpret_cast<Sums*>(sums_.get())[account]; }
  void begin_period();

  const Duration period_length_;
  Time next_period_;
  std::atomic<uint8_t> period_{0};
  Mapping sums_;  // Pages that no account uses cost nothing.
  mutable Mutex mutex_;
  std::vector<std::pair<std::string, Account>> accounts_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint16_t> unused_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
