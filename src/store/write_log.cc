#include "store/write_log.h"

#include "base/probe.h"

namespace leasehold::store {

WriteLog::WriteLog(segment::Memory& memory, uint32_t shard)
    : node_(*memory.at<NodeState>(segment::kStateOffset)),
      state_(node_.shards[shard]),
      entries_(memory.at<Entry>(memory.geometry().log_offset(shard)),
               memory.geometry().log_entries) {}

void WriteLog::recover(const Table& table) {
  const uint64_t intent = state_.intent;
  if (intent != 0 && intent <= table.slots_used() && state_.intent_entry < entries_.size() &&
      table.at(intent - 1).state() == state_.intent_undone) {
    LH_PROBE("log.unfinished_write");
    entries_[state_.intent_entry].tag = 0;
  }
  end();
}

void WriteLog::intend(const Entry& entry, Object object, State undone) {
  state_.intent_entry = &entry - entries_.data();
  state_.intent_undone = undone;
  state_.intent.store(object.id() + 1, std::memory_order_release);
}

void WriteLog::add(PartitionId partition, uint64_t id, Version version, Object object) {
  Version& last = node_.partitions[partition].last_version;
  last = std::max(last, version);
  if (id == 0) return;
  const uint64_t next = state_.log_next.load(std::memory_order_relaxed);
  Entry& entry = entries_[next % entries_.size()];
  if (const uint64_t old = entry.tag.load(std::memory_order_relaxed); old != 0) {
    Version& horizon = node_.partitions[old % kPartitions].horizon;
    horizon = std::max(horizon, entry.version);
    entry.tag.store(0, std::memory_order_release);
  }
  state_.log_next.store(next + 1, std::memory_order_release);
  if (object) intend(entry, object, object.state());
  entry.version = version;
  entry.tag.store(tag_of(partition, id), std::memory_order_release);
}

void WriteLog::take_back(PartitionId partition, uint64_t id, Object object) {
  Entry* entry = id == 0 ? nullptr : search(tag_of(partition, id));
  if (entry == nullptr) return;
  intend(*entry, object, State::kFree);
  object.set_state(State::kFree);
  entry->tag = 0;
  end();
}

void WriteLog::clear() {
  for (Entry& entry : entries_.first(std::min<uint64_t>(state_.log_next, entries_.size())))
    entry.tag = 0;
  state_.log_next = 0;
}

Version WriteLog::find(PartitionId partition, uint64_t id) const {
  const Entry* entry = search(tag_of(partition, id));
  return entry == nullptr ? 0 : entry->version;
}

// Newest first, since that is where a match usually is.
WriteLog::Entry* WriteLog::search(uint64_t tag) const {
  const uint64_t written = state_.log_next.load(std::memory_order_relaxed);
  size_t i = written % entries_.size();
  for (uint64_t left = std::min<uint64_t>(written, entries_.size()); left > 0; --left) {
    i = (i == 0 ? entries_.size() : i) - 1;
    if (entries_[i].tag.load(std::memory_order_relaxed) == tag) return &entries_[i];
  }
  return nullptr;
}

}  // namespace leasehold::store
