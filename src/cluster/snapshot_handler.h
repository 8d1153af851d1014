// Serves the requests of saves and loads. All of a snapshot's state is in the shards.
//
// Invariant: a partition is cut only while it is held, and has every write that had begun by then.
// A node holds all partitions, since it may come to head any. So if a client has every node held
// before it has any cut, the first cuts of all partitions are of one instant.
#pragma once

#include "cluster/replies.h"
#include "wire/frame_reader.h"
#include "wire/snapshot_messages.h"

namespace leasehold::cluster {

class SnapshotHandler {
 public:
  SnapshotHandler(Engine& engine, Replies& replies) : engine_(engine), replies_(replies) {}

  static bool serves(wire::Type type) {
    return type == wire::Snapshot::kType || type == wire::ReadSnapshot::kType ||
           type == wire::LockPrefix::kType || type == wire::MeasurePrefix::kType ||
           type == wire::EvictCopies::kType || type == wire::PromiseRoom::kType ||
           type == wire::FindMarkers::kType;
  }
  bool serve(Context& context, const wire::Frame& frame);  // False if it is malformed.

 private:
  void on(Context& context, uint32_t id, const wire::Snapshot& request);
  void on(Context& context, uint32_t id, const wire::ReadSnapshot& request);
  void on(Context& context, uint32_t id, const wire::LockPrefix& request);
  void on(Context& context, uint32_t id, const wire::MeasurePrefix& request);
  void on(Context& context, uint32_t id, const wire::EvictCopies& request);
  void on(Context& context, uint32_t id, const wire::PromiseRoom& request);
  void on(Context& context, uint32_t id, const wire::FindMarkers& request);
  Status take_step(Context& context, uint32_t shard, const wire::Snapshot& request, uint64_t job,
                   wire::Cut& cut);

  Engine& engine_;
  Replies& replies_;
};

}  // namespace leasehold::cluster
