#include "queue/removal.h"

#include "base/probe.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

constexpr Duration kReceiptTime = std::chrono::hours(1);

// It is never evicted, since it never has that many reads. Their number says what it is for.
Retention retention_of(const Receipt& receipt) {
  return {.reads = wire::kMaxReads - 1 - position_of(receipt.owner) % (wire::kMaxReads / 2),
          .ttl = kReceiptTime};
}

}  // namespace

bool Receipt::is(store::Object entry) const {
  return !is_item(entry) && entry.counted() && entry.terms().reads == retention_of(*this).reads;
}

void submit(const cluster::Locked& at, const wire::Finish& request, std::optional<Receipt> receipt,
            cluster::Waiter waiter) {
  cluster::Upload upload{.op = {.kind = receipt ? cluster::Kind::kPut : cluster::Kind::kRemove,
                                .term = request.term,
                                .id = request.id,
                                .floor = request.floor,
                                .first_floor = request.first_floor,
                                .key = std::string(request.key)},
                         .hash = hash_key(request.key),
                         .waiter = std::move(waiter)};
  if (receipt) {
    LH_PROBE("queue.receipt");
    upload.op.retention = retention_of(*receipt);
    upload.op.if_absent = receipt->if_absent;
    upload.room = std::move(receipt->room);
  }
  replication::submit(at, std::move(upload));
}

void shut_out_attempts(const cluster::Locked& at, std::string_view queue) {
  if (!at.partition.ready || !at.role().is_head()) return;
  const uint64_t id = wire::fence_id_of(queue);
  // Only a look at the fence makes it forget, and no write may come to take one.
  at.partition.fence.height_for(id, at.shard.now());
  at.partition.fence.raise(id, at.replica.next_version(at), at.shard.now());
}

wire::Finish own_request(const cluster::Locked& at, std::string_view key) {
  return {.term = at.role().term,
          .id = (hash_key(key) ^ at.shard.now().count()) | 1,
          .floor = at.replica.newest_version(at),
          .key = key};
}

}  // namespace leasehold::queue
