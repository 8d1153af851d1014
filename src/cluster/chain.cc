// An operation's passage between nodes: waiting its turn, sending, sending again, and settling.
#include "cluster/chain.h"

#include "base/probe.h"
#include "cluster/queue_service.h"
#include "cluster/room_queue.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Origin;
using wire::Status;
using wire::WriteKind;

constexpr size_t kMaxPending = 4096;  // For each partition, and behind each key.
constexpr size_t kMaxCounts = 65536;
constexpr uint64_t kBulkSize = kMiB;
constexpr uint8_t kMaxLate = 16;

absl::InlinedVector<Bytes, 4> bytes_of(const Locked& at, const std::byte* base, Object object) {
  absl::InlinedVector<Bytes, 4> parts;
  uint64_t left = object.size();
  for (const store::PackedExtent& packed : object.extents()) {
    const Extent extent = packed.unpack(at.shard.table().arena_offset());
    left -= parts.emplace_back(base + extent.offset, std::min(extent.length, left)).size();
  }
  return parts;
}

void describe_value(wire::Write& write, Object value, Time now) {
  write.size = value.size();
  write.retention = {.keep = value.has(store::kKeep)};
  write.relayed.heat = value.slot().heat;
  if (!value.has(store::kHasTerms)) return;
  const store::Terms terms = value.terms();
  write.retention.reads = terms.reads;
  if (terms.deadline != 0)
    write.retention.ttl = std::max<Duration>(Time(int64_t{terms.deadline}) - now, 1ns);
  write.relayed.verified = terms.verified;
  write.relayed.granted = terms.granted;
}

uint32_t next_request_id(const Locked& at) {
  constexpr uint32_t kAttempts = QueueService::kFirstId / kPartitions - 1;
  at.partition.attempts = at.partition.attempts % kAttempts + 1;
  return at.partition.attempts * kPartitions + at.id;
}

// It lasts until the thread's next.
std::string_view frame_of(uint32_t id, const wire::Write& write) {
  thread_local std::string frame;
  frame.clear();
  wire::append_request(frame, id, write);
  return frame;
}

// Whether a value is now known to be on `copies` nodes, or to have been evicted from them.
bool reached_all(const Partition& partition, const Pending& pending, Status status) {
  const bool stored =
      status == Status::kNoCopy ? is_evictable(pending.write.retention) : took_effect(status);
  return pending.confirmed || (stored && pending.origin != Origin::kFill && partition.ready &&
                               partition.role.in_chain && partition.role.enough_copies);
}

// An attempt of an earlier term may be staged on an old copy, and take effect if that is merged.
bool may_be_on_old_copy(const Role& role, const Pending& pending) {
  const Version first = pending.write.first_floor;
  return role.guarded &&
         (pending.began < role.term || (first != 0 && first < first_version(role.term)));
}

const char* explain(Status status) {
  switch (status) {
    case Status::kBusy:
      return "the node's membership has lapsed, or the partition is changing or has too few copies "
             "up";
    case Status::kWrongNode:
      return "the node does not head that partition now";
    case Status::kCopyFull:
      return "no room on another copy: its memory is leased, kept or being written";
    case Status::kUnsure:
      return "the write could not be confirmed on enough copies";
    case Status::kTooOld:
      return "the node cannot tell what the write did: it was cut off, or a copy is down";
    case Status::kUnknown:
      return "no complete copy of the key's partition is up";
    default:
      return "";
  }
}

}  // namespace

void Chain::submit(const Locked& at, Upload upload) {
  Pending* earlier = at.partition.pending_for(upload.key());
  Verdict verdict = admit(at, upload);
  const size_t queued = earlier != nullptr ? earlier->behind.size() : at.partition.pending.size();
  if (!verdict && queued >= kMaxPending && !upload.local) verdict = Status::kBusy;
  if (verdict) {
    if (upload.local && upload.write.kind != WriteKind::kCount) --at.partition.repair.outstanding;
    if (upload.local && upload.write.kind == WriteKind::kCount)
      at.partition.counts.push_back({std::move(upload.write)});
    return upload.waiter.reply(*verdict, 0, explain(*verdict));
  }
  if (earlier == nullptr) return start(at, std::move(upload));
  if (upload.write.origin == Origin::kChain && earlier->origin == Origin::kChain &&
      upload.write.relayed.version == earlier->write.relayed.version) {
    LH_PROBE("chain.resent_while_pending");
    earlier->waiter = std::move(upload.waiter);
  } else {
    earlier->behind.push_back(std::move(upload));
  }
}

