// The chains of one map that can take a write now, each with its partitions: the ordinary ones, or
// the single ones. It never changes.
#pragma once

#include "client/placement/avoided.h"
#include "client/placement/nearness.h"

namespace leasehold::client {

struct Chain {
  uint16_t head() const { return members.front(); }
  PartitionId partition(uint64_t random) const { return partitions[random % partitions.size()]; }

  absl::InlinedVector<uint16_t, 3> members;  // In the order in which a write passes them.
  NodeSet nodes;
  uint64_t least_memory = 0;
  std::vector<PartitionId> partitions;  // At least one.
};

// How a chain lies to a host. The first is the best: a write from there crosses the fewest links.
enum class Nearness : uint8_t { kHeadedThere, kCopiedThere, kElsewhere };

class Chains {
 public:
  Chains(std::shared_ptr<const Routes> routes, std::string_view own_host, bool single = false);

  const Routes& routes() const { return *routes_; }
  std::span<const Chain> all() const { return chains_; }
  std::span<const uint16_t> numbers() const { return numbers_; }  // Of them all.
  // Whether every chain has every member, so that a write has nowhere else to go.
  bool are_one_place() const {
    return routes_->map.members.size() <= (single_ ? 1 : routes_->map.copies);
  }
  bool are_single() const { return single_; }

  // Where the chains lie, as seen from one host.
  struct View {
    bool is_near() const {
      return !nearest.empty() && nearness[nearest[0]] != Nearness::kElsewhere;
    }

    std::string host;
    std::vector<Nearness> nearness;  // For each chain.
    std::vector<uint16_t> nearest;   // The numbers of those that have the best of it.
  };
  const View& from_own_host() const { return own_; }
  // Nothing if no chain has a node there.
  std::optional<View> from(std::string_view host) const;

  // The partitions of those heads, with one of each head's in turn, however many it has.
  std::vector<PartitionId> in_turns(std::span<const uint16_t> heads) const;

 private:
  View view_from(std::string_view host) const;

  std::shared_ptr<const Routes> routes_;
  bool single_;
  std::vector<Chain> chains_;
  std::vector<uint16_t> numbers_;
  View own_;
};

}  // namespace leasehold::client
