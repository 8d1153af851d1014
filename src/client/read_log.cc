#include "client/read_log.h"

#include <absl/container/flat_hash_set.h>

namespace leasehold::client {
namespace {

constexpr Duration kRememberFor = 4s;
constexpr Duration kListAgainAfter = kRememberFor / 8;
// Past this many reads from one process, it is given less time to pass one on.
constexpr size_t kManyForANode = 8192;
constexpr Duration kRememberManyFor = 250ms;
constexpr size_t kMostForANode = 1 << 20;  // As many as there can be unconfirmed releases.
constexpr size_t kMostEarly = 256;

// By the rule in wire/readings.h.
bool leave_no_reads(const ReadLog::Object& object) {
  uint64_t reads = std::ranges::count_if(object.leases.reads, [](const wire::Reading& each) {
    return each.verified && each.reads_left <= wire::kMaxNamedReads;
  });
  return std::ranges::any_of(
      object.early, [&](const auto& each) { return (reads += each.second) >= each.first; });
}

}  // namespace

void ReadLog::age(Time now) {
  if (std::chrono::abs(now - aged_at_) < kRememberFor) return;
  by_key_.turn();
  aged_at_ = now;
  has_counted_ = !by_key_.empty();
}

ReadLog::Entry& ReadLog::newest(uint64_t hash, Time now) {
  age(now);
  has_counted_.store(true, std::memory_order_relaxed);
  return by_key_.update(hash);
}

void ReadLog::note(const Entry& entry, const Granter& granter, wire::Reading name, Time now) {
  wire::add_reading(entry->leases.reads, name);
  // This name proves the same.
  if (leave_no_reads(*entry)) wire::add_reading(entry->leases.reads, {0, 1, true});
  entry->leases.node = granter.node;
  noted_at_ = entry->read_at = now;
  auto& [last, could_tell_from] = by_node_[granter.incarnation];
  could_tell_from = granter.is_alone ? kNever : std::min(could_tell_from, now);
  const bool is_listed =
      std::exchange(entry->listed_by, granter.incarnation) == granter.incarnation &&
      !last.empty() && last.front().first <= entry->listed_at &&
      now - entry->listed_at < kListAgainAfter;
  if (is_listed) return;
  entry->listed_at = now;
  last.emplace_back(now, entry);
  for (; last.size() > 1; last.pop_front()) {
    const auto& [listed_at, oldest] = last.front();
    const Time read_at = std::min(oldest->read_at, listed_at + kListAgainAfter);
    const Duration outlived = granter.confirmed_to - std::max(read_at, could_tell_from);
    if (outlived <= (last.size() > kManyForANode ? kRememberManyFor : kRememberFor) &&
        last.size() <= kMostForANode)
      break;
  }
}

ReadLog::Entry ReadLog::note_granted(std::string_view key, uint64_t hash, NodeId node,
                                     Version version, Time now) {
  const Lock lock(mutex_);
  Entry& known = newest(hash, now);
  Entry entry = known;
  if (!entry || entry->leases.version != version)
    entry = std::make_shared<Object>(Object{std::string(key), hash, {.version = version}});
  if (!known || known->leases.version < version) known = entry;
  entry->leases.node = node;
  return entry;
}

// It is safe to take a read to have found more left than it did.
void ReadLog::note_early_read(const Entry& entry, uint32_t reads_left) {
  const Lock lock(mutex_);
  auto& early = entry->early;
  ++early[reads_left];
  if (early.size() <= kMostEarly) return;
  const uint32_t reads = early.extract(std::prev(early.end(), 2)).mapped();
  early.rbegin()->second += reads;
}

void ReadLog::note_read(const Entry& entry, const Granter& granter, wire::Reading name, Time now) {
  const Lock lock(mutex_);
  note(entry, granter, name, now);
  // A long lease outlasts its key's place here, and another may have taken that since.
  Entry& known = newest(entry->hash, now);
  if (!known || known->leases.version < entry->leases.version) known = entry;
  if (known != entry && known->leases.version == entry->leases.version)
    note(known, granter, name, now);
}

std::optional<Counted> ReadLog::counted(uint64_t hash, Time now) {
  if (!has_counted_.load(std::memory_order_relaxed)) return std::nullopt;
  const Lock lock(mutex_);
  age(now);
  const Entry* entry = by_key_.find(hash);
  if (entry == nullptr) return std::nullopt;
  const Counted& leases = (*entry)->leases;
  return Counted{leases.node, leases.version, wire::verified_among(leases.reads)};
}

Counted ReadLog::leases_on(const Entry& entry) const {
  const Lock lock(mutex_);
  return entry->leases;
}

std::vector<ReadLog::Entry> ReadLog::take_last_of(absl::FunctionRef<bool(uint64_t)> is_lost) {
  const Lock lock(mutex_);
  std::vector<Entry> entries = std::exchange(untold_, {});
  std::erase_if(by_node_, [&](const auto& node) {
    if (!is_lost(node.first)) return false;
    absl::flat_hash_set<const Object*> seen;
    for (const auto& [time, entry] : node.second.reads) {
      if (!entry->leases.reads.empty() && seen.insert(entry.get()).second) entries.push_back(entry);
    }
    return true;
  });
  return entries;
}

void ReadLog::put_back(std::span<const Entry> entries) {
  const Lock lock(mutex_);
  untold_.insert(untold_.end(), entries.begin(), entries.end());
}

std::optional<Time> ReadLog::last_noted() const {
  const Lock lock(mutex_);
  return by_node_.empty() && untold_.empty() ? std::nullopt : std::optional(noted_at_);
}

}  // namespace leasehold::client