void Chain::start(const Locked& at, Upload upload) {
  Pending pending{.hash = upload.hash,
                  .waiter = std::move(upload.waiter),
                  .origin = upload.write.origin,
                  .began = at.partition.role.term};
  pending.repair = upload.local && upload.write.kind != WriteKind::kCount;
  pending.write = std::move(upload.write);
  if (const Verdict verdict = apply(at, upload, pending)) return finish(at, pending, *verdict);
  const Role& role = at.partition.role;
  if (!role.next || (pending.origin == Origin::kFill && !pending.repair)) {
    return finish(at, pending, pending.result);
  }
  if (pending.repair) {
    repair_bytes_ += repair_cost(pending.write.size);
  } else {
    pending.write.origin = Origin::kChain;
  }
  Pending& waiting = at.partition.pending.emplace_back(std::move(pending));
  send_on(at, waiting, upload.in_pieces);
}

// The floor lets the next node tell how long a value took at most. One that keeps coming late is
// allowed more for its bytes, and in the end any time, so that no link is too slow for it.
void Chain::send_on(const Locked& at, Pending& pending, bool in_pieces) {
  const std::shared_ptr<Peer>& next = at.partition.role.next;
  if (pending.write.relayed.resent || pending.repair) {
    const Duration transfer(pending.write.size * (1 + pending.came_late));  // At 1 GB/s, at first.
    pending.write.floor =
        pending.came_late < kMaxLate ? next->ticks + Replica::ticks_in(transfer) : UINT64_MAX;
  }
  send(at, next, pending.write, pending.attempt, pending.object, in_pieces);
}

void Chain::send(const Locked& at, const std::shared_ptr<Peer>& peer, wire::Write& write,
                 Attempt& attempt, Object value, bool in_pieces) {
  if (write.term != at.partition.role.term) attempt.since = Time(0);
  write.term = at.partition.role.term;
  attempt.id = 0;
  if (peer->retired) return;
  attempt.id = next_request_id(at);
  attempt.link = write.relayed.link = peer->link;
  attempt.of_pieces = in_pieces;
  if (attempt.since == Time(0)) attempt.since = at.shard.now();

  Links& links = at.context.links;
  if (!value) return links.send(peer, Traffic::kLive, frame_of(attempt.id, write));
  describe_value(write, value, at.shard.now());
  const uint32_t digest = digest_of(value.checksums());
  if (in_pieces) {
    wire::Write last = write;
    last.kind = WriteKind::kPutOfPieces;
    last.target = digest;
    return links.send(peer, Traffic::kBulk, frame_of(attempt.id, last));
  }
  const bool bulk = write.size >= kBulkSize || write.origin != Origin::kChain;
  links.send(peer, bulk ? Traffic::kBulk : Traffic::kLive, frame_of(attempt.id, write),
             bytes_of(at, replica_.store().base(), value), wire::encode(digest));
}

// Its reply matches no attempt. If it is lost or refused, the reply to the put says so.
bool Chain::send_piece(const Locked& at, const Upload& upload, uint64_t offset,
                       std::span<const Bytes> bytes) {
  const Role& role = at.partition.role;
  const wire::Write& write = upload.write;
  if (!role.next || role.next->retired || role.term != write.term) return false;
  // A refused put frees its room at once, so nothing would bound the pieces of its retries.
  if (write.origin == Origin::kClient && admit(at, upload).has_value()) return false;
  wire::Write piece{.origin = Origin::kPiece,
                    .term = write.term,
                    .id = write.id,
                    .key = write.key,
                    .target = offset};
  for (const Bytes part : bytes) piece.size += part.size();
  at.context.links.send(role.next, Traffic::kBulk, frame_of(next_request_id(at), piece), bytes,
                        wire::encode(uint32_t{0}));
  return true;
}

void Chain::on_reply(Context& context, const wire::Header& header, const wire::Outcome& outcome) {
  const Locked at = replica_.lock(context, header.id % kPartitions);
  const Term term = at.partition.role.term;
  std::vector<Pending>& pending = at.partition.pending;
  for (size_t i = 0; i < pending.size(); ++i) {
    if (pending[i].attempt.id != header.id || pending[i].write.term != term) continue;
    const bool damaged = header.status == Status::kInvalid && pending[i].repair;
    if (took_effect(header.status) || refused(header.status) || damaged) {
      return settle(at, i, header.status == Status::kFull ? Status::kCopyFull : header.status);
    }
    if (header.status == Status::kStale && pending[i].came_late < kMaxLate) ++pending[i].came_late;
    // The next copy has not seen a put whose pieces it lacks, so the whole value is no resend.
    const bool unseen = header.status == Status::kInvalid && pending[i].attempt.of_pieces;
    pending[i].attempt = {};
    if (unseen && at.partition.role.next) send_on(at, pending[i]);
    return;
  }
  on_check_reply(at, header, outcome.version);
  on_count_reply(at, header, outcome.version);
}

