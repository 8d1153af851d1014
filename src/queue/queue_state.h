// All that one node keeps in memory of one queue. It refers to no map. A queue with readers has a
// child for the lane of each, and a lane has one for each Selection. They all share one lock.
#pragma once

#include "queue/assemblies.h"
#include "queue/backlog.h"
#include "queue/matcher.h"
#include "queue/quota.h"
#include "queue/selection.h"
#include "queue/taker_links.h"
#include "queue/turns.h"

namespace leasehold::queue {

struct QueueState {
  Backlog backlog;
  Assemblies assemblies;
  Matcher matcher;
  Reservations reservations;
  Turns turns;
  TakerLinks taker_links;
  Quota quota{backlog, assemblies, reservations,
              [this](AssemblyId id, Time now) { return readers_starve_beside(id, now); }};
  std::vector<std::string> dropped;  // The names of some that no take has been told of.
  Time used_at{0};
  uint8_t awake_for = 0;  // So many more of the Directory's reviews, if it stays idle.
  uint64_t job = 0;
  uint64_t limit = 0;  // 0 until a writer, a loader or another node has given one.
  std::string_view name;
  QueueState* parent = nullptr;
  std::vector<QueueState*> children;
  std::optional<Selection> selection;

  QueueState& root() { return parent == nullptr ? *this : parent->root(); }
  QueueState& holder() { return selection ? *parent : *this; }  // Of the items that takers get.
  void adopt(QueueState& child, const wire::ReaderName& its_name);
  void disown(QueueState& child);

  Supply supply(Time now);
  QueueStats stats(Time now);
  Backlog::Picks pick(const wire::Take& request, uint32_t count, Time now, Duration lease);
  std::vector<uint64_t> lowest_ready_steps(size_t most);
  uint64_t lowest_awaited_step(Time now, Duration lease);  // Of the stragglers.
  // Fails if this node heads items of the queue that have other readers.
  Result<> check_readers(std::string_view readers);
  // The same for other `copies`. Their parts lie in other partitions, and would never meet.
  Result<> check_copies(bool single) const;
  Result<> check_asker(std::string_view readers = "") {
    return root().check_readers(selection ? selection->name().readers : readers);
  }
  // For all but its backlog. Reservations that it has taken over last until `leases_end`.
  void set_led(const Heads& heads, const PartitionSet& turned, Time now, Time leases_end);
  // Whatever takes a step for each item goes a slice at a time. See Arrears.
  void catch_up(size_t& budget);
  bool is_behind() const {
    return !backlog.arrears().empty() || assemblies.is_behind() || dropping_below_ != 0;
  }
  // Begins the indexes that a request needs, and gives whether they are complete.
  bool prepare(bool by_step, size_t budget);
  bool is_changing_hands();  // Its counts are then not yet those of the items that this node heads.
  bool is_dropping() const { return dropping_below_ != 0; }
  void describe_seal(AssemblyId id);  // Or its tickets.
  Item* find_ticket(AssemblyId id, const Assembly::Ticket& ticket);
  void drop_unfinished(uint64_t min_step, size_t budget);  // The rest go in later slices.
  void stop_dropping() { dropping_below_ = 0; }
  std::vector<std::string> take_dropped();  // As many as go in one reply.
  void spend(AssemblyId id);                // Its reservations.
  wire::ItemPlace place_of(AssemblyId id, uint64_t reservation);
  // What the item's parts have had set aside, beyond the room of its place.
  uint64_t set_aside_for(AssemblyId id);
  void note_expiring(AssemblyId id);  // If its seal goes, it counts as expired.
  bool empty() const { return backlog.empty() && assemblies.empty() && reservations.empty(); }
  bool idle() const {
    return empty() && children.empty() && matcher.takers() == 0 && quota.idle() && turns.idle();
  }

 private:
  bool is_with_readers(AssemblyId id);
  void go_on_dropping(size_t& budget);
  bool readers_starve_beside(AssemblyId id, Time now);
  uint64_t lowest_returning_step(uint64_t below, Time now, Duration lease);
  void note_dropped(std::string_view item);
  void count_tickets(QueueStats& stats);
  QueueState* lane_of(std::string_view reader);
  // This is for a lane.
  bool has_counted(ItemId ticket, Time now);  // For a take that is gathering its batch.
  // These are for a selection.
  Selection& selected();  // It is brought up to date.
  void review(ItemId ticket);
  AssemblyId item_of(ItemId ticket);
  bool may_get_its_parts(ItemId ticket);
  uint8_t reader_number() const;
  void drop_ticket(ItemId ticket);

  uint64_t dropping_below_ = 0;
};

}  // namespace leasehold::queue
