// Chooses the chains for one attempt of a write whose key is yet to be made.
//
// Chains are ranked by what has gone wrong there, and then by their nearness. Among those of the
// best rank, each partition is as likely as any other, so that nodes fill as their memory says.
#pragma once

#include "client/placement/chains.h"

namespace leasehold::client {

// What one call has met. Unlike the list of chains to avoid, it holds for as long as the call does.
class Setbacks {
 public:
  void note_refusal(const NodeSet& nodes, uint64_t size);
  void note_failure(const NodeSet& nodes);
  void forget_failures_of_preferred();
  void forget_refusals();
  // That chain comes first, until it next refuses or fails.
  void note_room(const NodeSet& nodes) { entry_for(nodes) = {.nodes = nodes, .had_room = true}; }
  // Those chains come before the nearest, unless they have failed or are avoided.
  void prefer(std::vector<NodeSet> chains) { preferred_ = std::move(chains); }
  bool empty() const { return entries_.empty() && preferred_.empty(); }

 private:
  friend class Chooser;

  struct Entry {
    NodeSet nodes;
    uint64_t least_refused = UINT64_MAX;
    bool failed = false;
    bool had_room = false;
  };

  Entry& entry_for(const NodeSet& nodes);

  std::vector<Entry> entries_;
  std::vector<NodeSet> preferred_;
};

class Chooser {
 public:
  // `chains` and `view` must outlive it.
  Chooser(const Chains& chains, const Chains::View& view, const Avoided& avoided,
          const Setbacks& setbacks, Time now);

  // The best chain that may have room for a value of that size. Null if each is too small, or has
  // refused one that was no larger.
  const Chain* with_room_for(uint64_t size, uint64_t random) const;
  // Where to wait, or to be refused for good, once there is no such chain. Null only if there are
  // no chains. If not `nearest`, it may be anywhere.
  const Chain* last_resort(uint64_t size, bool nearest, uint64_t random) const;
  // One that `head` heads. If `wary`, none that is avoided.
  const Chain* headed_by(uint16_t head, bool wary, uint64_t random) const;

 private:
  // What has gone wrong at a chain.
  struct Record {
    uint64_t least_refused = UINT64_MAX;
    uint64_t least_avoided = UINT64_MAX;
    bool failed = false;
    bool had_room = false;
    bool preferred = false;
    // Those of its nodes that are in a chain with a setback. A chain does not say which was at
    // fault.
    uint8_t suspects = 0;
  };

  Record record_of(size_t number) const { return records_.empty() ? Record() : records_[number]; }
  template <typename Rank>
  const Chain* draw(std::span<const uint16_t> numbers, uint64_t random, Rank rank_of) const;

  std::span<const Chain> chains_;
  std::span<const uint16_t> all_;
  const Chains::View& view_;
  std::vector<Record> records_;  // For each chain. It is empty while all is well.
};

}  // namespace leasehold::client
