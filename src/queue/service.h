// A node's side of the work queues. Like the engine under it, it has no I/O, thread or clock.
//
// Items are kept objects, so the engine stores, copies and repairs them, and of two removals only
// one finds an item. All that is added here is in memory, and is rebuilt from the store: which
// items are ready, who holds the others, and who waits.
#pragma once

#include "queue/announced_readers.h"
#include "queue/assembler.h"
#include "queue/prefix_fence.h"
#include "queue/receipts.h"
#include "queue/removal.h"

namespace leasehold::queue {

class Service final : public cluster::QueueService {
 public:
  explicit Service(const Clock& clock, size_t slice = kSlice)
      : registry_(clock, slice), receipts_(clock, standbys_), clock_(clock) {}

  // Call these two in this order, on either side of opening the store.
  void observe(store::Options& options);
  void attach(cluster::Engine& engine);
  void keep_limits_in(segment::Memory& memory) { registry_.keep_limits_in(memory); }

  void adopt(const PartitionMap& map) override;
  void tick(cluster::Context& context) override;
  bool serve(cluster::Context& context, const wire::Frame& frame, wire::Role role,
             cluster::Waiter waiter) override;
  bool screen(const cluster::Locked& at, cluster::Upload& write) override;
  bool is_repeat(const cluster::Locked& at, std::string_view key) override {
    return assembler().is_repeat(at, key);
  }
  void shut_out(std::string_view prefix) override;
  std::vector<std::string> keys_to_come(PartitionId partition, std::string_view prefix) override {
    return registry_.seals_to_come(partition, prefix);
  }
  bool may_add_keys_under(std::string_view prefix) override {
    return registry_.has_assemblies_under(prefix);
  }
  std::vector<store::ItemState> item_states(PartitionId partition,
                                            std::string_view prefix) override;
  std::vector<wire::QueueLimit> limits_under(std::string_view prefix) override {
    return registry_.limits_under(prefix);
  }
  std::vector<std::pair<NodeId, Duration>> awaited() override { return registry_.awaited(); }
  void on_peer_reply(cluster::Context& context, const wire::Header& header,
                     std::string_view body) override;

  std::map<std::string, QueueStats, std::less<>> stats() { return registry_.stats(); }
  size_t receipts() { return receipts_.size(); }

 private:
  using Context = cluster::Context;
  using Waiter = cluster::Waiter;

  template <typename Request>
  bool handle(Context& context, const wire::Frame& frame, Waiter& waiter);
  template <typename Work>
  bool with_queue(std::string_view name, const Waiter& waiter, Work work);
  void on(Context& context, const wire::Take& request, Waiter& waiter);
  void on(Context& context, const wire::Hold& request, Waiter& waiter);
  void on(Context& context, const wire::Handover& request, Waiter& waiter);
  void on(Context& context, const wire::Finish& request, Waiter& waiter);
  void on(Context& context, const wire::Confirm& request, Waiter& waiter);
  void on(Context& context, const wire::Admit& request, Waiter& waiter);
  void on(Context& context, const wire::Inspect& request, Waiter& waiter);
  void on(Context& context, const wire::KeepPlaces& request, Waiter& waiter);
  void on(Context& context, const wire::Tend& request, Waiter& waiter);
  void on(Context& context, const wire::Turn& request, Waiter& waiter);
  void on(Context& context, const wire::Supersede& request, Waiter& waiter);
  void on(Context& context, const wire::Decided& request, Waiter& waiter);
  void on(Context& context, const wire::QueueNotice& notice, Waiter& waiter);

  bool describe_parts(const cluster::Locked& at, const wire::Take& request,
                      const Backlog::Picked& picked, std::string_view key,
                      std::vector<wire::DeliveredPart>& parts);
  bool screen_readers(std::string_view queue, const cluster::Upload& put);
  void deliver(Context& context, const wire::Take& request, const Backlog::Picks& picks,
               wire::Delivery& delivery);
  void drop(Context& context, std::string_view queue, const Backlog::Picked& stale,
            wire::Delivery& delivery);
  store::Object servable(const cluster::Locked& at, const Backlog::Picked& picked);
  void remove(Context& context, const wire::Finish& request, Item::Fate fate, Waiter waiter);
  enum class Leave : uint8_t { kNothing, kReceipt, kWhatIsThere, kTheItem };
  std::optional<Leave> what_to_leave(const cluster::Locked& at, const Key& key, uint64_t claim,
                                     Item::Fate fate);
  void observe_part(const store::Shard& shard, store::Object object, bool live);
  void observe_reservation(const store::Shard& shard, store::Object object, bool live);
  void remove_ended_reservations(Context& context);
  bool needs_expired(const store::Shard& shard, store::Object object);
  void merge_count(const cluster::Locked& at, const cluster::Operation& restored);
  void follow_remove(const cluster::Locked& at, const cluster::Operation& remove);
  bool screen_remove(const cluster::Locked& at, cluster::Upload& write);
  Receipt new_receipt(Context& context);
  void save(Context& context, std::string_view queue, ItemId id);
  void send_briefings();
  void answer(Handout& handout);
  void follow_up(Context& context);
  // Half of the skew bound covers the clocks, and the rest is left for noticing.
  Duration lease_time() const;

  Assembler assembler() { return {*engine_, registry_}; }

  Registry registry_;
  Standbys standbys_{registry_};
  Receipts receipts_;
  AnnouncedReaders announced_readers_;
  PrefixFence fence_;
  ForwardTime clock_;  // Only tick() reads it.
  Time last_tick_ = kNever;
  Time caught_up_at_{0};
  cluster::Engine* engine_ = nullptr;
};

}  // namespace leasehold::queue
