#include "queue/removal.h"

#include "base/probe.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

constexpr Duration kReceiptTime = std::chrono::hours(1);

// It is never evicted, since it never has that many reads. Their number says what it is for.
Retention retention_of(const Receipt& receipt) {
  return {
      .reads = wire::kMaxReads -
               (receipt.standby ? 1 + position_of(*receipt.standby) % (wire::kMaxReads / 2) : 0),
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

wire::Finish own_request(const cluster::Locked& at, std::string_view key) {
  return {.term = at.role().term,
          .id = (hash_key(key) ^ at.shard.now().count()) | 1,
          .floor = at.replica.newest_version(at),
          .key = key};
}

}  // namespace leasehold::queue
