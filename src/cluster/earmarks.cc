#include "cluster/earmarks.h"

namespace leasehold::cluster {

bool Earmarks::add(uint64_t bytes) {
  bytes_ += bytes;
  await_leases();
  const store::Usage usage = store_.usage();
  if (bytes_ <= usage.free + usage.evictable) return true;
  remove(bytes);
  return false;
}

// A lease that has not seen a new earmark is counted by the time that its shard is unlocked.
void Earmarks::await_leases() const {
  for (uint32_t shard = 0; shard < store::kShards; ++shard) store::Guard(store_).lock(shard);
}

// An object that is evicted during one reading may count both as evictable and as free.
bool Earmarks::leaves(uint64_t bytes) const {
  const uint64_t free_before = store_.usage().free;
  const store::Usage usage = store_.usage();
  return bytes_ + bytes <= std::min(free_before, usage.free) + usage.evictable;
}

void Earmarks::add_in_job(uint64_t id, const std::string& prefix, const store::Account& account,
                          uint64_t cost, Time until) {
  if (account.used + cost <= account.share) return;  // It needs no victim.
  {
    const Lock lock(mutex_);
    forget(id);
    jobs_.try_emplace(&account, Job{prefix}).first->second.cost += cost;
    puts_[id] = {&account, cost, until};
    in_jobs_ = true;
  }
  await_leases();
}

void Earmarks::remove_in_job(uint64_t id) {
  if (!in_jobs_) return;
  const Lock lock(mutex_);
  forget(id);
}

void Earmarks::expire_in_jobs(Time now) {
  if (!in_jobs_) return;
  const Lock lock(mutex_);
  for (auto next = puts_.begin(); next != puts_.end();) {
    const auto& [id, put] = *next++;
    if (now >= put.until) forget(id);
  }
}

void Earmarks::forget(uint64_t id) {
  const auto ended = puts_.extract(id);
  if (!ended) return;
  const auto job = jobs_.find(ended.mapped().account);
  job->second.cost -= ended.mapped().cost;
  if (job->second.cost == 0) jobs_.erase(job);
  in_jobs_ = !puts_.empty();
}

bool Earmarks::leaves_its_job(store::Object object) const {
  const store::Prices& prices = store_.prices();
  for (const auto& [account, job] : jobs_) {
    if (object.has(store::kMirror) || !object.key().starts_with(job.prefix)) continue;
    const uint64_t cost = prices.cost(object.size(), prices.slots(object.key(), 0));
    const uint64_t wanted = account->used + job.cost + cost;
    return wanted <= account->share + account->sum(&store::Account::Part::evictable);
  }
  return true;
}

}  // namespace leasehold::cluster
