#include "queue/removal.h"

#include "base/probe.h"
#include "cluster/queue_service.h"
#include "queue/joint_answer.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

Retention retention_of(const Receipt& receipt) {
  return {.keep = true, .reads = wire::reads_of_receipt(receipt.owner)};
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

bool is_removal_receipt(store::Object object) {
  return cluster::is_receipt(object) && object.terms().reads == wire::kReadsOfRemoval;
}

bool has_receipt(const cluster::Locked& at, const Key& key) {
  const store::Object entry = at.find(key);
  return at.shard.readable(entry) && cluster::is_receipt(entry);
}

bool has_removal_receipt(const cluster::Locked& at, const Key& seal) {
  const store::Object entry = at.find(seal);
  return at.shard.readable(entry) && is_removal_receipt(entry);
}

std::optional<store::Room> empty_room(cluster::Replica& replica, cluster::Context& context) {
  context.guard.unlock();
  return replica.store().reserve(0, context.evictor);
}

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

void put_seal(const cluster::Locked& at, std::string_view key, const wire::Deliveries& deliveries,
              std::optional<store::Room> room, cluster::Waiter waiter) {
  cluster::Upload upload = write_of(cluster::Kind::kPut, own_request(at, key), std::move(waiter));
  upload.op.retention.keep = upload.op.if_absent = true;
  upload.op.deliveries = deliveries;
  upload.room = std::move(room);
  replication::submit(at, std::move(upload));
}

void put_with_seals(const cluster::Locked& at, cluster::Upload& put,
                    std::span<const std::string> seals) {
  JointAnswer answer(std::move(put.waiter));
  put.waiter = answer.own();
  const std::string key(put.op.key.view());
  const wire::Deliveries deliveries = put.op.deliveries;
  replication::submit(at, std::move(put));
  if (at.pending_for(Key(key)) == nullptr && !at.shard.readable(at.find(Key(key))))
    return;  // The part was refused.
  for (const std::string& seal : seals) {
    std::optional<store::Room> room = empty_room(at.replica, at.context);
    put_seal(at.replica.lock(at.context, Key(seal)), seal, deliveries, std::move(room),
             answer.other());
  }
}

// As a put if absent, it is answered once the receipt is known to be on every copy.
void spare_receipt(const cluster::Locked& at, cluster::Upload& remove) {
  if (has_receipt(at, remove.key())) {
    remove.op.kind = cluster::Kind::kPut;
    remove.op.if_absent = true;
  }
}

bool spare_namesake(const cluster::Locked& at, const wire::Finish& request,
                    const cluster::Waiter& waiter) {
  if (request.seal == 0 || !at.role().is_head()) return true;
  const Key key(request.key);
  if (at.pending_for(key) != nullptr) {
    waiter.reply(wire::Status::kBusy, 0, kUnsettled);
    return false;
  }
  const store::Object entry = at.find(key);
  // A head that lacks older keys cannot tell. It removes the parts itself, once it has them.
  const bool may_be_newer =
      entry ? at.shard.readable(entry) && is_item(entry) && entry.version() > request.seal
            : at.role().incomplete() && wire::PartKey::parse(key.text);
  if (may_be_newer) waiter.reply(wire::Status::kAbsent);
  return !may_be_newer;
}

bool may_be_overruled(const cluster::Locked& at, const wire::Finish& retry) {
  const Version logged = retry.first_floor == 0 ? 0 : at.replica.logged(at, retry.id);
  return logged != 0 && logged < at.horizon();
}

wire::Finish own_request(const cluster::Locked& at, std::string_view key) {
  return {.term = at.role().term,
          .id = (hash_key(key) ^ at.shard.now().count()) | 1,
          .floor = at.replica.newest_version(at),
          .key = key};
}

}  // namespace leasehold::queue
