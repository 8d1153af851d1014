// How often a `reads` object has been read, and by which counts.
//
// Invariant: no number is ever too high, and `latest` has every count that was added with a version
// above `horizon`, and every read above given_up_to() whose reader may not know that it was. A
// tally is stored and sent whole, so whoever has one can tell what is in it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "leasehold/types.h"

namespace leasehold {

struct [[gnu::packed, gnu::aligned(4)]] AddedCount {
  // In `id`: it is a read, and its reader has not said that it has heard the answer.
  static constexpr uint64_t kUnheard = uint64_t{1} << 63;
  // The `id` of an entry that stands for the reads that were given up, to its `version`.
  static constexpr uint64_t kGivenUp = UINT64_MAX;

  uint64_t id = 0;
  uint64_t version = 0;  // Of the write that added it.

  bool is(uint64_t other) const { return (id | kUnheard) == (other | kUnheard); }
  bool must_stay() const { return (id & kUnheard) != 0; }
  bool is_unheard_read() const { return must_stay() && id != kGivenUp; }
  bool operator==(const AddedCount&) const = default;
};

struct Tally {
  static constexpr uint32_t kMostListed = 4096;  // They must fit in a frame.

  uint32_t ended = 0;     // The leases that a caller had, and read or never released.
  uint32_t verified = 0;  // The counts of reads that have been added.
  // The reads that there must have been. Nothing is added to it, since their counts may yet come.
  uint32_t known = 0;
  uint32_t spent = 0;    // The other counts that have been added.
  uint32_t callers = 0;  // The leases that the added counts were for. One may have both kinds.
  uint64_t horizon = 0;
  std::vector<AddedCount> latest;  // The latest is last.

  // Whether a count has been added. Any attempt at it that was has a version above `floor`.
  std::optional<bool> has(uint64_t id, uint64_t floor) const {
    if (std::ranges::any_of(latest, [&](AddedCount count) { return count.is(id); })) return true;
    return floor >= horizon ? std::optional(false) : std::nullopt;
  }

  void note_heard(uint64_t id) {
    for (AddedCount& count : latest) count.id &= count.is(id) ? ~AddedCount::kUnheard : UINT64_MAX;
  }

  // Takes the readers for dead who have yet to say that they have heard, up to that version.
  void give_up_to(uint64_t version) {
    AddedCount* newest = nullptr;
    for (AddedCount& count : latest) {
      if (!count.must_stay() || count.version > version) continue;
      count.id &= ~AddedCount::kUnheard;
      if (newest == nullptr || count.version > newest->version) newest = &count;
    }
    if (newest != nullptr) newest->id = AddedCount::kGivenUp;
  }

  uint64_t given_up_to() const {
    uint64_t version = 0;
    for (const AddedCount count : latest) {
      if (count.id == AddedCount::kGivenUp) version = std::max(version, uint64_t{count.version});
    }
    return version;
  }

  // False if more than `most` must stay. The first takes the place of each one that goes, so that
  // no other moves in a ledger.
  bool shorten_to(size_t most) {
    if (latest.size() <= most) return true;
    if (std::cmp_greater(std::ranges::count_if(latest, &AddedCount::must_stay), most)) return false;
    auto first = latest.begin();
    for (auto gone = first; std::cmp_greater(latest.end() - first, most); ++first) {
      gone = std::ranges::find_if_not(std::max(gone, first), latest.end(), &AddedCount::must_stay);
      horizon = std::max(horizon, uint64_t{gone->version});
      *gone = *first;
    }
    latest.erase(latest.begin(), first);
    return true;
  }

  bool operator==(const Tally&) const = default;

  using IsMessage = void;  // See wire/codec.h.
  static void fields(auto& m, auto& coder) {
    coder(m.ended, m.verified, m.known, m.spent, m.callers, m.horizon, m.latest);
  }
};

}  // namespace leasehold
