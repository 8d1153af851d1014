// Makes items of their parts. All parts of an item are kept objects in one partition. Once they are
// there, the head adds an empty item, the seal, which is leased, counted and finished as any other.
//
// Invariant: a seal is delivered only with all of its parts. It ends as a receipt, and the parts of
// a sealed item that no client has removed go only once that is on every copy. Each step follows
// from what is stored, so a new head takes up where the last one stopped.
#pragma once

#include "cluster/engine.h"
#include "queue/registry.h"

namespace leasehold::queue {

class Assembler {
 public:
  Assembler(cluster::Engine& engine, Registry& registry) : engine_(engine), registry_(registry) {}

  // For a client's put of a part, at the head. False if it has answered or submitted the put, and
  // the shard may then be unlocked.
  bool screen(const cluster::Locked& at, cluster::Upload& put);
  // The same for a put under an item's key.
  bool screen_item(const cluster::Locked& at, const cluster::Upload& put);
  bool is_repeat(const cluster::Locked& at, std::string_view key);
  void tick(cluster::Context& context);
  void tend_now(cluster::Context& context, const wire::Tend& request, cluster::Waiter waiter);
  bool has_ended(cluster::Context& context, std::string_view queue, AssemblyId id);
  // Lists the parts for a taker. False unless a lookup would be given each of them now.
  bool describe(const cluster::Locked& at, const wire::ItemKey& seal,
                std::vector<wire::DeliveredPart>& parts);

 private:
  struct Step {
    enum class Kind : uint8_t { kNone, kWait, kSeal, kLeaveReceipt, kRemove, kTickets };
    Kind kind = Kind::kNone;
    std::vector<std::string> keys;  // To remove.
    std::vector<std::string> to_put;
    uint64_t owner = 0;  // Of the receipt.
  };

  Step next_step(const cluster::Locked& at, Registry::Queue& queue, AssemblyId id, const Key& seal);
  // Gives the step that it has taken. The answer to each of its writes goes to a `waiter()`.
  Step::Kind tend(cluster::Context& context, std::string_view queue, AssemblyId id,
                  absl::FunctionRef<cluster::Waiter()> waiter);
  void write_tickets(cluster::Context& context, AssemblyId id, const Step& step,
                     absl::FunctionRef<cluster::Waiter()> waiter);
  Step ticket_step(const cluster::Locked& at, Registry::Queue& queue, AssemblyId id);
  wire::PartKey as_begun(const cluster::Locked& at, const wire::PartKey& part);
  uint64_t reserved_step(const wire::PartKey& part);
  wire::Status look_up(const cluster::Locked& at, std::string_view key);

  cluster::Engine& engine_;
  Registry& registry_;
};

}  // namespace leasehold::queue