void Chain::settle(const Locked& at, size_t index, Status status) {
  std::vector<Pending>& all = at.partition.pending;
  std::swap(all[index], all.back());
  Pending pending = std::move(all.back());
  all.pop_back();
  if (pending.repair) repair_bytes_ -= repair_cost(pending.write.size);
  // A remove found the key if any copy had it, and a put has a copy too few if any copy lacks it.
  if (took_effect(status) && pending.result != Status::kAbsent && status != Status::kNoCopy)
    status = pending.result;
  if (status == Status::kNoCopy && !pending.repair && at.partition.role.repairs) {
    at.partition.repair.keys.push_back(pending.write.key);
  }
  finish(at, pending, status);

  for (auto next = pending.behind.begin(); next != pending.behind.end(); ++next) {
    if (Pending* started = at.partition.pending_for(pending.key())) {
      started->behind.assign(std::make_move_iterator(next),
                             std::make_move_iterator(pending.behind.end()));
      break;
    }
    submit(at, std::move(*next));
  }
}

void Chain::finish(const Locked& at, Pending& pending, Status status) {
  const wire::Write& write = pending.write;
  if (pending.repair) return finish_repair(at, pending, status);
  if (pending.is_miss() && took_effect(status)) status = record_miss(at, pending);
  if (pending.hold != Hold::kNothing && reached_all(at.partition, pending, status))
    pending.object.slot().unconfirmed = 0;
  if (pending.hold == Hold::kPinned) {
    at.shard.pin(pending.object, false);
    // It is published here already, so it cannot be taken back.
    if (refused(status)) status = Status::kNoCopy;
  } else if (pending.hold == Hold::kStaged && refused(status)) {
    LH_PROBE("chain.put_taken_back");
    at.shard.abandon(pending.key(), pending.object, write.id);
    if (needs_no_tombstone(at, pending)) {
      at.shard.report_eviction(write.key, write.relayed.version);
      status = Status::kOk;
    }
  } else if (pending.hold == Hold::kStaged) {
    ++at.shard.counters()[store::kPuts];
    at.shard.counters()[store::kPutBytes] += write.size;
    at.shard.publish(pending.key(), pending.object);
    at.extras.watchers.wake(pending.hash);
    if (at.partition.role.voids(write.relayed.version))
      at.shard.remove(pending.key(), write.relayed.version, 0);
  }
  // If the head is still a member now, no other chain has taken over this partition.
  const Role& role = at.partition.role;
  if (pending.origin == Origin::kClient && took_effect(status) &&
      (status == Status::kNoCopy || !role.is_head || !role.enough_copies || !at.fresh())) {
    LH_PROBE("chain.write_unconfirmed");
    status = Status::kUnsure;
  }
  if (pending.origin == Origin::kClient && status == Status::kExists && !at.fresh())
    status = Status::kBusy;
  if (pending.origin == Origin::kClient && refused(status) && may_be_on_old_copy(role, pending)) {
    LH_PROBE("chain.refusal_in_doubt");
    status = status == Status::kExists ? Status::kTooOld : Status::kUnsure;
  }
  pending.waiter.reply(
      status, write.relayed.version,
      status == Status::kFull ? why_full(replica_.store(), write.size) : explain(status));
}

void Chain::finish_repair(const Locked& at, Pending& pending, Status status) {
  RepairJob& job = at.partition.repair;
  --job.outstanding;
  bool damaged = false;
  if (status == Status::kInvalid && pending.object) {
    Chunker chunker;
    for (const Bytes part : bytes_of(at, replica_.store().base(), pending.object))
      chunker.add(part);
    damaged = chunker.digest() != digest_of(pending.object.checksums());
  }
  if (pending.object) at.shard.pin(pending.object, false);
  if (damaged) {
    at.shard.report_eviction(pending.write.key, pending.write.relayed.version);
    at.shard.remove(pending.key(), pending.write.relayed.version, 0);
  }
  if (pending.write.term != at.partition.role.term) return;
  if (pending.write.kind == WriteKind::kCheck && took_effect(status)) {
    if (status == Status::kAbsent) job.wanted.push_back(pending.write.key);
    return;
  }
  if (took_effect(status)) {
    ++at.shard.counters()[store::kRepairObjects];
    at.shard.counters()[store::kRepairBytes] += pending.write.size;
    return;
  }
  job.keys.push_back(pending.write.key);
  if (refused(status)) {
    LH_PROBE("repair.no_room");
    job.wait_for_room(at.shard.now());
  }
}

