// What one node knows of one item of a queue. It is in memory only. See item_record.h for the rest.
#pragma once

#include "base/clock.h"
#include "queue/arrears.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

using wire::ItemId;

// A writer's confirmation is usually on its way. Waiting for it spares a receipt, and lets a batch
// that is slow to arrive go to one taker, not an item or two to each.
inline constexpr Duration kConfirmTime = 500ms;

// The last take that is known to have been given an item.
struct Claim {
  enum class Lease : uint8_t {
    kNone,
    kUnsent,  // The item has been picked for the claim, and may yet be withheld.
    kLive,
    kLapsed,    // Its taker may take it up again.
    kReturned,  // For good.
  };
  // What the taker has said of it. See wire::Held.
  enum class Take : uint8_t { kUntold, kWaits, kMayHaveEnded };

  uint64_t id = 0;
  Term term = 0;  // Of the last head whose word on it this node has.
  Lease lease = Lease::kNone;
  Take take = Take::kMayHaveEnded;
  bool counted = false;  // The item's `deliveries` includes this one.
};

// What this node may do with an item. It becomes kClosed when the node takes over its partition,
// then perhaps kVouched, and then kOpen. It may become kCopy at any time.
enum class Custody : uint8_t {
  kCopy,     // Another node heads its partition, or none does.
  kClosed,   // The last head may still have a lease on it. See Succession.
  kVouched,  // The same, but this node has heard of its every delivery.
  kOpen,
};

struct Item {
  enum class State : uint8_t { kIdle, kArriving, kReady, kHeld, kAside };
  // What its removal counts as. Another node counts one that it has begun.
  enum class Fate : uint8_t { kUncounted, kDone, kDropped, kExpired };
  // What the store has been told. See item_record.h.
  struct Saved {
    uint16_t deliveries = 0;
    bool seen = false;
    bool claimed = false;  // Or it may have.
  };

  uint32_t slot = 0;  // With the stamp, this finds its object.
  uint32_t stamp = 0;
  uint64_t size = 0;
  uint64_t step = wire::kNoStep;
  Time arrived{0};
  uint32_t parts = 0;  // Not 0 for a seal, which has their lowest step. See Assembler.
  StepsTaken steps_taken = 0;
  uint64_t parts_size = 0;
  uint64_t assembly = 0;  // The ID in its key. For a ticket, that names its item.

  Custody custody = Custody::kCopy;
  bool inherited = false;  // Another process has headed it.
  bool stalled = false;    // A copy would not hear of its lease, or it awaits a merge.
  bool standby = false;    // And undecided. See Standbys.
  bool confirmed = false;  // See wire::Confirm.
  State state = State::kIdle;
  Fate fate = Fate::kUncounted;  // As the last write that set out to remove it has said.

  bool seen = false;  // A caller may have had it, apart from the deliveries that count.
  uint16_t deliveries = 0;
  uint16_t max_deliveries = UINT16_MAX;
  Saved saved;
  Claim claim;
  Time held_until{0};  // On a copy, an item with a lease is idle, and still has this.

  bool led() const { return custody != Custody::kCopy; }
  bool closed() const { return custody == Custody::kClosed || custody == Custody::kVouched; }
  bool claimed() const {
    return claim.lease == Claim::Lease::kUnsent || claim.lease == Claim::Lease::kLive;
  }
  wire::Standing standing_of(uint64_t its_claim) const {
    if (!led()) return wire::Standing::kUnsure;
    if (claim.id == its_claim && claimed()) return wire::Standing::kLive;
    return closed() ? wire::Standing::kUnsure : wire::Standing::kEnded;
  }
  // A claim in the store stands for one more. See item_record.h.
  uint16_t deliveries_to_save() const { return deliveries - (claimed() && deliveries > 0 ? 1 : 0); }
  bool awaits_confirmation(Time now) const {
    return parts == 0 && !confirmed && !inherited && now - arrived < kConfirmTime;
  }
};

}  // namespace leasehold::queue
