// Rebuilds a shard from its slots. Where a key has several, the highest version wins, so a write
// that was staged is published: another copy may already have served it.
#include <algorithm>

#include "base/error.h"
#include "base/probe.h"
#include "store/shard.h"

namespace leasehold::store {

Result<> Shard::recover(Duration longest_span, std::vector<Extent>& used) {
  LH_TRY(table_.recover());
  migrate_terms();
  log_.recover(table_);
  by_prefix_.skip_all();
  for (uint32_t id = 0; id < table_.slots_used(); ++id) {
    const Object object = table_.at(id);
    if (object.state() == State::kFree) continue;
    Slot& slot = object.slot();
    slot.links = {};
    // The rest keep their place until they are filed, or a kill would lose their order.
    if (!object.holds_bytes()) slot.place = static_cast<uint8_t>(Place::kNowhere);
    slot.pinned = 0;
    // After a reboot the clock starts again, and old readings would lie far in the future.
    const Time latest = now_ + longest_span;
    object.holds_bytes() ? leases_.inherit(slot.lease, now_, latest) : leases_.reset(slot.lease);
    if (object.counted() && object.terms().hold_until() > latest)
      object.change_terms([&](Terms& terms) { terms.set_hold_until(latest); });
    const bool indexed = object.state() != State::kHidden && !object.has(kMirror);
    if (indexed && shard_of(partition_of(hash_key(object.key()))) != number_) {
      return fail(Errc::kInvalidArgument, "the key '{}' is in the wrong table",
                  printable(object.key()));
    }
    recover_entry(object);
    if (!object.holds_bytes()) continue;
    note_bytes(object, true);
    recovered_ages_.emplace_back(0, id);
    for (const PackedExtent& extent : object.extents())
      used.push_back(extent.unpack(table_.arena_offset()));
  }
  return {};
}

// Earlier releases counted every grant, as a signed number, whether or not a caller got it. What
// they had made evictable stays so, or a node that is full of it could take no put. Any other
// object keeps each read that was not verified. A start that is killed here leaves it to the next.
void Shard::migrate_terms() {
  if (terms_format_ != 0) return;
  for (uint32_t id = 0; id < table_.slots_used(); ++id) {
    const Object object = table_.at(id);
    if (!object.holds_bytes() || !object.counted()) continue;
    object.change_terms([&](Terms& terms) {
      const bool spent = static_cast<int32_t>(terms.ended) >= int64_t{terms.reads};
      terms.ended = spent && is_queue(object.place()) ? terms.reads : terms.verified;
      terms.unadded = 0;  // These were the lowest bits of `hold`.
    });
  }
  terms_format_ = 1;
}

void Shard::file_recovered() {
  constexpr size_t kAhead = 8;
  auto ages = std::exchange(recovered_ages_, {});
  for (auto& [age, id] : ages) {
    const Slot& slot = table_.at(id).slot();
    if (slot.place < kQueues) age = queue_time(now_) - slot.queued;
  }
  std::stable_sort(ages.begin(), ages.end(),
                   [](const auto& a, const auto& b) { return a.first > b.first; });
  for (size_t i = 0; i < ages.size(); ++i) {
    if (i + kAhead < ages.size()) prefetch_to_write(&table_.at(ages[i + kAhead].second).slot());
    const Object object = table_.at(ages[i].second);
    object.slot().place = static_cast<uint8_t>(Place::kNowhere);
    refile(object);
    if (is_queue(object.place())) places_.backdate(object, ages[i].first);
  }
}

void Shard::index_recovered() {
  constexpr int kSlotsPerTick = 256;  // All 32 shards then take in 400,000 a second.
  for (int i = 0; i < kSlotsPerTick; ++i) {
    const std::optional<uint32_t> id = by_prefix_.next_skipped();
    if (!id) return;
    const Object object = table_.at(*id);
    if (!object.is_vacant()) mender_.check(object);
    if (object.state() == State::kLive && !object.has(kMirror))
      by_prefix_.insert(object, index_of(hash_key(object.key()), false));
  }
}

// Frees no bytes, since the arena is not built yet. file_recovered() does the rest.
void Shard::recover_entry(Object object) {
  const Key key(object.key());
  Index& index = indexes_[index_of(key.hash, false)];
  const auto lose = [&](Object loser) {
    loser.holds_bytes() ? loser.set_state(State::kHidden) : table_.destroy(loser);
  };
  if (object.state() == State::kHidden || object.has(kMirror)) return lose(object);
  if (const Object rival = find(key)) {
    LH_PROBE("recovery.two_versions");
    if (rival.version() > object.version() ||
        (rival.version() == object.version() && rival.state() == State::kLive)) {
      return lose(object);
    }
    rival.state() == State::kLive ? note_live(rival, key.hash, false)
                                  : count_tombstone(rival, key.hash, -1);
    index.erase(key, rival.id());
    lose(rival);
  }
  add_to_index(key, object);
  if (object.state() == State::kStaged) {
    LH_PROBE("recovery.staged_write");
    object.set_state(State::kLive);
  }
  object.state() == State::kLive ? note_live(object, key.hash, true)
                                 : count_tombstone(object, key.hash, 1);
}

}  // namespace leasehold::store
