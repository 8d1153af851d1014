#include "replication/checks.h"

#include "base/probe.h"
#include "replication/continuity.h"
#include "replication/messages.h"
#include "replication/misses.h"

namespace leasehold::replication {

using store::Object;

// It is no pending operation, since the head may answer by sending its own value down the chain.
void check(const Locked& at, Object value) {
  HeadRequest& check =
      at.partition.repair.checks.emplace_back(HeadRequest{{.kind = Kind::kCheck,
                                                           .origin = Origin::kRestore,
                                                           .key = std::string(value.key()),
                                                           .version = value.version()}});
  send(at, at.role().head, check.op, check.attempt);
}

void pump_checks(const Locked& at) {
  const Role& role = at.role();
  for (HeadRequest& check : at.partition.repair.checks) {
    if (role.checks() && (check.attempt.id == 0 || check.attempt.link != role.head->link))
      send(at, role.head, check.op, check.attempt);
  }
}

// The value leaves a tombstone, for the sake of older copies.
void on_check_reply(const Locked& at, uint32_t id, Status status, Version held) {
  RepairJob& job = at.partition.repair;
  const auto check = std::find_if(job.checks.begin(), job.checks.end(),
                                  [&](const HeadRequest& each) { return each.attempt.id == id; });
  if (check == job.checks.end()) return;
  job.answers.note(std::exchange(check->attempt, {}), at.shard.now());
  if (!took_effect(status) && !refused(status)) return;
  const Operation asked = std::move(check->op);
  job.checks.erase(check);

  const Key key(asked.key);
  const Object entry = at.shard.find(key);
  if (!at.shard.readable(entry) || entry.version() != asked.version || entry.version() == held)
    return;
  if (status == Status::kAbsent && may_outlast_the_heads(at, entry)) {
    LH_PROBE("chain.sole_value_kept");
  } else if (status == Status::kOk || status == Status::kAbsent) {
    LH_PROBE("chain.old_value_dropped");
    at.shard.remove(key, entry.version(), 0);
  } else {
    job.check_again = true;
    job.wait_for_room(at.shard.now());
  }
}

void confirm(const Locked& at, const Key& key) {
  const Role& role = at.role();
  if (!role.is_head() || !role.enough_copies || at.pending_for(key) != nullptr) return;
  at.follow_up(
      {.op = {.kind = Kind::kCheck, .origin = Origin::kRestore, .term = role.term, .key = key.text},
       .hash = key.hash});
}

// The head answers with its version of the key, or 0. An old copy with a newer one, which was never
// acknowledged, has lost the value that was. So that is sent to it, as is a value that is in doubt.
// So is a counted one, for its tally: the head may evict it before its repair gets that far.
Verdict answer_check(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object entry = at.find(pending.key());
  if (!entry && at.role().incomplete()) return Status::kUnknown;
  const bool held = at.shard.readable(entry);
  const Version theirs = std::exchange(op.version, held ? entry.version() : 0);
  if (!held && theirs == 0) return begin_miss(at, pending);
  if (was_only_evicted(at, pending.key())) return Status::kAbsent;
  if (!held) return Status::kOk;
  const bool shares_a_count = entry.counted() && entry.version() == theirs;
  if (entry.version() >= theirs && !at.in_doubt(entry) && !shares_a_count) return Status::kOk;
  LH_PROBE("chain.value_confirmed");
  op.kind = Kind::kPut;
  op.note_resent();
  at.pin(pending, entry);
  return std::nullopt;
}

}  // namespace leasehold::replication