void Chain::pump(const Locked& at) {
  const Role& role = at.partition.role;
  std::vector<Pending>& all = at.partition.pending;
  for (size_t i = all.size(); i-- > 0;) {
    Pending& pending = all[i];
    const bool new_term = pending.write.term != role.term;
    if (!pending.repair && role.suspended && at.partition.ready) {
      // The chain may resume as it is, and then the next copy still needs this.
      if (pending.waiter.outlet) LH_PROBE("chain.suspended_with_a_write");
      std::exchange(pending.waiter, {}).reply(Status::kUnsure, 0, explain(Status::kUnsure));
    } else if (pending.repair ? new_term || !role.repairs : !role.in_chain || !at.partition.ready) {
      // A write stays, since a later copy may have served it. Its sender finds out by retrying.
      if (pending.origin == Origin::kClient && pending.write.target != 0 &&
          !pending.waiter.outlet) {
        LH_PROBE("chain.count_left_with_its_head");
        const Version before = pending.write.relayed.version - 1;
        at.partition.counts.push_back({{.kind = WriteKind::kCount,
                                        .id = pending.write.id,
                                        .floor = before,
                                        .first_floor = before,
                                        .key = pending.write.key,
                                        .target = pending.write.target}});
      }
      settle(at, i, Status::kUnsure);
    } else if (!role.next) {
      LH_PROBE("chain.became_the_end");
      settle(at, i, pending.result);
    } else if (new_term || pending.attempt.id == 0 || pending.attempt.link != role.next->link) {
      LH_PROBE("chain.resent");
      pending.write.relayed.resent = true;
      pending.write.relayed.exposed |= role.next_since > pending.began;
      // It may have left no tombstone, and a copy that has gone since may have missed it.
      if (pending.write.kind == WriteKind::kRemove && !pending.repair && role.missed_writes)
        at.shard.remove(pending.key(), pending.write.relayed.version, 0);
      send_on(at, pending);
    }
  }
  pump_counts(at);
  pump_checks(at);
}

void Chain::count(const Locked& at, const Key& key, Version version, uint64_t id) {
  wire::Write write{.kind = WriteKind::kCount,
                    .id = replica_.alone() ? 0 : id,
                    .floor = std::max(replica_.store().state().partitions[at.id].last_version,
                                      first_version(at.partition.role.term)),
                    .key = std::string(key.text),
                    .target = version};
  if (at.partition.role.is_head) {
    return submit(at, {.write = std::move(write), .hash = key.hash, .local = true});
  }
  if (at.partition.counts.size() >= kMaxCounts)
    return;  // The read then counts as one that expired.
  HeadRequest& report = at.partition.counts.emplace_back(HeadRequest{std::move(write)});
  if (at.partition.role.head) send(at, at.partition.role.head, report.write, report.attempt, {});
}

void Chain::on_count_reply(const Locked& at, const wire::Header& header, Version fence) {
  std::erase_if(at.partition.counts, [&](HeadRequest& report) {
    if (report.attempt.id != header.id) return false;
    report.attempt = {};
    wire::Write& write = report.write;
    const bool new_floor =
        header.status == Status::kStale && std::exchange(write.floor, fence) != fence;
    // Retries raise the fence at every tick, so a first attempt must pass between two of those.
    if (new_floor && write.first_floor == 0 && at.partition.role.head)
      send(at, at.partition.role.head, write, report.attempt, {});
    if (header.status == Status::kUnsure && write.first_floor == 0) write.first_floor = write.floor;
    return took_effect(header.status) || header.status == Status::kTooOld;
  });
}

// A report is retried as a client retries a write.
void Chain::pump_counts(const Locked& at) {
  const Role& role = at.partition.role;
  for (HeadRequest& report : at.partition.counts) {
    const bool in_flight = report.attempt.id != 0;
    if (in_flight && role.head && report.write.term == role.term &&
        report.attempt.link == role.head->link)
      continue;
    if (in_flight && report.write.first_floor == 0) report.write.first_floor = report.write.floor;
    report.attempt.id = 0;
    if (role.head) send(at, role.head, report.write, report.attempt, {});
  }
  if (!role.is_head || !at.partition.ready) return;
  for (HeadRequest& report : std::exchange(at.partition.counts, {})) {
    LH_PROBE("chain.count_after_failover");
    const uint64_t hash = hash_key(report.write.key);
    submit(at, {.write = std::move(report.write), .hash = hash, .local = true});
  }
}

}  // namespace leasehold::cluster
