// A prefix as it was at one instant, on the nodes that then headed its partitions. It lasts until
// this object ends, or one of those processes does.
//
// Invariant: every partition is held before any is cut.
#pragma once

#include "client/core/router.h"
#include "save/workers.h"
#include "wire/snapshot_messages.h"

namespace leasehold::save {

struct Sighting {
  wire::SnapshotObject object;
  PartitionId partition = 0;
  uint16_t head = 0;  // A member.
  Duration age{0};
  std::shared_ptr<client::Holding> holding;
};

class Snapshot {
 public:
  Snapshot(client::Core& core, std::string_view prefix) : core_(core), prefix_(prefix) {}
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { end(); }

  Result<> take();
  std::span<const wire::Cut> cuts() const { return cuts_; }  // By member.

  // The rest fail with kLeaseInvalid if the snapshot is lost. Workers may call them at once.
  using Visit = absl::FunctionRef<Result<>(std::span<Sighting>)>;
  // Between them, the calls visit each object once. Its bytes stay until the visit returns.
  Result<> walk(const Workers& workers, Visit visit);
  Result<bool> was_evicted(const Sighting& sighting);
  double fraction_walked() const;

 private:
  struct Cursor;
  class Pages;

  std::vector<Result<wire::Cut>> tell(client::Call& call, wire::Snapshot::Step step,
                                      std::span<const uint16_t> members) const;
  Result<> ping(client::Call& call) const;
  Result<> hold_and_cut(client::Call& call);
  Result<> gather_cuts(client::Call& call, std::span<const uint16_t> members);
  Result<wire::Cut> cut_in(const Result<wire::Cut>& answer) const;
  Result<> check_none_is_missed(client::Call& call) const;
  bool has_all_heads() const;
  client::Endpoint& head_of(PartitionId id) const { return *routes_->endpoints[heads_[id]]; }
  void end();
  Result<> fetch(std::span<Cursor> cursors);

  client::Core& core_;
  std::string_view prefix_;
  uint64_t id_ = 0;
  std::shared_ptr<const client::Routes> routes_;
  std::vector<uint16_t> members_;  // That are up.
  std::vector<wire::VacantLayer> vacant_layers_;
  std::vector<wire::Cut> cuts_;
  std::vector<uint16_t> heads_;  // The member that cut each.
  std::vector<PartitionId> occupied_;
  std::atomic<size_t> begun_{0};  // Of those.
  std::atomic<uint64_t> positions_walked_{0};
  std::optional<client::Sideline> renewals_;
};

// Whether the latest map lacks the node, or has it down.
bool is_gone(client::Core& core, const client::Endpoint& node);
// Gives kUnavailable unless every partition that may have keys with the prefix has a complete copy
// up.
Result<> check_complete(const client::Routes& routes, std::string_view prefix);

// Runs it again, a few times, while it gives kLeaseInvalid.
Result<> restart_if_lost(absl::FunctionRef<Result<>()> use_a_snapshot);

}  // namespace leasehold::save
