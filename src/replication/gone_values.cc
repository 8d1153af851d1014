#include "replication/gone_values.h"

#include "base/probe.h"
#include "replication/admission.h"
#include "replication/checks.h"
#include "replication/stuck_merges.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr uint64_t kMarksInALog = 16;

void turn_into_remove(Operation& count, std::vector<AddedCount> to_log) {
  count.kind = Kind::kRemove;
  count.consumes = true;
  count.first_floor = 0;
  count.tally.latest = std::move(to_log);
}

// Whatever this copy has logged within so long is still there.
Duration age_of_log(const Locked& at) {
  const store::WriteLog& log = at.shard.log();
  for (const LogMark& mark : at.extras.counts.log_marks) {
    if (log.added() - mark.writes <= log.capacity()) return at.shard.now() - mark.at;
  }
  return 0s;
}

// Whatever has consumed the count's value within so long is in this copy's log. A later put of its
// key waited for that to reach the whole chain, so no layer can have it alone.
Duration reach_of_log(const Locked& at, const Operation& count, Object entry) {
  const Version joined = first_version(at.role().since);
  if (at.replica.alone() || (at.shard.readable(entry) && count.first_floor >= joined))
    return age_of_log(at);
  const Version horizon = at.state().horizon;
  const bool lacks_a_layers = horizon % first_version(1) == 0 && horizon > joined;
  return lacks_a_layers ? 0s : std::min(age_of_log(at), recent_writes(at).span);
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

uint64_t id_of_consumption(Version value) {
  return std::max<uint64_t>(hash_bytes(as_text(std::as_bytes(std::span(&value, 1)))), 1);
}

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
  // No other copy takes these reads, since it has not been the head since the grant.
  if (const Object hidden = leased_by(at, op.counting); hidden && take_hidden_read(hidden)) {
    LH_PROBE("counts.read_of_a_replaced_value");
    at.shard.log().add(at.id, op.id, at.replica.next_version(at));
    return Status::kOk;
  }
  if (!op.counting.is_first) {
    const Version read = at.replica.logged(at, op.id);
    const Version consumption = at.replica.logged(at, id_of_consumption(op.counting.of));
    if (read != 0 && read >= consumption) return confirm_read(at, pending, entry);
    if (op.first_floor != 0 && op.first_floor < at.state().horizon && consumption == 0) {
      LH_PROBE("counts.beyond_the_log");
      op.version = wire::RecentWrites{at.role().since, reach_of_log(at, op, entry)}.encode();
      return Status::kTooOld;
    }
  }
  LH_PROBE("counts.too_late");
  return Status::kTooLate;
}

Object leased_by(const Locked& at, const Counting& count) {
  if (!count.lease) return {};
  return at.shard.holder_of(count.lease->slot / store::kShards, count.lease->generation);
}

void mark_log(const Locked& any) {
  std::vector<LogMark>& marks = any.extras.counts.log_marks;
  const store::WriteLog& log = any.shard.log();
  if (!marks.empty() && log.added() - marks.back().writes < log.capacity() / kMarksInALog) return;
  if (marks.size() > kMarksInALog) marks.erase(marks.begin());
  marks.push_back({log.added(), any.shard.now()});
}

}  // namespace leasehold::replication
