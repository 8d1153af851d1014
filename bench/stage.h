// The store under test: an existing one if the settings give an address, otherwise fresh nodes.
#pragma once

#include <optional>

#include "bench/local_nodes.h"
#include "bench/session.h"

namespace leasehold::bench {

using Stats = std::map<std::string, double>;

// The nodes' numeric statistics, summed, with the number of `nodes` and of `copies`.
Stats stats_of(const Client& client);

class Stage {
 public:
  explicit Stage(Settings settings);

  // With the store's address.
  const Settings& settings() const { return settings_; }
  // Objects of the settings `sizes` and `group`, or of others.
  Objects objects() const;
  Objects objects(const std::string& sizes, uint64_t group = 1) const;
  // The first id of `count` lanes that nothing has used. A lane is one writer's run of ids.
  static ObjectId take_lanes(size_t count);
  // The same, for machines that may share a seed and a prefix, as they do with couriers.
  static ObjectId take_own_lanes(const Settings& settings, size_t count);
  static constexpr ObjectId kLane = ObjectId{1} << 36;

  // The payload bytes that the store can hold, each object counted once.
  double capacity() const;
  // Puts more than the store holds, as the setting `fill` says.
  void fill(const Objects& objects);
  // Puts `count` objects from `first` on.
  Tally load(const Objects& objects, ObjectId first, uint64_t count, bool read_back = false) const;
  // Runs the crew, whose workers must all call start(), and adds what it cost the store.
  Tally measure(Crew crew) const;
  // For a peer, only the CPU time and resident memory of the setting `server_pids`.
  Stats stats() const;
  void crash_and_restart();

 private:
  // What the servers and helpers on this machine have used so far, and the machine's counters.
  Stats costs() const;

  Settings settings_;
  std::optional<LocalNodes> nodes_;
};

}  // namespace leasehold::bench
