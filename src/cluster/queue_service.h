// The engine's view of the work queues, which src/queue builds on top of it.
#pragma once

#include "cluster/types.h"
#include "wire/frame_reader.h"
#include "wire/item_key.h"
#include "wire/snapshot_messages.h"

namespace leasehold::cluster {

// What stands under the key of an item that is done. To clients it is no value.
inline bool is_receipt(store::Object object) {
  return object.has(store::kKeep) && object.counted() && object.size() == 0 &&
         object.kind() == KeyKind::kItem;
}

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
  // Sees each write before the chain does. False if it has answered it.
  virtual bool screen(const Locked& at, Upload& write) = 0;
  // Whether the head would take a put of that key for the repeat of a part, which needs no room.
  virtual bool is_repeat(const Locked& at, std::string_view key) = 0;
  // A client is about to look for the keys with that prefix, to remove them.
  virtual void shut_out(std::string_view prefix) = 0;
  // The keys with that prefix that it may put in the partition, which is locked, unless they are
  // removed first.
  virtual std::vector<std::string> keys_to_come(PartitionId partition, std::string_view prefix) = 0;
  // False if no partition has any.
  virtual bool may_add_keys_under(std::string_view prefix) = 0;
  // Of the items and the receipts in the partition, which is locked. It has all under the prefix.
  virtual std::vector<store::ItemState> item_states(PartitionId partition,
                                                    std::string_view prefix) = 0;
  virtual std::vector<wire::QueueLimit> limits_under(std::string_view prefix) = 0;
  // The nodes whose answers a take has had to wait for, and since how long ago.
  virtual std::vector<std::pair<NodeId, Duration>> awaited() = 0;
  virtual void on_peer_reply(Context& context, const wire::Header& header,
                             std::string_view body) = 0;
};

}  // namespace leasehold::cluster
