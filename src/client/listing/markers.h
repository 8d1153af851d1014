// Stores and clears the markers of one removal or load. See wire/marker.h.
//
// Invariant: it removes a marker only once the whole prefix has been removed or loaded.
#pragma once

#include <set>

#include "client/listing/prefix_lock.h"
#include "wire/marker.h"

namespace leasehold::client {

class Markers {
 public:
  Markers(std::string_view prefix, PrefixLock& lock) : prefix_(prefix), lock_(lock) {}

  // Stores its own, unless it has. Any partition will do, so none that is silent holds it up.
  // A removal that finds no room for one takes over that of a failed removal which covers its
  // prefix.
  Result<> put(Call& call);
  // If put() has given kFull, the prefix of a failed removal inside its own. To finish that makes
  // room.
  const std::optional<std::string>& in_the_way() const { return in_the_way_; }
  bool is_put() const { return own_.has_value(); }
  void distrust_own() { own_.reset(); }  // The next put() stores another.
  // Call before a range tombstone of that term is written there. If that would cover its own, it
  // distrusts that.
  void expect_tombstone(PartitionId partition, Term term);

  // Asks the nodes for the markers that other work has left in or around the prefix.
  Result<> find(Call& call);
  bool has_found_work() const { return !obsolete().empty() || !to_excuse().empty(); }
  // For a prefix that is whole. It removes its own and those that it has found inside the prefix,
  // and excuses the prefix from the unfinished removals around it.
  Result<> settle(Call& call);

 private:
  struct Stored {
    PartitionId partition = 0;
    Version version = 0;
  };

  Result<Stored> store(Call& call, const wire::Marker& marker);
  // Gives nothing if no failed removal's marker will do.
  Result<std::optional<Stored>> take_over(Call& call);
  std::string choose_key(const Routes& routes, const wire::Marker& marker);
  std::vector<std::string_view> obsolete() const;
  std::set<uint64_t> to_excuse() const;

  std::string_view prefix_;
  PrefixLock& lock_;
  std::optional<Stored> own_;
  std::vector<std::string> own_keys_;  // Each may be stored.
  std::vector<std::string> found_;
  std::optional<std::string> in_the_way_;
  std::set<PartitionId> to_be_covered_;  // By its range tombstones.
  std::set<const Endpoint*> silent_heads_;
  uint32_t salt_ = 0;
};

}  // namespace leasehold::client
