#include "cluster/jobs.h"

#include "wire/snapshot_messages.h"

namespace leasehold::cluster {
namespace {

using Part = store::Account::Part;

constexpr Duration kTimeToReconnect = 10s;
constexpr Duration kLongestTickGap = 1s;
constexpr size_t kConnectionsForEachLeft = 7;

uint32_t partitions_in_sync(const PartitionMap& map, std::optional<uint16_t> self) {
  const auto is_own = [&](const Copy& copy) {
    return copy.member == self && copy.state != CopyState::kJoining;
  };
  return std::ranges::count_if(map.ordinary(), [&](const leasehold::Partition& partition) {
    return std::ranges::any_of(partition.chain, is_own);
  });
}

wire::JobUse use_of(const store::Account& account) {
  wire::JobUse use{.share_bytes = account.share,
                   .used_bytes = account.used,
                   .evictable_bytes = account.sum(&Part::evictable),
                   .leased_bytes = account.sum(&Part::leased),
                   .kept_bytes = account.sum(&Part::kept),
                   .objects = account.sum(&Part::objects),
                   .puts_refused = account.refusals,
                   .waiting_puts = account.waiting};
  const uint64_t placed = use.evictable_bytes + use.leased_bytes + use.kept_bytes;
  use.writing_bytes = use.used_bytes - std::min(use.used_bytes, placed);
  return use;
}

bool is_at_work(const store::Account& account) {
  const wire::JobUse use = use_of(account);
  return use.leased_bytes + use.writing_bytes + use.waiting_puts + account.promised > 0;
}

// A connection that ends may only have broken. With the job's idle_ttl, this lets it be made again.
Duration grace_for_clients_of(const JobRecord& job) {
  return std::max<Duration>(kTimeToReconnect - job.idle_ttl, 0s);
}

}  // namespace

void Jobs::adopt(const PartitionMap& map) {
  const auto first = std::ranges::find_if(map.members, &Member::up);
  auto table = std::make_shared<JobTable>(JobTable{
      .cluster = map.cluster,
      .epoch = replica_.alone() ? UINT32_MAX : map.epoch,
      .records = map.jobs,
      .accounts = shares_.adopt(map),
      .any_may_expire =
          std::ranges::any_of(map.jobs, [](const JobRecord& job) { return job.idle_ttl > 0s; }),
      .is_first = first != map.members.end() && first->incarnation == replica_.self().incarnation,
      .membership = wire::membership_of(map),
      .members_up = static_cast<uint32_t>(std::ranges::count_if(map.members, &Member::up))});

  wire::JobReport report{
      .cluster = map.cluster, .epoch = map.epoch, .membership = table->membership};
  if (!map.jobs.empty()) report.partitions = partitions_in_sync(map, map.find(replica_.self().id));
  report.members_up = table->members_up;
  {
    const Lock lock(mutex_);
    members_changed_ |= report.membership != blank_report_.membership ||
                        report.members_up != blank_report_.members_up;
    member_is_awaited_ = std::ranges::any_of(map.members, &Member::awaited);
    blank_report_ = report;
    for (const JobRecord& job : map.jobs)
      table->requests.push_back(activities_[job.nonce].requests);
    const bool changed = table_->is_lost || table_->records != map.jobs;
    table_ = table;
    if (changed) {
      std::erase_if(activities_, [&](const auto& each) { return !table->with_nonce(each.first); });
      ++changes_;
    }
    note_activity();
    if (!changed) return;
  }
  if (on_change) on_change();
}

void Jobs::lose() {
  const Lock lock(mutex_);
  table_ = std::make_shared<JobTable>(JobTable{.is_lost = true});
  ++changes_;
}

void Jobs::note_activity() {
  const Time now = clock_.now();
  const bool stalled = now - std::exchange(noted_at_, now) > kLongestTickGap;
  const bool disturbed = std::exchange(members_changed_, false) || stalled || member_is_awaited_ ||
                         !replica_.serving();
  for (const JobRecord& job : table_->records) {
    Activity& activity = activities_[job.nonce];
    if (job.idle_ttl == 0s) continue;
    const auto busy_for = [&](Duration time) {
      activity.idle_from = std::max(activity.idle_from, now + time);
    };
    const bool renewed =
        std::exchange(activity.changed, job.changed) != job.changed && job.state == JobState::kOpen;
    if (activity.requests->brief.exchange(false) || renewed || is_at_work(table_->account_of(job)))
      busy_for(0s);
    if (activity.requests->lasting.exchange(false))
      busy_for(std::max(replica_.store().options().timing.span(), wire::kSnapshotTtl));
    if (activity.visits.use_count() > 1) busy_for(grace_for_clients_of(job));
    if (disturbed) busy_for(kTimeToReconnect);
  }
}

void Jobs::tick() {
  {
    const Lock lock(mutex_);
    note_activity();
  }
  shares_.tick();
  if (replica_.serving()) replica_.store().accounts().review();
}

std::shared_ptr<const JobTable> Jobs::current() const {
  const Lock lock(mutex_);
  return table_;
}

std::shared_ptr<void> Jobs::visit(uint64_t nonce) {
  const Lock lock(mutex_);
  const JobRecord* job = table_->with_nonce(nonce);
  if (job == nullptr) return nullptr;
  // One that is turned away counts too, and so ends the job's expiry if that is still possible.
  Activity& activity = activities_.at(nonce);
  activity.idle_from = std::max(activity.idle_from, clock_.now() + grace_for_clients_of(*job));
  return job->state == JobState::kOpen ? activity.visits : nullptr;
}

void Jobs::note_former(uint64_t nonce) {
  const Lock lock(mutex_);
  if (const auto found = activities_.find(nonce); found != activities_.end())
    found->second.idle_from = std::max(found->second.idle_from, clock_.now() + kTimeToReconnect);
}

bool Jobs::is_crowding(uint64_t nonce, size_t places_left) const {
  const Lock lock(mutex_);
  const auto own = activities_.find(nonce);
  return own != activities_.end() && std::cmp_greater(own->second.visits.use_count() - 1,
                                                      kConnectionsForEachLeft * places_left);
}

wire::JobReport Jobs::describe(uint64_t nonce) {
  const Lock lock(mutex_);
  note_activity();
  wire::JobReport report = blank_report_;
  report.serving = replica_.serving();
  for (const JobRecord& job : table_->records) {
    if (nonce != 0 && job.nonce != nonce) continue;
    const store::Account& account = table_->account_of(job);
    const Activity& activity = activities_.at(job.nonce);
    report.jobs.push_back({job, use_of(account),
                           std::max<Duration>(noted_at_ - activity.idle_from, 0s),
                           account.overcommitted, replica_.store().is_counting(account)});
    wire::ReportedJob& own = report.jobs.back();
    own.use.connections = activity.visits.use_count() - 1;
    own.awaits_clients = job.idle_ttl > 0s && own.idle >= job.idle_ttl && may_have_client &&
                         may_have_client(job.nonce);
    if (own.awaits_clients) own.idle = 0s;
  }
  return report;
}

bool JobView::note_use(const Subject& subject) {
  for (;;) {
    const JobTable& table = **this;
    const JobRecord* job = job_of(table.records, subject.name);
    if (job == nullptr) return true;
    JobRequests& requests = *table.requests[job - table.records.data()];
    if (std::atomic<bool>& seen = subject.lasts ? requests.lasting : requests.brief; !seen)
      seen = true;
    if (jobs_.changes() == seen_) return job->state != JobState::kExpiring;
  }
}

}  // namespace leasehold::cluster
