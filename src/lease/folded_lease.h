// The folded lease. An object keeps one expiry, one watermark and one count, however many readers
// hold it.
//
// Invariant: the expiry is that of the newest window with a holder left, or zero if there is none,
// and every token at or below the watermark belongs to a window that has drained or expired.
//
// A window takes grants for a quarter of the skew bound, and its expiry is fixed when it opens. So
// every grant is protected for at least TTL + skew/2, and for at most TTL + 3/4 skew, which leaves
// the last quarter for noticing. A window that still has holders when the next one opens is sealed:
// it drains aside, as one record from a bounded pool.
//
// Nothing here locks, reads a clock or does I/O. The caller holds the lock that covers the book and
// its objects, and reads `now`, which never goes back, under that lock.
#pragma once

#include <atomic>
#include <deque>

#include "base/clock.h"
#include "lease/spent_set.h"

namespace leasehold::lease {

inline constexpr Duration kMinSkew = 10ms;

struct Timing {
  Duration ttl = 30s;
  Duration skew = 1s;

  Duration window() const { return skew / 4; }
  Duration of_item() const { return ttl + skew / 2; }
  Duration span() const { return ttl + skew / 2 + window(); }
};

//  0         8                      16      20                24
//  | expiry  | watermark:55 check:9 | count | sealed:24 sum:8 |
struct FoldedLease {
  std::atomic<int64_t> expiry_ns{0};
  uint64_t watermark : 55 = 0;
  uint64_t check : 9 = 0;    // Of the expiry. It is 0 during a change, and in earlier releases.
  uint32_t count = 0;        // Unreleased holders in the open window.
  uint32_t sealed : 24 = 0;  // The newest sealed window, or 0.
  uint32_t sum : 8 = 0;      // Of the rest. Only the process that wrote it reads it.

  // Safe without the lock, as a filter. Only under the lock is the answer final.
  Time expiry() const { return Time(expiry_ns.load(std::memory_order_relaxed)); }
  bool held(Time now) const { return now < expiry(); }

  // False if anything but a LeaseBook has changed it.
  bool intact() const { return sum == fold(); }
  uint8_t fold() const {
    uint64_t bits = expiry().count() ^ watermark ^ (uint64_t{sealed} << 32 | count);
    bits ^= bits >> 32;
    bits ^= bits >> 16;
    return static_cast<uint8_t>(bits ^ bits >> 8);
  }
};
static_assert(sizeof(FoldedLease) == 24);

enum class Released : uint8_t {
  kCounted,
  kStale,      // At or below the watermark, or forgotten by the spent set.
  kDuplicate,  // Above the watermark, but released before.
};

// The token sequence, spent set and sealed windows that the objects of one shard share.
class LeaseBook {
 public:
  struct Limits {
    uint32_t sealed_windows = 1U << 22;              // Below 2^24.
    uint64_t remembered_tokens = uint64_t{1} << 29;  // 17 million grants a second for 30 s.
  };

  LeaseBook(Timing timing, Limits limits)
      : timing_(timing), limits_(limits), spent_(limits.remembered_tokens) {}
  explicit LeaseBook(Timing timing) : LeaseBook(timing, Limits{}) {}

  // Starts an object with no holders. Tokens of the slot's earlier objects are below its watermark.
  void reset(FoldedLease& lease) const;
  // Takes over what an earlier process left, whose leases all end by `latest`. They become a window
  // which can only expire. An expiry that fails its check is taken to be the latest.
  void inherit(FoldedLease& lease, Time now, Time latest);

  // Adds `count` holders, whose tokens follow each other, and gives the last one's sequence number.
  uint64_t grant(FoldedLease& lease, Time now, uint32_t count = 1);
  // `token` must be one that grant() gave for this FoldedLease.
  Released release(FoldedLease& lease, uint64_t token, Time now);
  // Whether `token` is unreleased and unexpired. A renewal is a grant against a live token.
  bool live(FoldedLease& lease, uint64_t token, Time now);
  // How many holders have neither released nor been found to have expired.
  uint64_t holders(const FoldedLease& lease);
  // That of the oldest window with a holder left, or zero if there is none.
  Time first_expiry(const FoldedLease& lease);
  // These two need a live token.
  Claim claim(uint64_t token) { return spent_.claim(token); }
  void set_claim(uint64_t token, Claim claim) { spent_.set_claim(token, claim); }
  // Ends the windows that are due.
  void expire(FoldedLease& lease, Time now);
  // Forgets tokens too old to matter.
  void trim(Time now) { spent_.trim(now); }

  const Timing& timing() const { return timing_; }
  size_t sealed_windows() const { return sealed_in_use_; }
  uint64_t expired_holders() const { return expired_holders_; }
  uint64_t pool_overflows() const { return pool_overflows_; }

 private:
  // It covers the tokens above the next older window's `last`, up to its own.
  struct Window {
    uint64_t last = 0;
    Time expiry{0};
    uint32_t count = 0;
    uint32_t older = 0;  // The two links make a ring: the newest's `newer` is the oldest.
    uint32_t newer = 0;
  };

  Window& window(uint32_t id) { return windows_[id - 1]; }
  void seal(FoldedLease& lease);
  void discard(FoldedLease& lease, uint32_t id);
  void settle(FoldedLease& lease);

  Timing timing_;
  Limits limits_;
  SpentSet spent_;
  std::deque<Window> windows_;
  uint32_t free_window_ = 0;
  size_t sealed_in_use_ = 0;
  uint64_t expired_holders_ = 0;
  uint64_t pool_overflows_ = 0;
};

}  // namespace leasehold::lease
