#include "lease/folded_lease.h"

#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace leasehold::lease {
namespace {

uint64_t check_of(Time expiry) {
  auto bits = static_cast<uint64_t>(expiry.count());
  for (const int shift : {32, 16, 8}) bits ^= bits >> shift;
  return 0x100 | (bits & 0xff);
}

// A kill falls between instructions, so only the compiler has to be kept in order.
void set_expiry(FoldedLease& lease, Time expiry) {
  lease.check = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  lease.expiry_ns.store(expiry.count(), std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  lease.check = check_of(expiry);
}

// A count that reaches its limit stays there, and its window is left to expire.
void count_up(uint32_t& count, uint32_t step) { count += std::min(step, UINT32_MAX - count); }

uint32_t count_down(uint32_t& count) {
  LH_CHECK(count > 0);
  return count -= count == UINT32_MAX ? 0 : 1;
}

}  // namespace

void LeaseBook::reset(FoldedLease& lease) const {
  set_expiry(lease, Time(0));
  lease.watermark = spent_.last_issued();
  lease.count = 0;
  lease.sealed = 0;
  lease.sum = lease.fold();
}

void LeaseBook::inherit(FoldedLease& lease, Time now, Time latest) {
  const bool damaged = lease.check != 0 && lease.check != check_of(lease.expiry());
  const Time expiry = damaged ? latest : std::min(lease.expiry(), latest);
  if (expiry <= now) return reset(lease);
  lease.watermark = spent_.last_issued();
  lease.count = 1;  // No token names this holder.
  lease.sealed = 0;
  set_expiry(lease, expiry);
  lease.sum = lease.fold();
}

uint64_t LeaseBook::grant(FoldedLease& lease, Time now, uint32_t count) {
  expire(lease, now);
  const Time expiry = now + timing_.span();
  if (lease.count > 0 && expiry - lease.expiry() > timing_.window()) {
    if (sealed_in_use_ < limits_.sealed_windows) {
      seal(lease);
    } else {
      LH_PROBE("lease.pool_overflow");
      ++pool_overflows_;
      set_expiry(lease, expiry);
    }
  }
  // An inherited expiry lies further out if the TTL was longer before the restart.
  if (lease.count == 0) set_expiry(lease, std::max(expiry, lease.expiry()));
  count_up(lease.count, count);
  lease.sum = lease.fold();
  return spent_.issue(lease.expiry(), count);
}

Released LeaseBook::release(FoldedLease& lease, uint64_t token, Time now) {
  expire(lease, now);
  if (token <= lease.watermark || !spent_.remembers(token)) return Released::kStale;
  if (!spent_.spend(token)) return Released::kDuplicate;

  if (lease.sealed == 0 || token > window(lease.sealed).last) {
    count_down(lease.count);
  } else {
    uint32_t id = lease.sealed;
    while (window(id).older != lease.sealed && token <= window(window(id).older).last) {
      id = window(id).older;
    }
    if (count_down(window(id).count) == 0) discard(lease, id);
  }
  settle(lease);
  return Released::kCounted;
}

bool LeaseBook::live(FoldedLease& lease, uint64_t token, Time now) {
  expire(lease, now);
  return token > lease.watermark && spent_.remembers(token) && !spent_.spent(token);
}

uint64_t LeaseBook::holders(const FoldedLease& lease) {
  uint64_t count = lease.count;
  for (uint32_t id = lease.sealed; id != 0;) {
    count += window(id).count;
    id = window(id).older == lease.sealed ? 0 : window(id).older;
  }
  return count;
}

Time LeaseBook::first_expiry(const FoldedLease& lease) {
  return lease.sealed == 0 ? lease.expiry() : window(window(lease.sealed).newer).expiry;
}

void LeaseBook::expire(FoldedLease& lease, Time now) {
  if (lease.sealed == 0 && (lease.count == 0 || lease.held(now))) return;
  while (lease.sealed != 0) {
    const uint32_t oldest = window(lease.sealed).newer;
    if (now < window(oldest).expiry) break;
    expired_holders_ += window(oldest).count;
    discard(lease, oldest);
  }
  if (lease.count > 0 && !lease.held(now)) expired_holders_ += std::exchange(lease.count, 0);
  settle(lease);
}

void LeaseBook::seal(FoldedLease& lease) {
  uint32_t id = free_window_;
  if (id == 0) {
    windows_.emplace_back();
    id = static_cast<uint32_t>(windows_.size());
  } else {
    free_window_ = window(id).older;
  }
  ++sealed_in_use_;
  const uint32_t newest = lease.sealed == 0 ? id : lease.sealed;
  const uint32_t oldest = lease.sealed == 0 ? id : window(newest).newer;
  window(id) = {spent_.last_issued(), lease.expiry(), lease.count, newest, oldest};
  window(newest).newer = id;
  window(oldest).older = id;
  lease.sealed = id;
  lease.count = 0;
}

// The tokens of a window that drains in the middle are all spent, so they need no record.
void LeaseBook::discard(FoldedLease& lease, uint32_t id) {
  Window& gone = window(id);
  if (id == window(lease.sealed).newer) lease.watermark = gone.last;
  if (id == lease.sealed) lease.sealed = gone.older == id ? 0 : gone.older;
  window(gone.older).newer = gone.newer;
  window(gone.newer).older = gone.older;
  gone.older = std::exchange(free_window_, id);
  --sealed_in_use_;
}

void LeaseBook::settle(FoldedLease& lease) {
  if (lease.count == 0 && lease.sealed == 0) return reset(lease);
  if (lease.count == 0) set_expiry(lease, window(lease.sealed).expiry);
  lease.sum = lease.fold();
}

}  // namespace leasehold::lease
