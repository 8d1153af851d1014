// When a prefix's removal was done with each partition, going by the replies that its client heard.
// The call's result does not say, and one that fails has still cleared those that answered.
#pragma once

#include "client/listing/prefix_walk.h"
#include "host.h"
#include "wire/vacancy.h"

namespace leasehold::sim {

class Clearing {
 public:
  Clearing(const Fleet& fleet, std::string prefix)
      : fleet_(&fleet), prefix_(std::move(prefix)), began_(fleet.world.now()) {}

  void heard(const Request& request, const wire::Frame& reply);

  // By when the key had been missing, if that is known. One that was listed has its own remove.
  std::optional<Time> missing_by(const std::string& key) const;

 private:
  struct Progress {
    client::PrefixWalk walk;
    wire::Survey page;    // Merged from the first `answered` copies of the chain.
    size_t answered = 0;  // The last of which did so at `answered_at`.
    Time answered_at{0};
  };

  // The copies before and after the one that answered.
  struct Place {
    size_t before = 0;
    size_t after = 0;
  };
  Place place_of(const Request& request, PartitionId id, Term term) const;

  void on_vacant(const Request& request, const wire::Vacant& vacant);
  void on_survey(const Request& request, const wire::Survey& survey);
  void on_removed(const Request& request);

  const Fleet* fleet_;
  std::string prefix_;
  Time began_;
  std::map<PartitionId, Progress> progress_;
  std::map<std::pair<PartitionId, Term>, std::vector<Time>> vacant_at_;  // In the chain's order.
  std::map<PartitionId, Time> cleared_;
  std::set<std::string> listed_;
};

}  // namespace leasehold::sim
