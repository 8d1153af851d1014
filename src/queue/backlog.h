// One queue's items on one node, and who holds each. It is an index of the store, in memory only.
//
// Invariant: an item is ready only if this node heads its partition. A held item is given to no one
// else. Deliveries are counted here: a taker's word can raise the count, or take back its own
// delivery once. The other copies are told of every lease, and honour it when they take over.
//
// Whatever concerns a whole partition is a step of Arrears. So the lines and the sums lag behind
// until catch_up() has been round, but no single item is ever seen to.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "leasehold/queue_stats.h"
#include "queue/order.h"
#include "store/snapshots.h"

namespace leasehold::queue {

class Backlog {
 public:
  struct Picked {
    ItemId id;
    Item item;
  };
  struct Picks {
    std::vector<Picked> taken;
    std::vector<Picked> stale;  // They are withheld while the caller removes them.
  };
  // The node that is to be told of a partition's items.
  struct Heir {
    NodeId node = 0;  // Or 0 for none.
    bool lacks_items = false;
    bool gets_confirmations = true;  // Not from a node that may itself lack some items.
  };
  using Legacy = std::pair<Heir, wire::Passed>;

  void add(ItemId id, const Item& item);
  void remove(ItemId id, bool ttl_ended = false);
  Item* find(ItemId id);
  // As the lines have it. This moves nothing, so it may be used while they are gone through.
  const Item& listed(ItemId id) const { return items_.at(id); }
  void confirm(ItemId id);
  // Makes ready the items that came by then, and are still to be confirmed.
  void admit_arrivals(Time by);
  void promote(ItemId standby);
  void set_step(ItemId id, Item& item, uint64_t step) { order_.set_step(id, item, step); }
  // Each of these begins an index. The second has the Order list every ready item as changed.
  void order_by_step();
  void list_ready_items();
  std::vector<uint64_t> lowest_steps(size_t most);  // Of the ready items.

  // Leases up to `count` of the oldest items to the request's claim.
  Picks pick(const wire::Take& request, uint32_t count, Time now, Duration lease);
  // The same, of those that `next` names in turn.
  Picks pick(const wire::Take& request, uint32_t count, Time now, Duration lease,
             absl::FunctionRef<std::optional<ItemId>()> next);
  // Call for a picked item before sending it. False if it is no longer this node's to give.
  bool commit(ItemId id, uint64_t claim, bool again);
  // Takes back a delivery that could not be made, and keeps the item out of reach until then.
  void withhold(ItemId id, uint64_t claim, Time until);
  void hold(const wire::Held& held, Time now);
  // Hands back all that is under the claim, as if it had not been delivered. False if another node
  // heads some of it.
  bool abandon(uint64_t claim);
  void expire(Time now);

  std::vector<PartitionId> partitions() const {
    return partitions_of(items_);
  }  // That it has items in.
  // This node now heads the partition. Its items are withheld until open(). The leases that it
  // knows of may have been renewed until then. If `stale`, they may have given way to others.
  void lead(PartitionId partition, Time renewed_until = {}, bool stale = false);
  void vouch(PartitionId partition);  // For the items that it has now.
  // This node may have missed deliveries of the other items that it has taken over, below that
  // version.
  void open(PartitionId partition, Version known_from = 0);
  // Its items that are older than `below` are stalled, and no others.
  void set_stalled(PartitionId partition, Version below);
  // It no longer does, after that term. What the next head must know becomes a Legacy.
  void resign(PartitionId partition, Time now, Term term, Heir heir);
  // Takes in the word of the head, or of an earlier one. It may come before the map. False if
  // this node heads the item, and will not honour that lease.
  bool inherit(const wire::Passed& passed, Time now);

  // For a save, where those that are taken are ready again.
  void add_states(PartitionId partition, std::vector<store::ItemState>& states);
  // Likewise the counts of the items there that have been delivered.
  void pass_counts(PartitionId partition, Heir heir);
  // The items of its partition that are older than `end` may have been delivered so often.
  void raise_counts(ItemId end, const wire::CountBounds& bounds, Time now);

  // For the other copies: the leases and counts that have changed since the last call.
  std::vector<wire::Passed> take_news(Time now);
  std::vector<Legacy> take_legacies() { return std::exchange(legacies_, {}); }
  bool has_news() const { return !news_.empty() || !legacies_.empty(); }
  void retell(PartitionId partition);
  bool has_unsaved() const { return !unsaved_.empty(); }
  // For the store: the items whose record has changed since the last call.
  std::vector<ItemId> take_unsaved() { return std::exchange(unsaved_, {}); }

  // Goes through that many items at most, and takes them off the budget.
  void catch_up(size_t& budget);
  void catch_up_leased();  // Their leases must be passed on with the map.
  const auto& arrears() const { return arrears_; }
  bool is_changing_hands() const;  // Its sums then have too few items, or too many.
  bool is_indexing() const;

  Order& order() { return order_; }
  bool empty() const { return items_.empty(); }
  size_t ready() const { return order_.count(Item::State::kReady); }
  uint64_t bytes() const { return counts_.bytes; }
  uint64_t bytes_in(std::span<const PartitionId> partitions) const;  // Led or not.
  Duration oldest(Time now) const { return order_.longest_wait(now); }
  QueueStats stats(Time now) const;

 private:
  struct Step {
    enum class Kind : uint8_t {
      kNone,
      kLead,
      kVouch,
      kOpen,
      kStall,
      kResign,
      kPassCounts,
      kRetell,
      kRank,
      kList
    };
    Kind kind = Kind::kNone;
    Version below = 0;  // The rest are the arguments of the method that added it.
    Time time{0};
    bool stale = false;
    Term term = 0;
    Heir heir;
  };

  static wire::Passed count_of(ItemId id, const Item& item, bool unsure = false);
  Item& at(ItemId id);
  void catch_up(ItemId id, Item& item);
  void take_step(ItemId id, Item& item, const Step& step);
  void give_up(ItemId id, Item& item, const Step& step);
  void index(Step::Kind kind);
  void pass_runs(std::span<const Step> steps, const std::vector<wire::Passed>& runs);
  void set_lease(ItemId id, Item& item, uint64_t claim, Claim::Lease lease);
  void take_up(ItemId id, Item& item, const wire::Held& held);
  void extend(ItemId id, Item& item, Time until);
  void end_lease(ItemId id, Item& item, wire::Return why);
  void tell(ItemId id, const Item& item);
  void inherit_flags(const wire::Passed& passed);
  void save(ItemId id, Item& item);
  void refresh_old_records(Time now);
  void release(ItemId id, Item& item);
  template <typename Visit>
  void each_in(PartitionId partition, Visit visit) {
    for (auto entry = items_.lower_bound({partition, 0});
         entry != items_.end() && entry->first.partition == partition; ++entry) {
      catch_up(entry->first, entry->second);
      visit(entry->first, entry->second);
    }
  }
  void set_custody(Item& item, Custody custody);
  void count(const Item& item, bool in);

  absl::btree_map<ItemId, Item> items_;
  absl::btree_map<PartitionId, uint64_t> bytes_by_partition_;
  Order order_;
  absl::btree_set<std::pair<uint64_t, ItemId>> claimed_;
  std::vector<wire::Passed> news_;  // Each has the end of its lease for its time.
  std::vector<Legacy> legacies_;
  std::vector<ItemId> unsaved_;
  Arrears<Step> arrears_;
  Time next_refresh_{0};
  QueueStats counts_;
};

}  // namespace leasehold::queue
