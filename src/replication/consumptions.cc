#include "replication/consumptions.h"

#include "base/probe.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

constexpr size_t kIdsInAPage = 4096;
constexpr uint64_t kMarksInALog = 16;
constexpr Duration kRelayMayBeLostAfter = 1s;

// Whatever this copy has logged within so long is still there.
Duration age_of_log(const Locked& at) {
  const store::WriteLog& log = at.shard.log();
  for (const LogMark& mark : at.extras.counts.log_marks) {
    if (log.added() - mark.writes <= log.capacity()) return at.shard.now() - mark.at;
  }
  return 0s;
}

// Any other write logs one id under its version.
wire::Consumptions next_page(const Locked& at, LogTransfer& transfer) {
  wire::Consumptions page{.partition = at.id,
                          .term = at.role().term,
                          .origin = *at.role().repairs,
                          .horizon = at.state().horizon,
                          .reach = reach_of_consumptions(at)};
  wire::Consumption run;
  for (size_t ids = 0; ids < kIdsInAPage && !page.is_last;) {
    run.version = at.shard.log().next_run(at.id, transfer.cursor, transfer.end, run.ids);
    page.is_last = run.ids.empty();
    if (page.is_last || run.ids.front() == run.ids.back()) continue;
    ids += run.ids.size();
    page.each.push_back(run);
  }
  return page;
}

Attempt send_page(const Locked& at, const wire::Consumptions& page) {
  const std::shared_ptr<Peer>& next = at.role().next;
  const Attempt attempt{.id = next_request_id(at), .link = next->link, .since = at.shard.now()};
  at.context.links.send(next, Traffic::kBulk, frame_of(at.context, attempt.id, page));
  return attempt;
}

// A fill's source knows better than what this copy logged before it joined. Of two layers, the
// later consumption stands: see rival_reads.h.
void log_page(const Locked& at, const wire::Consumptions& page) {
  store::WriteLog& log = at.shard.log();
  for (const auto& [version, ids] : page.each) {
    if (ids.empty()) continue;
    const Version own =
        page.origin == Origin::kFill ? at.replica.logged(at, ids[0]) : log.find(at.id, ids[0]);
    if (own >= version) continue;
    if (own != 0) LH_PROBE("counts.consumption_overruled");
    LH_PROBE("counts.consumption_travelled");
    for (const uint64_t id : ids) log.add_foreign(at.id, id, version);
  }
  if (page.horizon == 0) return;
  at.state().raise_horizon(page.horizon);
  Time& from = at.partition.has_consumptions_from;
  from = std::max(from, at.shard.now() - std::clamp<Duration>(page.reach, 0s, wire::kMaxDuration));
}

}  // namespace

size_t send_consumptions(const Locked& at) {
  const Role& role = at.role();
  std::optional<LogTransfer>& transfer = at.partition.repair.log;
  if (!transfer) transfer = {.end = at.shard.log().added()};
  if (transfer->is_done || role.next->retired) return 0;
  if (!transfer->page) transfer->page = next_page(at, *transfer);
  const wire::Consumptions& page = *transfer->page;
  Attempt& attempt = transfer->attempt;
  if (page.origin == Origin::kRestore) {
    transfer->is_done = page.each.empty() && page.horizon == 0;
    if (transfer->is_done) return 0;
    if (at.shard.now() - attempt.since > kRelayMayBeLostAfter + 2 * transfer->waited &&
        attempt.id != 0)
      transfer->waited = at.shard.now() - std::exchange(attempt, {}).since;
  }
  if (attempt.id != 0 && attempt.link == role.next->link) return 0;
  attempt = send_page(at, page);
  return at.context.links.next_frame.size();
}

bool has_sent_consumptions(const Locked& at) {
  return at.partition.repair.log && at.partition.repair.log->is_done;
}

bool on_consumptions_reply(const Locked& at, uint32_t id, Status status) {
  RepairJob& job = at.partition.repair;
  if (job.relayed_page && job.relayed_page->id == id) {
    std::exchange(job.relayed_page, std::nullopt)->sender.reply(status);
    return true;
  }
  if (!job.log || job.log->attempt.id != id) return false;
  job.log->attempt = {};
  if (status != Status::kOk) return true;
  job.log->is_done = std::exchange(job.log->page, std::nullopt)->is_last;
  job.log->waited = 0s;
  return true;
}

void take_consumptions(const Locked& at, const wire::Consumptions& page, const Waiter& sender) {
  const Role& role = at.role();
  if (!at.partition.ready || !role.in_chain() || page.term != role.term)
    return sender.reply(Status::kWrongNode);
  RepairJob& job = at.partition.repair;
  if (!job.logged_before_pages) job.logged_before_pages = at.shard.log().added();
  log_page(at, page);
  // What it logged as an earlier copy may never have been acknowledged, and have been overruled.
  if (page.origin == Origin::kFill && page.is_last && !role.incomplete())
    at.shard.log().drop_older(at.id, first_version(role.since), *job.logged_before_pages);
  if (page.origin == Origin::kFill || !role.next) return sender.reply(Status::kOk);
  if (role.next->retired) return sender.reply(Status::kBusy);
  job.relayed_page = {send_page(at, page).id, sender};
}

Duration reach_of_consumptions(const Locked& at) {
  return std::min(age_of_log(at), at.shard.now() - at.partition.has_consumptions_from);
}

void mark_log(const Locked& any) {
  std::vector<LogMark>& marks = any.extras.counts.log_marks;
  const store::WriteLog& log = any.shard.log();
  if (!marks.empty() && log.added() - marks.back().writes < log.capacity() / kMarksInALog) return;
  if (marks.size() > kMarksInALog) marks.erase(marks.begin());
  marks.push_back({log.added(), any.shard.now()});
}

}  // namespace leasehold::replication
