#include "replication/rival_reads.h"

#include "base/probe.h"
#include "replication/gone_values.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

constexpr size_t kIdsInAPage = 4096;

// Any other write logs one id under its version. The oldest is last.
std::vector<wire::Consumption> consumptions_in_log(const Locked& at) {
  std::vector<wire::Consumption> found;
  for (auto& [version, ids] : at.shard.log().by_version(at.id)) {
    if (ids.size() > 1) found.push_back({version, std::move(ids)});
  }
  std::ranges::reverse(found);
  return found;
}

wire::Consumptions next_page(const Locked& at, std::vector<wire::Consumption>& left) {
  wire::Consumptions page{.partition = at.id, .term = at.role().term};
  for (size_t ids = 0; ids < kIdsInAPage && !left.empty(); left.pop_back()) {
    ids += left.back().ids.size();
    page.each.push_back(std::move(left.back()));
  }
  return page;
}

}  // namespace

bool send_consumptions(const Locked& at) {
  const Role& role = at.role();
  if (role.repairs != Origin::kRestore || role.merging == 0) return true;
  std::optional<LogTransfer>& transfer = at.partition.repair.log;
  if (!transfer) transfer = {.left = consumptions_in_log(at)};
  if (transfer->page.each.empty()) transfer->page = next_page(at, transfer->left);
  if (transfer->page.each.empty()) return true;
  Attempt& attempt = transfer->attempt;
  if (!role.next->retired && (attempt.id == 0 || attempt.link != role.next->link)) {
    attempt = {.id = next_request_id(at), .link = role.next->link};
    at.context.links.send(role.next, Traffic::kBulk,
                          frame_of(at.context, attempt.id, transfer->page));
  }
  return false;
}

bool on_consumptions_reply(const Locked& at, uint32_t id, Status status) {
  std::optional<LogTransfer>& transfer = at.partition.repair.log;
  if (!transfer || transfer->attempt.id != id) return false;
  transfer->attempt = {};
  if (status == Status::kOk) transfer->page = {};
  return true;
}

Status take_consumptions(const Locked& at, const wire::Consumptions& page) {
  if (!at.partition.ready || !at.role().is_head() || page.term != at.role().term)
    return Status::kWrongNode;
  for (const auto& [version, ids] : page.each) {
    Version own = 0;
    for (const uint64_t id : ids) own = std::max(own, at.replica.logged(at, id));
    if (own == 0 || own >= version) continue;
    LH_PROBE("counts.consumption_overruled");
    for (const uint64_t id : ids) at.shard.log().add(at.id, id, version);
  }
  return Status::kOk;
}

// The reads that the layer has left go to those who were waiting here.
void overrule_consumption(const Locked& at, const Operation& put) {
  const Tally& tally = put.tally;
  if (put.origin != Origin::kRestore || tally.latest.empty()) return;
  const uint64_t consumption = id_of_consumption(put.version);
  const Version own = at.replica.logged(at, consumption);
  if (own == 0 || own > tally.latest.back().version) return;
  LH_PROBE("counts.consumption_overruled_by_a_tally");
  store::WriteLog& log = at.shard.log();
  std::vector<uint64_t> winners = std::move(log.by_version(at.id)[own]);
  std::erase_if(winners, [&](uint64_t id) {
    const auto is_it = [&](AddedCount count) { return store::WriteLog::kept_of(count.id) == id; };
    return store::WriteLog::kept_of(consumption) == id || std::ranges::any_of(tally.latest, is_it);
  });
  const uint32_t left = put.retention.reads - std::min(put.retention.reads, tally.known);
  winners.resize(std::min<size_t>(winners.size(), left));
  const Version version = at.replica.next_version(at);
  log.add(at.id, consumption, version);
  for (const uint64_t id : winners) log.add(at.id, id, version);
  for (const AddedCount count : tally.latest) {
    if (count.is_unheard_read()) log.add(at.id, count.id, version);
  }
}

}  // namespace leasehold::replication
