#include "queue/removal.h"

#include "base/probe.h"
#include "cluster/queue_service.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

// It never has that many reads. Their number says what it is for.
Retention retention_of(const Receipt& receipt) {
  return {.keep = true,
          .reads = wire::kMaxReads - 1 - position_of(receipt.owner) % (wire::kMaxReads / 2)};
}

cluster::Upload write_of(cluster::Kind kind, const wire::Finish& request, cluster::Waiter waiter) {
  return {.op = {.kind = kind,
                 .term = request.term,
                 .id = request.id,
                 .floor = request.floor,
                 .first_floor = request.first_floor,
                 .key = request.key},
          .hash = hash_key(request.key),
          .waiter = std::move(waiter)};
}

}  // namespace

bool Receipt::is(store::Object entry) const {
  return !is_item(entry) && entry.counted() && entry.terms().reads == retention_of(*this).reads;
}

void submit(const cluster::Locked& at, const wire::Finish& request, std::optional<Receipt> receipt,
            cluster::Waiter waiter) {
  cluster::Upload upload =
      write_of(receipt ? cluster::Kind::kPut : cluster::Kind::kRemove, request, std::move(waiter));
  if (receipt) {
    LH_PROBE("queue.receipt");
    upload.op.retention = retention_of(*receipt);
    upload.op.if_absent = receipt->if_absent;
    upload.room = std::move(receipt->room);
  }
  replication::submit(at, std::move(upload));
}

void put_seal(const cluster::Locked& at, std::string_view key, std::optional<store::Room> room,
              cluster::Waiter waiter) {
  cluster::Upload upload = write_of(cluster::Kind::kPut, own_request(at, key), std::move(waiter));
  upload.op.retention.keep = upload.op.if_absent = true;
  upload.room = std::move(room);
  replication::submit(at, std::move(upload));
}

// As a put if absent, it is answered once the receipt is known to be on every copy.
bool spare_receipt(const cluster::Locked& at, cluster::Upload& remove) {
  if (at.pending_for(remove.key()) != nullptr) {
    remove.waiter.reply(wire::Status::kBusy, 0, "a write of the item is not settled yet");
    return false;
  }
  const store::Object entry = at.find(remove.key());
  if (at.shard.readable(entry) && cluster::is_receipt(entry)) {
    remove.op.kind = cluster::Kind::kPut;
    remove.op.if_absent = true;
  }
  return true;
}

wire::Finish own_request(const cluster::Locked& at, std::string_view key) {
  return {.term = at.role().term,
          .id = (hash_key(key) ^ at.shard.now().count()) | 1,
          .floor = at.replica.newest_version(at),
          .key = key};
}

}  // namespace leasehold::queue
