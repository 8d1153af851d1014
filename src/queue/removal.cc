#include "queue/removal.h"

#include "base/probe.h"
#include "replication/chain.h"

namespace leasehold::queue {

void remove_item(const cluster::Locked& at, const wire::Finish& request, Leave leave,
                 std::optional<store::Room> room, cluster::Waiter waiter) {
  cluster::Upload upload{.op = {.kind = cluster::Kind::kRemove,
                                .term = request.term,
                                .id = request.id,
                                .floor = request.floor,
                                .first_floor = request.first_floor,
                                .key = std::string(request.key)},
                         .hash = hash_key(request.key),
                         .waiter = std::move(waiter),
                         .room = std::move(room)};
  if (leave != Leave::kNothing) {
    LH_PROBE("queue.receipt");
    upload.op.kind = cluster::Kind::kPut;
    // It is never evicted, since it never has that many reads.
    upload.op.retention = {.reads = wire::kMaxReads, .ttl = kReceiptTime};
    upload.op.if_absent = leave == Leave::kAsItIs;
  }
  replication::submit(at, std::move(upload));
}

wire::Finish own_removal(const cluster::Locked& at, std::string_view key) {
  return {.term = at.role().term,
          .id = (hash_key(key) ^ at.shard.now().count()) | 1,
          .floor = at.partition.fence,
          .key = key};
}

}  // namespace leasehold::queue
