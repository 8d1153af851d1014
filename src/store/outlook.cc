// Foretells what a put would evict. It reads the fronts of the shards' queues without their locks,
// and they stand for the next few dozen victims.
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "store/store.h"

namespace leasehold::store {
namespace {

constexpr QueueTime kAnyLeeway = 12;  // A victim is younger than the oldest by less than this part.
constexpr uint64_t kJobSlackShare = 256;  // A job evicts a little ahead, and its puts race.
// Where a job's share has room, a full node evicts a value of no job, which has no such shelter. So
// an unread value that the share would evict counts as so many times younger.
constexpr uint32_t kWeightOfAJob = 8;

uint8_t share_open(uint64_t open, uint64_t whole) {
  if (open >= whole) return Outlook::kAllOpen;
  return static_cast<uint8_t>(Outlook::kAllOpen * static_cast<double>(open) /
                              static_cast<double>(whole));
}

Age age_at(QueueTime now, QueueTime queued) {
  return to_age(Duration((now - std::min(now, queued)) << kQueueTimeShift));
}

// The objects that one eviction may choose from.
struct Candidates {
  Candidates() = default;
  explicit Candidates(const Account& job) {
    for (const Account::Part& part : job.parts) {
      const uint64_t bytes = part.evictable;
      const uint64_t unread = std::min<uint64_t>(bytes, part.unread);
      add_front(part.oldest_is_unread, part.oldest);
      unread_bytes += unread;
      read_bytes += bytes - unread;
      objects += part.objects;
    }
  }

  void add(const Occupancy& shard) {
    for (const Place queue : {Place::kUnread, Place::kRead}) {
      const auto index = static_cast<size_t>(queue);
      const uint32_t count = shard.objects[index];
      const QueueTime front = shard.oldest[index];
      if (count == 0 || front == kNoFront) continue;
      add_front(queue == Place::kUnread, front);
      (queue == Place::kUnread ? unread_bytes : read_bytes) += shard.bytes[index];
      objects += count;
    }
  }

  void add_front(bool is_unread, QueueTime front) {
    if (front == kNoFront) return;
    is_unread ? void(oldest_unread = std::min(oldest_unread, front)) : read_fronts.push_back(front);
  }

  // Whether the oldest unread object is among the next that many bytes, in the order of age.
  bool unread_is_due(uint64_t length, QueueTime now) const {
    if (read_fronts.empty()) return true;
    const QueueTime first = std::ranges::min(read_fronts);
    if (oldest_unread <= first + (now - first) / kAnyLeeway) return true;
    const auto older = static_cast<uint64_t>(
        std::ranges::count_if(read_fronts, [&](QueueTime front) { return front < oldest_unread; }));
    return 2 * older < read_fronts.size() ||
           older * ((read_bytes + unread_bytes) / std::max<uint64_t>(objects, 1)) < length;
  }

  Outlook outlook(bool at_risk, QueueTime now) const {
    if (at_risk) {
      return {age_at(now, oldest_unread),
              unread_bytes > read_bytes ? Outlook::kMostlyAtRisk : Outlook::kAtRisk};
    }
    return {age_at(now, read_fronts.empty() ? oldest_unread : std::ranges::min(read_fronts))};
  }

  absl::InlinedVector<QueueTime, kShards> read_fronts;
  QueueTime oldest_unread = kNoFront;
  uint64_t read_bytes = 0;
  uint64_t unread_bytes = 0;
  uint64_t objects = 0;
};

// If it must give up that much for a value of that `cost`.
Outlook outlook_of(const Account& job, uint64_t cost, uint64_t wanted, QueueTime now) {
  const Candidates own(job);
  return own.outlook(
      own.unread_bytes > 0 && (own.read_bytes < wanted ||
                               (own.oldest_unread != kNoFront && own.unread_is_due(cost, now))),
      now);
}

}  // namespace

Outlook Store::outlook(uint64_t size, const Account* job, Time time) const {
  const QueueTime now = full_queue_time(time);
  const uint64_t length = footprint(size);
  Candidates all;
  uint64_t open = arena_.free_bytes();
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    all.add(occupancy(shard));
    for (size_t queue = 0; queue < kQueues; ++queue) open += occupancy(shard).bytes[queue];
  }
  const uint64_t cost = prices_.cost(size, 1);
  const uint64_t open_to_job = job != nullptr ? job->open() : UINT64_MAX;
  if (open < length || open_to_job < cost) return {Age(0), Outlook::kSafe, 0};

  Outlook outlook{.open = share_open(open, capacity())};
  const uint64_t needed = length + 2 * slack();
  const uint64_t wanted = needed - std::min(needed, free_for(size));
  if (wanted > 0 && all.objects > 0) {
    const bool is_awaited = all.oldest_unread != kNoFront && turnover_.is_young(all.oldest_unread);
    const bool is_spared = static_cast<double>(all.unread_bytes) <
                           options_.policy->spared_share * static_cast<double>(capacity());
    const bool is_due = all.read_bytes < wanted || (!is_spared && all.unread_is_due(length, now));
    outlook = outlook.worst_with(all.outlook(is_awaited && is_due, now));
  }
  if (job == nullptr) return outlook;

  const uint64_t share = job->share;
  outlook.open = std::min(outlook.open, share_open(open_to_job, share));
  const uint64_t held = job->used + job->promised + cost + share / kJobSlackShare;
  const bool loses_to_the_node = job->overcommitted || all.objects == 0;
  const uint64_t own = std::max(held - std::min(held, share), loses_to_the_node ? wanted : 0);
  if (own == 0) return outlook;
  Outlook of_job = outlook_of(*job, cost, own, now);
  if (held > share && of_job.unread != Outlook::kSafe) of_job.age /= kWeightOfAJob;
  return outlook.worst_with(of_job);
}

Outlook Shard::outlook_for_slot(uint64_t record) {
  if (table_.has_room(Need::kNewKey, record)) return {};
  const Object victim = victim_for_slot();
  if (!victim) return {};
  const auto& objects = places_.occupancy().objects;
  const bool mostly =
      objects[static_cast<size_t>(Place::kUnread)] > objects[static_cast<size_t>(Place::kRead)];
  return {to_age(idle_time(victim)), victim.place() != Place::kUnread ? Outlook::kSafe
                                     : mostly                         ? Outlook::kMostlyAtRisk
                                                                      : Outlook::kAtRisk};
}

}  // namespace leasehold::store
