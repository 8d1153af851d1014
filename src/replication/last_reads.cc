#include "replication/last_reads.h"

#include "base/probe.h"
#include "replication/chain.h"
#include "replication/misses.h"

namespace leasehold::replication {
namespace {

constexpr size_t kMostUnrecorded = 65536;  // For each shard.
constexpr size_t kRecordsPerTick = 256;

// Above a layer, a key with no entry is not known to be absent.
bool is_to_record(const Locked& at, const Key& key) {
  const Role& role = at.role();
  if (!role.is_head() || !role.records_misses) return false;
  const store::Object entry = at.find(key);
  return entry ? !at.shard.readable(entry) : !role.incomplete();
}

}  // namespace

// Every copy in the chain has had a value of this term.
void make_last_read_last(const Locked& at, std::string_view key, Version version) {
  auto& keys = at.extras.counts.unrecorded;
  if (version < first_version(at.role().term) && keys.size() < kMostUnrecorded &&
      is_to_record(at, Key(key)))
    keys.emplace_back(key);
}

void record_last_reads(const Locked& any) {
  auto& keys = any.extras.counts.unrecorded;
  for (size_t left = std::min(keys.size(), kRecordsPerTick); left > 0; --left) {
    std::string text = std::move(keys.front());
    keys.pop_front();
    const Key key(text);
    const Locked at = any.replica.lock(any.context, key);
    if (!is_to_record(at, key) || may_miss(at, key)) continue;
    LH_PROBE("counts.last_read_recorded");
    start_follow_ups(at);
    keys.push_back(std::move(text));
  }
}

}  // namespace leasehold::replication
