#include "cluster/lock_reports.h"

namespace leasehold::cluster {
namespace {

constexpr Duration kFirstPauseInReports = 20ms;
constexpr Duration kLastPauseInReports = 30s;

}  // namespace

// Machines that were lost together know nothing. Any more that are new have had their chance.
bool most_report(const PartitionMap& map, const wire::LockRecord& work,
                 const std::set<NodeId>& reporters) {
  uint32_t up = 0;
  uint32_t blank = 0;
  for (const Member& member : map.members) {
    if (!member.up) continue;
    ++up;
    if (member.boots <= 1 && member.changed > work.epoch && !reporters.contains(member.id)) ++blank;
  }
  const uint32_t could_know = up - std::min<uint32_t>(blank, map.copies - 1);
  return 2 * reporters.size() > std::min(could_know, work.members);
}

void LockReports::note_newcomers() {
  const std::shared_ptr<const wire::PublishedMap> published = replica_.published_map();
  if (!published) return;
  epoch_ = published->map()->epoch;
  std::map<NodeId, Newcomer> up;
  for (const Member& member : published->map()->members) {
    if (!member.up || member.id == replica_.self().id) continue;
    const Newcomer& known = newcomers_[member.id];
    up[member.id] = known.up_since == member.changed ? known : Newcomer{member.changed};
  }
  newcomers_ = std::move(up);
}

void LockReports::tick(Links& links) {
  if (replica_.alone()) return;
  if (replica_.epoch() != epoch_) note_newcomers();
  const Time now = [&] {
    const Lock lock(mutex_);
    const Time time = clock_.now();
    std::erase_if(reporters_,
                  [&](const auto& each) { return time - each.second.last > kLastPauseInReports; });
    return time;
  }();
  for (auto& [node, newcomer] : newcomers_) {
    if (now < newcomer.due) continue;
    const std::shared_ptr<Peer> peer = replica_.peer(node);
    if (!peer) continue;
    newcomer.pause = std::max(2 * newcomer.pause, kFirstPauseInReports);
    newcomer.due = newcomer.pause < kLastPauseInReports ? now + newcomer.pause : kNever;
    for (wire::ReportLock& report : locks_.unfinished_before(newcomer.up_since)) {
      report.node = replica_.self().id;
      std::string frame;
      wire::append_request(frame, 0, report);
      links.send(peer, Traffic::kHint, frame);
    }
  }
}

void LockReports::hear(const wire::ReportLock& report) {
  const std::shared_ptr<const wire::PublishedMap> published = replica_.published_map();
  if (!published) return;
  const Lock lock(mutex_);
  Reporters& reporters = reporters_[report.work.id];
  reporters.nodes.insert(report.node);
  reporters.last = clock_.now();
  if (most_report(*published->map(), report.work, reporters.nodes))
    locks_.take_on(report, replica_.clock().now());
}

}  // namespace leasehold::cluster
