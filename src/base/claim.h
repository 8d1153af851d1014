// What the holder of a lease on a `reads` object has said of it, short of releasing it. A lease
// counts only on its holder's word, so one that is lost on its way to a caller uses up nothing.
//
// A token's claim only rises, so claims may be repeated, and may pass each other.
#pragma once

#include <cstdint>

namespace leasehold {

enum class Claim : uint8_t {
  kNone,
  kOpen,       // A caller has the lease. It counts if it expires.
  kWithdrawn,  // It was renewed or given back, and its expiry counts nothing.
  kSpent,      // A caller has had the whole value, and will never release the lease.
};

}  // namespace leasehold
