// Gives an item to each of its readers. The item is only its parts. For each reader that is not
// done with it, the head keeps a ticket: an empty item in that reader's lane, which is leased,
// counted and handed over as any other. A reader's turn ends with one write, the last part of its
// addition.
//
// Invariant: that part is admitted only for the reader's present ticket, and only once the rest of
// the addition is stored. A ticket is delivered only while no such part is stored or on its way.
// Which tickets should exist follows from the parts, so a new head takes up where the last stopped.
// A head issues no ticket while it knows of a load. If it was mistaken, and readers may have had an
// item that lacks a saved part, it refuses that part, and so the load fails.
#pragma once

#include "cluster/engine.h"
#include "queue/registry.h"

namespace leasehold::queue {

// The owner of the receipt of an item that readers may have had.
inline constexpr uint64_t kOwnerOfAReadItem = 0x5265616465727321;

// Whether a put of that part would be a repeat.
bool has_part(const Assembly& item, const wire::PartKey& part);
// For a load's remove that has kOnlyTheAddition. False if it has answered.
bool screen_taking_back(const cluster::Locked& at, Registry& registry,
                        const cluster::Upload& remove, const wire::PartKey& addition);

class Tickets {
 public:
  struct Plan {
    std::vector<std::string> to_put;
    std::vector<std::string> to_remove;
    Assembly::Ending ending = Assembly::Ending::kNone;
    bool awaits_writes = false;
    bool looks_again = false;  // It awaits the end of a lease, or of a load.
  };

  Tickets(cluster::Engine& engine, Registry& registry) : engine_(engine), registry_(registry) {}

  // As Assembler::screen().
  bool screen(const cluster::Locked& at, cluster::Upload& put, const wire::PartKey& part);
  // The same for a load's put of a ticket of that item, or of its receipt.
  bool screen_saved(const cluster::Locked& at, const cluster::Upload& put, std::string_view queue,
                    AssemblyId id);
  // As Assembler::describe(), for a take from that selection.
  bool describe(const cluster::Locked& at, std::string_view selection,
                const Backlog::Picked& ticket, std::vector<wire::DeliveredPart>& parts);
  // For an item that has not ended, in a partition that this node heads and has all of.
  Plan plan(const cluster::Locked& at, Registry::Queue& queue, AssemblyId id);
  // Whether a key that a plan has given is still to be put. If so, it must be put at once.
  bool is_due(const cluster::Locked& at, std::string_view key);

 private:
  bool is_being_loaded(std::string_view queue) const;
  bool may_lack_saved_parts(std::string_view queue) const;
  bool must_wait(std::string_view queue, const Assembly& item) const;

  cluster::Engine& engine_;
  Registry& registry_;
};

}  // namespace leasehold::queue
