// Chooses which copy of a key to ask. It has no I/O.
//
// Invariant: the choice depends only on what is known of the nodes, and on the ranks. So where
// ranks are by node, all the keys of a call that share their nodes go to one of them.
#pragma once

#include <span>

#include "base/clock.h"
#include "wire/partition_map.h"

namespace leasehold::client {

// From worst to best. No wait makes up for a worse one.
enum class Merit : uint8_t {
  kUnusable,
  kDamaged,  // Its bytes of this key have failed their checksum.
  kSuspect,  // It has failed a request of late.
  kSlow,     // Another copy has overtaken it of late.
  kSpared,   // It heads nothing, as when it has just restarted, or the cluster finds it slow.
  kSound,
  kNear,   // It is on the reader's host.
  kNeeded  // Another would refuse the key, or send a huge value that this one has at hand.
};

struct Candidate {
  Merit merit = Merit::kUnusable;
  uint64_t rank = 0;  // The highest is the reader's favourite.
  Duration wait{0};
};

// Each of two nodes is the favourite of half the salts.
inline uint64_t rank_of(uint64_t name, uint64_t salt) {
  constexpr uint64_t kGolden = 0x9e3779b97f4a7c15;
  const uint64_t mixed = (name ^ salt) * kGolden;
  return (mixed ^ mixed >> 32) * kGolden;
}

// Of those with the best merit, it gives the favourite, unless another answers twice as fast.
inline size_t choose_copy(std::span<const Candidate> copies) {
  constexpr Duration kNoise = 4ms;  // A thread may take so long to notice a reply.
  size_t favourite = 0;
  size_t quickest = 0;
  for (size_t i = 1; i < copies.size(); ++i) {
    const Candidate& copy = copies[i];
    if (copy.merit < copies[favourite].merit) continue;
    const bool is_better = copy.merit > copies[favourite].merit;
    if (is_better || copy.rank > copies[favourite].rank) favourite = i;
    if (is_better || copy.wait < copies[quickest].wait) quickest = i;
  }
  return copies[favourite].wait > 2 * copies[quickest].wait + kNoise ? quickest : favourite;
}

}  // namespace leasehold::client
