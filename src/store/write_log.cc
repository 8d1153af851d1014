#include "store/write_log.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace leasehold::store {

uint64_t id_of_consumption(Version value) {
  return std::max<uint64_t>(hash_bytes(as_text(std::as_bytes(std::span(&value, 1)))), 1);
}

WriteLog::WriteLog(segment::Memory& memory, uint32_t shard)
    : shard_(shard),
      partitions_(partition_states_in(memory)),
      state_(memory.at<NodeState>(segment::kStateOffset)->shards[shard]),
      entries_(memory.at<Entry>(memory.geometry().log_offset(shard)),
               memory.geometry().log_entries) {}

void WriteLog::recover(const Table& table) {
  for (const Entry& entry : used()) sum_ ^= sum_of(entry.tag, entry.version);
  if (!state_.log_check.accepts(sum_ ^ Check::sum(state_.log_next))) {
    spdlog::warn("a write log of the segment is damaged; retries of earlier writes will fail");
    for (uint32_t id = shard_; id < kAllPartitions; id += kShards)
      partitions_[id].raise_horizon(partitions_[id].last_version);
    state_.log_next = entries_.size();  // It may be what is damaged.
    clear();
  }
  state_.log_check.set(sum_ ^ Check::sum(state_.log_next));
  const uint64_t intent = state_.intent;
  if (intent != 0 && intent <= table.slots_used() && state_.intent_entry < entries_.size() &&
      table.at(intent - 1).state() == state_.intent_undone) {
    LH_PROBE("log.unfinished_write");
    erase(entries_[state_.intent_entry]);
  }
  end();
}

void WriteLog::erase(Entry& entry) {
  change([&] {
    sum_ ^= sum_of(entry.tag.load(std::memory_order_relaxed), entry.version);
    entry.tag.store(0, std::memory_order_release);
  });
}

void WriteLog::intend(const Entry& entry, Object object, State undone) {
  state_.intent_entry = &entry - entries_.data();
  state_.intent_undone = undone;
  state_.intent.store(object.id() + 1, std::memory_order_release);
}

void WriteLog::add(PartitionId partition, uint64_t id, Version version, Object object) {
  partitions_[partition].raise_last_version(version);
  if (id != 0) add_foreign(partition, id, version, object);
}

void WriteLog::add_foreign(PartitionId partition, uint64_t id, Version version, Object object) {
  const uint64_t next = state_.log_next.load(std::memory_order_relaxed);
  Entry& entry = entries_[next % entries_.size()];
  likely_next_ = &entry + 1;
  if (const uint64_t old = entry.tag.load(std::memory_order_relaxed); old != 0) {
    partitions_[partition_in(old)].raise_horizon(entry.version);
    erase(entry);
  }
  change([&] {
    state_.log_next.store(next + 1, std::memory_order_release);
    if (object) intend(entry, object, object.state());
    entry.version = version;
    entry.tag.store(tag_of(partition, id), std::memory_order_release);
    sum_ ^= sum_of(tag_of(partition, id), version);
  });
}

void WriteLog::take_back(PartitionId partition, uint64_t id, Object object) {
  Entry* entry = id == 0 ? nullptr : search(tag_of(partition, id));
  if (entry == nullptr) return;
  intend(*entry, object, State::kFree);
  object.set_state(State::kFree);
  erase(*entry);
  end();
}

void WriteLog::clear() {
  chains_ = {};
  change([&] {
    for (Entry& entry : used()) entry.tag = 0;
    state_.log_next = sum_ = 0;
  });
}

Version WriteLog::find(PartitionId partition, uint64_t id) const {
  const Entry* entry = search(tag_of(partition, id));
  return entry == nullptr ? 0 : entry->version;
}

std::vector<Version> WriteLog::own_ids(PartitionId partition) const {
  std::vector<Version> versions;
  for (const Entry& entry : used()) {
    if (entry.tag.load(std::memory_order_relaxed) == tag_of(partition, entry.version))
      versions.push_back(entry.version);
  }
  std::ranges::sort(versions);
  return versions;
}

std::vector<uint64_t> WriteLog::ids_with(PartitionId partition, Version version) const {
  std::vector<uint64_t> ids;
  for (const Entry& entry : used()) {
    const uint64_t tag = entry.tag.load(std::memory_order_relaxed);
    if (tag != 0 && partition_in(tag) == partition && entry.version == version)
      ids.push_back(tag / kPartitions);
  }
  return ids;
}

Version WriteLog::next_run(PartitionId partition, uint64_t& cursor, uint64_t end,
                           std::vector<uint64_t>& ids) const {
  Version version = 0;
  ids.clear();
  cursor = std::max(cursor, added() - used().size());
  for (size_t place = cursor % entries_.size(); cursor < (ids.empty() ? end : added()); ++cursor) {
    const Entry& entry = entries_[place];
    if (++place == entries_.size()) place = 0;
    const uint64_t tag = entry.tag.load(std::memory_order_relaxed);
    const bool is_its = tag != 0 && partition_in(tag) == partition;
    if (!ids.empty() && (!is_its || entry.version != version)) break;
    if (!is_its) continue;
    version = entry.version;
    ids.push_back(tag / kPartitions);
  }
  return version;
}

void WriteLog::drop_older(PartitionId partition, Version version, uint64_t count) {
  uint64_t number = added() - used().size();
  for (size_t place = number % entries_.size(); number < count; ++number) {
    Entry& entry = entries_[place];
    if (++place == entries_.size()) place = 0;
    const uint64_t tag = entry.tag.load(std::memory_order_relaxed);
    if (tag != 0 && partition_in(tag) == partition && entry.version < version &&
        tag != tag_of(partition, entry.version))
      erase(entry);
  }
}

void WriteLog::link_entries(uint64_t after, uint64_t last) const {
  constexpr size_t kEntriesInAChain = 16;
  const size_t size = entries_.size();
  chains_.newest.resize(size / kEntriesInAChain + 1);
  chains_.steps.resize(size);
  for (uint64_t number = std::max(after, chains_.linked) + 1; number <= last; ++number) {
    const size_t place = (number - 1) % size;
    uint64_t& newest = chains_.newest_like(entries_[place].tag.load(std::memory_order_relaxed));
    chains_.steps[place] = std::min<uint64_t>(number - std::exchange(newest, number), size);
  }
  chains_.linked = last;
}

// A put that is taken back is among the last few, and so builds no index.
WriteLog::Entry* WriteLog::search(uint64_t tag) const {
  constexpr uint64_t kLastFew = 256;
  const size_t size = entries_.size();
  const uint64_t last = state_.log_next.load(std::memory_order_relaxed);
  const uint64_t passed = last - std::min<uint64_t>(last, size);
  for (uint64_t number = last; last - number < kLastFew; --number) {
    if (number == passed) return nullptr;
    Entry& entry = entries_[(number - 1) % size];
    if (entry.tag.load(std::memory_order_relaxed) == tag) return &entry;
  }
  link_entries(passed, last);
  for (uint64_t number = chains_.newest_like(tag); number > passed;) {
    const size_t place = (number - 1) % size;
    if (entries_[place].tag.load(std::memory_order_relaxed) == tag) return &entries_[place];
    number -= chains_.steps[place];
  }
  return nullptr;
}

}  // namespace leasehold::store
