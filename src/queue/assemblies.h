// The parts of one queue's items on one node. It is an index of the store, in memory only.
//
// Invariant: a head admits a part only under a name that is new to its item, and only while the
// item has fewer than all its writers have said. Whatever changes is listed for the Assembler.
// An item's step and count of parts follow from the parts that are there now. One that has ended
// is known until its receipt is stored: on its head, and after a ttl on every copy in sync. The
// store keeps an expired part until then, so a process that restarts learns of it again.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <map>

#include "base/clock.h"
#include "queue/arrears.h"
#include "queue/heads.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

using wire::AssemblyId;

struct Assembly {
  struct Part {
    std::string key;
    Version version;
    uint32_t wanted;
    uint64_t step;
    bool expired = false;
    wire::Addition addition;  // With one, `wanted` is the count of that's parts.
    bool counted = false;     // `wanted` is a load's count, and not its writer's.
  };
  struct Ticket {
    std::string key;
    std::string reader;
    uint64_t round;
    Version version;
  };
  enum class Ending : uint8_t { kNone, kExpired, kDropped, kDone };

  // By name. A merge can bring back an attempt that had failed, and then a name comes twice.
  std::multimap<std::string, Part, std::less<>> parts;
  // The keys of admitted puts. They are by name, or for an item with readers by key.
  std::map<std::string, std::string, std::less<>> coming;
  uint32_t names = 0;  // In `parts`, but for those that readers have added.
  uint32_t wanted = 0;
  uint64_t bytes = 0;
  uint64_t step = wire::kNoStep;
  Version seal = 0;           // Or 0 if it has none.
  Version last_seal = 0;      // That it has had while it was complete.
  bool no_slot = false;       // For the receipt that was last tried.
  bool wants_receipt = true;  // If it expires or is dropped, it is known until it has one.
  bool removed = false;       // It has the receipt that says so.
  bool led = false;           // This node heads its partition.
  Ending ending = Ending::kNone;
  StepsTaken steps_taken = 0;
  Time expired_at = kNever;

  // These are for an item with readers. See progress.h.
  std::string readers;
  std::vector<Ticket> tickets;
  std::bitset<wire::kMaxReaders> dropping;  // The readers whose takes have found it too old.
  mutable std::shared_ptr<const struct Progress> progress;  // Null after a change.

  bool has_readers() const {
    return !readers.empty() || !tickets.empty() ||
           (!parts.empty() && parts.begin()->second.addition);
  }
  // No writer has more to put. With readers, that is known only if they have said how many.
  bool is_written() const;
  // Writers may put more, whatever they have said.
  bool is_open() const { return has_readers() && names > 0 && ending == Ending::kNone; }
  // A seal is stored beside the last part, and may outlast it if a copy refuses that.
  bool is_finished() const { return has_readers() ? is_written() : seal != 0 && seal == last_seal; }
  bool was_sealed() const { return last_seal != 0; }
  bool complete() const { return names > 0 && names >= wanted && ending == Ending::kNone; }
  bool grows() const {
    return names > 0 && names < wanted && !was_sealed() && ending == Ending::kNone;
  }
  std::bitset<wire::kMaxReaders> ended_readers() const;  // With those that are `dropping`.
  std::vector<std::string> newest_keys() const;          // One for each name, in their order.
  std::vector<std::string> all_keys() const;
  std::string_view name() const;  // Empty if it has no parts.
};

class Assemblies {
 public:
  using IsPending = absl::FunctionRef<bool(std::string_view key)>;
  struct Admission {
    enum class Kind : uint8_t { kNew, kLast, kRepeated, kNotYet, kOtherCount, kOneTooMany };
    Kind kind = Kind::kNotYet;
    uint32_t wanted = 0;
    std::string stored_as;  // If it is repeated.
  };

  Admission admit(AssemblyId id, const wire::PartKey& part, std::string_view key,
                  IsPending pending);
  void expect(AssemblyId id, std::string_view key);  // For an item with readers.
  void count_repeat() { ++counts_.repeated; }
  // Gives the assembly, without the puts that have failed. It may then be gone.
  const Assembly* settle(AssemblyId id, IsPending pending);
  const Assembly* find(AssemblyId id);

