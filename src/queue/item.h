// What one node knows of one item of a queue. It is in memory only. See item_record.h for the rest.
#pragma once

#include "base/clock.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

using wire::ItemId;

// A writer's confirmation is usually on its way. Waiting for it spares a receipt, and lets a batch
// that is slow to arrive go to one taker, not an item or two to each.
inline constexpr Duration kConfirmTime = 500ms;

struct Item {
  enum class State : uint8_t { kIdle, kArriving, kReady, kHeld, kAside };
  enum class Lease : uint8_t {
    kNone,
    kUnsent,  // The item has been picked for the claim, and may yet be withheld.
    kLive,
    kLapsed,    // Its taker may take it up again.
    kReturned,  // For good.
  };
  // What the taker has said of its claim. See wire::Held.
  enum class Take : uint8_t { kUntold, kWaits, kMayHaveEnded };
  // What its removal counts as. Another node counts one that it has begun.
  enum class Fate : uint8_t { kUncounted, kDone, kDropped, kExpired };

  uint32_t slot = 0;  // With the stamp, this finds its object.
  uint32_t stamp = 0;
  uint64_t size = 0;
  uint64_t step = wire::kNoStep;
  Time arrived{0};
  uint32_t parts = 0;  // Not 0 for a seal, which has their lowest step. See Assembler.
  uint64_t parts_size = 0;
  bool led = false;        // This node heads its partition.
  bool inherited = false;  // Another process has headed it.
  bool closed = false;     // That process may still have a lease on it. See Succession.
  bool vouched = false;    // It is closed, but this node has heard of its every delivery.
  bool stalled = false;    // A copy would not hear of its lease, or it awaits a merge.
  bool standby = false;    // And undecided. See Standbys.
  bool confirmed = false;  // See wire::Confirm.
  bool seen = false;       // A caller may have had it, apart from the deliveries that count.
  bool saved_seen = false;
  State state = State::kIdle;
  Fate fate = Fate::kUncounted;  // As the last write that set out to remove it has said.
  uint16_t deliveries = 0;
  uint16_t max_deliveries = UINT16_MAX;
  uint64_t claim = 0;  // The last that is known.
  Lease lease = Lease::kNone;
  Take take = Take::kMayHaveEnded;
  uint16_t saved = 0;    // The count of deliveries that is in the store.
  bool marked = false;   // The store may have it as under a claim.
  Term term = 0;         // Of the last head whose word on it this node has.
  bool counted = false;  // `deliveries` includes that claim's.
  Time held_until{0};    // On a copy, an item with a lease is idle, and still has this.

  bool claimed() const { return lease == Lease::kUnsent || lease == Lease::kLive; }
  // A claim in the store stands for one more. See item_record.h.
  uint16_t deliveries_to_save() const { return deliveries - (claimed() && deliveries > 0 ? 1 : 0); }
  bool awaits_confirmation(Time now) const {
    return parts == 0 && !confirmed && !inherited && now - arrived < kConfirmTime;
  }
};

}  // namespace leasehold::queue
