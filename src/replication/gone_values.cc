#include "replication/gone_values.h"

#include "base/probe.h"
#include "replication/checks.h"
#include "replication/consumptions.h"
#include "replication/read_counts.h"
#include "replication/stuck_merges.h"
#include "wire/recent_writes.h"

namespace leasehold::replication {
namespace {

using store::Object;

void turn_into_remove(Operation& count, std::vector<AddedCount> to_log) {
  count.kind = Kind::kRemove;
  count.consumes = true;
  count.first_floor = 0;
  count.tally.latest = std::move(to_log);
}

// Whether a layer that has yet to be restored may have consumed the count's value. A put that this
// copy has had since the grant waited for that to reach the whole chain.
bool may_be_in_a_layer(const Locked& at, const Operation& count, Object entry) {
  const Role& role = at.role();
  return role.incomplete() &&
         count.first_floor < first_version(at.shard.readable(entry) ? role.since : role.term);
}

// A node on its own also raises its horizon on a new segment. The value was then lost with the old.
bool may_have_been_forgotten(const Locked& at, const Operation& count) {
  const store::WriteLog& log = at.shard.log();
  return count.first_floor < at.state().horizon &&
         (!at.replica.alone() || log.added() > log.capacity());
}

// The chain may have changed since, so the remove goes down it again, unless a put has.
Verdict confirm_read(const Locked& at, Pending& pending, Object entry) {
  LH_PROBE("counts.found_in_the_log");
  if (at.shard.readable(entry)) return Status::kOk;
  Operation& op = pending.op;
  op.version = at.replica.next_version(at);
  turn_into_remove(op, {{std::exchange(op.id, 0), op.version}});
  return std::nullopt;
}

}  // namespace

// The id of a read that is the last is logged in one step with the remove.
void consume(Operation& count, std::vector<AddedCount> counts) {
  if (count.counting.verified == 0) count.id = 0;
  std::erase_if(counts,
                [&](AddedCount each) { return !each.is_unheard_read() || each.is(count.id); });
  counts.insert(counts.begin(), {id_of_consumption(count.counting.of), count.version});
  turn_into_remove(count, std::move(counts));
}

void log_reads(const Locked& at, const Operation& remove) {
  for (const AddedCount read : remove.tally.latest)
    at.shard.log().add(at.id, read.id, remove.version);
}

bool take_hidden_read(Object value) {
  if (!value.holds_bytes() || !value.counted()) return false;
  Tally tally = value.tally();
  if (tally.known >= value.terms().reads) return false;
  ++tally.known;
  value.set_tally(tally, Time(0));
  return value.terms().known() == tally.known;
}

Verdict count_on_gone_value(const Locked& at, Pending& pending, Object entry) {
  Operation& op = pending.op;
  if (!entry && at.role().incomplete()) {
    ask_for_restore(at, pending.key());
    return Status::kUnknown;
  }
  if (op.counting.verified == 0 || op.counting.heard) return Status::kOk;
  if (at.shard.readable(entry) && at.in_doubt(entry)) {
    confirm(at, pending.key());
    return Status::kBusy;
  }
  store::WriteLog& log = at.shard.log();
  // No other copy takes these reads, since it has not been the head since the grant.
  if (const Object hidden = leased_by(at, op.counting); hidden && take_hidden_read(hidden)) {
    LH_PROBE("counts.read_of_a_replaced_value");
    // Its last read overrules any that a head took while it was cut off.
    const Version version = at.replica.next_version(at);
    if (reads_left(hidden) == 0) log.add(at.id, id_of_consumption(op.counting.of), version);
    log.add(at.id, op.id, version);
    return Status::kOk;
  }
  if (!op.counting.is_first) {
    const Version read = log.find(at.id, op.id);
    const Version consumption = log.find(at.id, id_of_consumption(op.counting.of));
    if (read != 0 && read >= consumption) return confirm_read(at, pending, entry);
    if (op.first_floor != 0 && consumption == 0) {
      if (may_be_in_a_layer(at, op, entry)) return Status::kUnknown;
      if (may_have_been_forgotten(at, op)) {
        LH_PROBE("counts.beyond_the_log");
        op.version = wire::RecentWrites{at.role().since, reach_of_consumptions(at)}.encode();
        return Status::kTooOld;
      }
    }
  }
  LH_PROBE("counts.too_late");
  return Status::kTooLate;
}

Object leased_by(const Locked& at, const Counting& count) {
  if (!count.lease) return {};
  return at.shard.holder_of(count.lease->slot / store::kShards, count.lease->generation);
}

}  // namespace leasehold::replication