  void add(AssemblyId id, bool led, const wire::PartKey& key, Assembly::Part part, uint64_t size);
  void remove(AssemblyId id, std::string_view name, Version version, uint64_t size);
  void add_seal(AssemblyId id, bool led, Version version);
  void remove_seal(AssemblyId id, Version version);
  void add_ticket(AssemblyId id, bool led, Assembly::Ticket ticket);
  void remove_ticket(AssemblyId id, Version version);
  void drop_for(AssemblyId id, uint8_t reader);
  void end(AssemblyId id, Assembly::Ending ending);
  // Only the first call for a part ends its item. Gives whether that still awaits its receipt.
  bool note_expired(AssemblyId id, std::string_view name, Version version, Time when);
  void note_removed(AssemblyId id);
  // For a copy: its head has freed the name.
  void note_name_freed(AssemblyId id);
  void note_removal_receipt(AssemblyId id, bool led, bool live);
  void note_no_slot(AssemblyId id);
  bool take_no_slot(AssemblyId id) { return std::exchange(all_.at(id).no_slot, false); }
  void note_receipt(AssemblyId id);
  // Gives those that it has dropped. Without a `reader`, they are those that have no readers.
  std::vector<AssemblyId> drop_unfinished(uint64_t min_step, size_t& budget,
                                          std::optional<uint8_t> reader = {});
  // Of the complete items that it heads, and whose ticket for that reader is still to be stored.
  uint64_t lowest_unticketed_step(uint8_t reader) const;
  // For one that this node heads, and that may have no part yet. False if it has ended already.
  bool drop(AssemblyId id);
  // This node has begun or ceased to head the partitions that have `turned`. As in the Backlog, the
  // sums and lists lag behind until catch_up() has been round.
  void set_led(const Heads& heads, const PartitionSet& turned, Time now);
  void catch_up(size_t& budget);
  bool is_behind() const { return !arrears_.empty(); }
  bool is_changing_hands() const { return arrears_.any(std::mem_fn(&Standing::has_turned)); }
  std::vector<AssemblyId> unsealed_in(PartitionId partition);

  // Some of those that this node heads, and that have changed since they were last given.
  std::vector<AssemblyId> take_changed(size_t most);
  void look_again(AssemblyId id) { changed_.insert(id); }

  bool empty() const { return all_.empty(); }
  uint64_t growing_bytes() const { return growing_bytes_; }  // Of those that it heads.
  // Of the items that it heads: how many have each list of readers, which may be empty.
  const std::map<std::string, uint64_t, std::less<>>& by_readers() const { return by_readers_; }
  // Of those: how many may get more parts, and have one copy or else the cluster's number.
  uint64_t open_to_writers(bool single) const { return open_[single ? 1 : 0]; }
  // Whether this node has seen a writer put a part of that name, in an item with readers.
  bool is_a_writers_name(std::string_view part) const { return writers_names_.contains(part); }
  const QueueStats& stats() const { return counts_; }

 private:
  struct Standing {  // Of this node in a partition, by one map.
    bool led = false;
    bool in_sync = false;
    bool has_turned = false;
    Time since{0};
  };

  Assembly* current(AssemblyId id);  // It has taken its steps, and is null if that has ended it.
  void follow(AssemblyId id, const Standing& standing);
  // Every change goes through this, which keeps the sums, and forgets an assembly that has nothing.
  void change(AssemblyId id, absl::FunctionRef<void(Assembly&)> work);
  void apply(AssemblyId id, absl::FunctionRef<void(Assembly&)> work);  // Without its steps.
  void count(AssemblyId id, const Assembly& assembly, bool in);
  void list_for_readers(AssemblyId id, const Assembly& assembly, bool in);

  std::map<AssemblyId, Assembly> all_;
  // These list items that it heads, by a reader's number and then by step.
  using ByReader = absl::btree_set<std::tuple<uint8_t, uint64_t, AssemblyId>>;
  static constexpr uint8_t kNoReader = wire::kMaxReaders;
  ByReader unfinished_;
  ByReader unticketed_;
  absl::btree_set<AssemblyId> changed_;
  AssemblyId cursor_;
  Arrears<Standing> arrears_;
  // The next map must look at these too. They have ended items that this node does not head, or
  // have just turned, so that a put may yet be admitted by the map before.
  absl::btree_set<PartitionId> to_review_;
  uint64_t growing_bytes_ = 0;
  std::array<uint64_t, 2> open_{};
  std::map<std::string, uint64_t, std::less<>> by_readers_;
  absl::btree_set<std::string, std::less<>> writers_names_;
  QueueStats counts_;
};

}  // namespace leasehold::queue
