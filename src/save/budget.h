// Fits a save into the room that each node has, in its memory, its table and its jobs' shares. No
// I/O.
//
// Invariant: a load that follows the stages overdraws no node at any point.
#pragma once

#include <map>

#include "save/census.h"
#include "save/dealer.h"

namespace leasehold::save {

uint64_t record_size_of(const Entry& entry);
uint64_t cost_to_job(const Entry& entry, const NodeRoom& node);
bool is_evictable(const Entry& entry);
// Adds so many times the entry's cost to a node's room, and says whether what that bears on is
// still enough.
bool add_to_room(wire::Space& room, const NodeRoom& node, const Entry& entry, PartitionId partition,
                 int64_t times);

// A load stores the entries before `end`, and then makes room for those that follow.
struct Stage {
  size_t end = 0;
  // Copies evict apart, so a save may have more evictable keys than fit with all their copies.
  // These are the ones that each member must evict again. Their heads keep them.
  std::map<client::Endpoint*, std::vector<std::string_view>> surplus;
  bool removes_mark = false;  // What is left fits only in the room of the load's own key.
};

class Budget {
 public:
  Budget(const Census& census, wire::Space NodeRoom::*room, Dealer dealer)
      : census_(census), room_(room), dealer_(std::move(dealer)) {}

  // Gives kFull unless `entries` fit, and `last` after them. It gives each whole item a new key
  // where there is room, and moves the keys that have surplus copies to the front. The first stage
  // is empty, and removes the mark if that never fits.
  Result<std::vector<Stage>> plan(Entries& entries, const Entries& last,
                                  const std::optional<Entry>& mark,
                                  absl::FunctionRef<uint64_t()> new_id);

 private:
  // How whole items get their room. Each way is tried if the one before has failed.
  enum class Dealing : uint8_t {
    kEvenly,
    kWhereTheyWere,  // If there is room there.
    kFirst,          // The same, and they are stored before any seal overdraws a node.
  };
  using Chain = std::span<const Copy>;
  using Surplus = std::map<std::string, std::vector<uint16_t>>;  // Members, by key.

  void reset(const Entries& entries);
  PartitionId partition_of(const Entry& entry) const;
  Chain chain_of(PartitionId partition) const { return census_.routes->partition(partition).chain; }
  // These say whether the room that the entry bears on is still enough.
  bool add(const Entry& entry, PartitionId partition, Chain copies, int64_t times);
  bool add(const Entry& entry, int64_t times);
  bool take_if_free(const Entry& entry, PartitionId partition, Chain copies);
  Result<> place(Entries& entries, const Entries& last, absl::FunctionRef<uint64_t()> new_id,
                 Dealing dealing);
  Surplus place_other_copies(const Entries& entries);
  Result<> take_in_turn(const Entry& entry, const std::optional<Entry>& mark,
                        std::vector<Stage>& stages);
  Result<> verdict() const;

  const Census& census_;
  wire::Space NodeRoom::*room_;
  Dealer dealer_;
  std::vector<wire::Space> rooms_;                       // By member.
  std::vector<std::pair<const Entry*, Copy>> to_evict_;  // They still take room.
  bool has_mark_ = false;
};

}  // namespace leasehold::save
