// The engine's view of the work queues, which src/queue builds on top of it.
#pragma once

#include "cluster/types.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

class QueueService {
 public:
  // Frames of this type and above are the service's, and so are requests to peers with these ids.
  static constexpr wire::Type kFirstType{64};
  static constexpr uint32_t kFirstId = replication::kFirstForeignId;

  virtual ~QueueService() = default;
  // Called before the replica adopts the map, and so before it erases anything.
  virtual void adopt(const PartitionMap& map) = 0;
  virtual void tick(Context& context) = 0;
  // False if the frame is malformed, or is not for a connection of that role.
  virtual bool serve(Context& context, const wire::Frame& frame, wire::Role role,
                     Waiter waiter) = 0;
  virtual void on_peer_reply(Context& context, const wire::Header& header,
                             const wire::Outcome& outcome) = 0;
};

}  // namespace leasehold::cluster
