#include "cluster/repair.h"

#include "replication/chain.h"
#include "replication/checks.h"
#include "replication/comparisons.h"
#include "replication/consumptions.h"
#include "replication/fills.h"

namespace leasehold::cluster {
namespace {

using replication::RepairJob;

constexpr size_t kPage = 32;
constexpr size_t kMaxChecks = 256;  // In flight for one partition.
constexpr double kCheckCost = 512;
constexpr double kComparisonCost = 32;  // For each value.

// A joiner needs tombstones only where no entry does not mean no value: above a layer, or after a
// single partition has gone on without its values.
void scan_page(const Locked& at) {
  RepairJob& job = at.partition.repair;
  std::vector<store::Object> entries;
  job.cursor = at.shard.scan(at.id, job.cursor, kPage, entries);
  at.shard.prefetch_for_pins(entries);
  for (const store::Object entry : entries) {
    if (at.shard.readable(entry) || at.role().incomplete() || at.role().given_up_in() != 0)
      job.keys.emplace_back(entry.key());
  }
}

}  // namespace

void Repair::enrol(const Locked& at) {
  if (!at.role().repairs && !at.role().checks()) return;
  budget_.enrol(at);
  want_turns_.push_back(at.id);
}

void Repair::run_round(Duration elapsed, Replica& replica, Context& context) {
  context.guard.unlock();
  budget_.begin_round(elapsed, replica);
  while (!want_turns_.empty()) {
    for (const PartitionId id : std::exchange(want_turns_, {})) take_turn(replica, context, id);
  }
}

// Lets go of the lock between steps, so that clients come first.
void Repair::take_turn(Replica& replica, Context& context, PartitionId id) {
  left_of_turn_ = budget_.turn();
  while (step(replica.lock(context, id))) {
    context.guard.unlock();
    if (left_of_turn_ <= 0) return want_turns_.push_back(id);
  }
}

void Repair::spend(const Locked& at, double bytes) {
  budget_.spend(at, bytes);
  left_of_turn_ -= bytes;
}

bool Repair::step(const Locked& at) {
  const Role& role = at.role();
  RepairJob& job = at.partition.repair;
  if (!at.partition.ready || at.shard.now() < job.paused_until) return false;
  if (role.checks()) return check(at);
  if (!role.repairs) return false;
  spend(at, static_cast<double>(replication::send_consumptions(at)));
  if (role.repairs == Origin::kRestore && !replication::has_sent_consumptions(at)) return false;
  if (job.keys.empty() && job.wanted.empty()) {
    if (role.next_returned) return compare(at, role.next);
    if (job.cursor < kEndPosition) scan_page(at);
  }
  for (size_t sent = 0; sent < kPage && !(job.keys.empty() && job.wanted.empty()); ++sent) {
    if (!budget_.may_send(at)) return false;
    const bool asks = role.next_returned && job.wanted.empty();
    if (job.probing && !asks && job.outstanding > 0) return false;
    std::vector<std::string>& keys = job.wanted.empty() ? job.keys : job.wanted;
    Upload upload{.op = {.kind = asks ? Kind::kOffer : Kind::kPut,
                         .origin = *role.repairs,
                         .term = role.term,
                         .key = keys.back()},
                  .repair = true};
    keys.pop_back();
    upload.hash = hash_key(upload.op.key);
    const store::Object entry = at.shard.find(upload.key());
    spend(at, static_cast<double>(
                  replication::repair_cost(!asks && at.shard.readable(entry) ? entry.size() : 0)));
    ++job.outstanding;
    replication::submit(at, std::move(upload));
  }
  return !job.keys.empty() || !job.wanted.empty() || job.cursor < kEndPosition;
}

// A value that cannot be replaced for want of room waits for the next pass, since this may free
// some.
bool Repair::check(const Locked& at) {
  RepairJob& job = at.partition.repair;
  if (job.is_done() && std::exchange(job.check_again, false)) job.cursor = 0;
  if (job.keys.empty()) return compare(at, at.role().head);
  for (size_t sent = 0; sent < kPage && !job.keys.empty(); ++sent, job.keys.pop_back()) {
    if (job.checks.size() >= kMaxChecks || !budget_.may_send(at)) return false;
    spend(at, kCheckCost);
    const store::Object entry = at.shard.find(Key(job.keys.back()));
    if (at.shard.readable(entry) && at.is_old(entry)) replication::check(at, entry);
  }
  return true;
}

bool Repair::compare(const Locked& at, const std::shared_ptr<Peer>& peer) {
  const RepairJob& job = at.partition.repair;
  replication::pump_comparison(at, peer);
  if (job.comparison || job.cursor == kEndPosition || !budget_.may_send(at)) return false;
  spend(at, kComparisonCost * static_cast<double>(replication::compare_page(at, peer)));
  return true;
}

// A write that was sent again may have been read on a copy that has left. It must settle while the
// receiver is still joining, since an in-sync copy would be allowed to refuse it.
//
// So must a remove that may have kept its key from being sent. The receiver would otherwise lack
// the key and know of no remove, and would tell a retry that there had been none.
bool Repair::finished(const Locked& at) {
  Partition& partition = at.partition;
  RepairJob& job = partition.repair;
  if (!partition.ready || !job.is_done()) return false;
  if (partition.role.checks()) return !job.check_again;
  if (!job.newest_when_done) {
    job.newest_when_done = 0;
    for (const Pending& each : partition.pending)
      job.newest_when_done = std::max(*job.newest_when_done, each.op.version);
  }
  return partition.role.repairs && job.outstanding == 0 && replication::has_sent_consumptions(at) &&
         std::ranges::none_of(partition.pending, [&](const Pending& each) {
           return each.op.resent() || each.op.term != partition.role.term ||
                  (each.op.kind == Kind::kRemove && each.op.version <= job.newest_when_done);
         });
}

}  // namespace leasehold::cluster
