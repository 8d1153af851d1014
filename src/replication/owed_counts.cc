#include "replication/owed_counts.h"

#include <map>

#include "base/probe.h"
#include "replication/chain.h"
#include "replication/messages.h"
#include "replication/read_counts.h"

namespace leasehold::replication {
namespace {

using What = wire::Notice::What;

constexpr size_t kMostOwed = 65536;  // For each shard.
constexpr Duration kTellEvery = 100ms;
constexpr uint32_t kTellingsOfReads = 30;  // They outlast a failover.

void owe(const Locked& at, OwedCount count) {
  std::vector<OwedCount>& owed = at.extras.counts.owed;
  if (owed.size() < kMostOwed) owed.push_back(std::move(count));
}

void tell_head(const Locked& at, OwedCount& count) {
  const Role& role = at.role();
  const bool can_be_taken = role.is_head() ? takes_counts(at) : role.head && role.enough_copies;
  // During a restore the head may lack the value, and may have it at any moment.
  const bool is_early = count.what == What::kReadsLeft ? role.stranded() : role.incomplete();
  if (!can_be_taken || !at.fresh() || is_early) return;
  if (!role.incomplete()) --count.tellings;
  // kNever stands for a lease's span from when the head can take counts.
  const Duration hold = count.hold_until == kNever ? at.replica.store().options().timing.span()
                                                   : count.hold_until - at.shard.now();
  const wire::Notice notice{count.what, count.key, count.version, role.term, count.number, hold};
  role.is_head() ? take_count_notice(at, Key(count.key), notice) : tell(at, role.head, notice);
}

// It follows kNoteTag, in the key of a tombstone.
struct OldNote {
  uint64_t hash = 0;
  Version version = 0;
  uint32_t lease = 0;
  uint32_t reads_left = 0;  // At its grant.
  bool verified = false;
  std::string_view key;
  std::string_view padding;
  LH_FIELDS(m.hash, m.version, m.lease, m.reads_left, m.verified, m.key, m.padding)
};

// None of n leases had been counted when the first was granted. So if each found at most m reads
// left, they leave at most m - n.
uint32_t most_left_after(std::vector<uint32_t> found_left) {
  std::ranges::sort(found_left);
  uint32_t most = UINT32_MAX;
  uint32_t leases = 0;
  for (const uint32_t left : found_left) most = std::min(most, left - std::min(left, ++leases));
  return most;
}

}  // namespace

void owe_ended_leases(const Locked& at, std::string_view key, Version version, uint32_t leases,
                      Time hold_until) {
  owe(at, {What::kLeasesEnded, std::string(key), version, leases, 1, hold_until});
}

void owe_reads(const Locked& at, std::string_view key, Version version, uint32_t most_left) {
  LH_PROBE("counts.known_to_one_copy");
  owe(at, {What::kReadsLeft, std::string(key), version, most_left, kTellingsOfReads});
}

void send_owed_counts(const Locked& any) {
  CountBooks& books = any.extras.counts;
  if (books.owed.empty() || any.shard.now() - books.told_at < kTellEvery) return;
  books.told_at = any.shard.now();
  for (OwedCount& count : std::exchange(books.owed, {})) {
    tell_head(any.replica.lock(any.context, Key(count.key)), count);
    if (count.tellings > 0) books.owed.push_back(std::move(count));
  }
  if (books.owed.empty()) books.told_at = Time(0);
}

void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice) {
  Counting counting{.of = notice.version, .is_first = true};
  if (notice.what == What::kReadsLeft) {
    counting.most_left = notice.number;
  } else {
    counting.ended = std::min(notice.number, wire::kMaxReads);
    counting.hold = std::clamp<Duration>(notice.hold, 0s, wire::kMaxDuration);
  }
  submit(at,
         {.op = {.kind = Kind::kCount, .key = key.text, .counting = counting}, .hash = key.hash});
}

void recover_read_notes(const store::Shard& shard, CountBooks& books) {
  if (shard.tombstones() == 0) return;
  std::map<std::pair<std::string, Version>, std::vector<uint32_t>> found_left;
  for (uint32_t id = 0; id < shard.table().slots_used(); ++id) {
    const store::Object entry = shard.table().at(id);
    if (entry.state() != store::State::kTombstone || !is_note_key(entry.key())) continue;
    OldNote note;
    if (wire::decode(entry.key().substr(kNoteTag.size()), note) && note.verified &&
        hash_key(note.key) == note.hash)
      found_left[{std::string(note.key), note.version}].push_back(note.reads_left);
  }
  for (const auto& [object, left] : found_left) {
    books.owed.push_back(
        {What::kReadsLeft, object.first, object.second, most_left_after(left), kTellingsOfReads});
  }
}

void recover_last_read(const Locked& at, std::string_view key, Version version) {
  auto& last_reads = at.partition.last_reads;
  if (!last_reads) last_reads = at.shard.log().own_ids(at.id);
  if (std::ranges::binary_search(*last_reads, version)) owe_reads(at, key, version, 0);
}

}  // namespace leasehold::replication
