#include "cluster/repair.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kPage = 32;
constexpr double kBurstSeconds = 0.04;

}  // namespace

void Repair::refill(Duration elapsed) {
  allowance_ = std::min(allowance_ + rate_ * std::chrono::duration<double>(elapsed).count(),
                        rate_ * kBurstSeconds);
}

bool Repair::step(const Locked& at) {
  const Role& role = at.partition.role;
  RepairJob& job = at.partition.repair;
  if (!role.repairs || !at.partition.ready || at.shard.now() < job.paused_until) return false;
  if (job.keys.empty() && job.cursor < kEndPosition) {
    std::vector<store::Object> entries;
    job.cursor = at.shard.scan(at.id, job.cursor, kPage, entries);
    for (const store::Object entry : entries) job.keys.emplace_back(entry.key());
  }
  for (size_t sent = 0; sent < kPage && !job.keys.empty(); ++sent) {
    const uint64_t before = chain_.repair_bytes_in_flight();
    if (allowance_ <= 0 || static_cast<double>(before) > 2 * rate_ * kBurstSeconds) return false;
    Upload upload{
        .write = {.origin = *role.repairs, .term = role.term, .key = std::move(job.keys.back())},
        .local = true};
    job.keys.pop_back();
    upload.hash = hash_key(upload.write.key);
    const store::Object entry = at.shard.find(upload.key());
    allowance_ -= static_cast<double>(repair_cost(at.shard.readable(entry) ? entry.size() : 0));
    ++job.outstanding;
    chain_.submit(at, std::move(upload));
  }
  return !job.keys.empty() || job.cursor < kEndPosition;
}

// A write that was sent again may have been read on a copy that has left. It must settle while the
// receiver is still joining, since an in-sync copy would be allowed to refuse it.
bool Repair::finished(const Partition& partition) {
  const RepairJob& job = partition.repair;
  return partition.role.repairs && partition.ready && job.cursor == kEndPosition &&
         job.keys.empty() && job.outstanding == 0 &&
         std::none_of(partition.pending.begin(), partition.pending.end(), [&](const Pending& each) {
           return each.write.relayed.resent || each.write.term != partition.role.term;
         });
}

}  // namespace leasehold::cluster
