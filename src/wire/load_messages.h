// What a load asks of the nodes. README.md explains them.
#pragma once

#include "wire/peer_messages.h"

namespace leasehold::wire {

// An empty, kept key that ends so says that the prefix before it is only partly loaded.
inline constexpr std::string_view kLoadMark = "~loading";
inline constexpr Duration kPrefixLockTtl = std::chrono::seconds(5);
inline constexpr const char* kLoadOvertaken =
    "this load was held up, and has lost its lock, or its prefix was removed during the load";

inline constexpr uint64_t kNoEarlierWork = 1;  // No lock has this id.

struct LockAnswer {
  enum class Standing : uint8_t {
    kHeld,
    kFollowsALoad,  // A removal holds it, and a load may have stored keys until now.
    kBlocked,       // Other locks are in the way for `rival_lasts`.
    kNotRecalled,   // It `has_lapsed`, and the node may have forgotten a later one too.
    kMayBeLate,     // It is a renewal that is new here, and may have been sent before `last_work`.
  };

  Standing standing = Standing::kHeld;
  Duration rival_lasts{0};
  uint64_t last_work = 0;  // The id of the node's last load or removal of the prefix.
  LH_FIELDS(m.standing, m.rival_lasts, m.last_work)
};

// Takes, renews or ends a lock. kLeaseInvalid means that it has ended, or passed to another.
struct LockPrefix {
  static constexpr Type kType{58};
  using Reply = LockAnswer;
  enum class Use : uint8_t { kLoad, kRemove };

  std::string_view prefix;
  uint64_t id = 0;
  Use use = Use::kLoad;
  bool ends = false;
  bool is_whole = false;    // It ends, and has done all of its work.
  uint64_t era = 0;         // At the end of a whole load. It changes whenever the nodes lose data.
  bool has_lapsed = false;  // Half of the nodes have not renewed it within its time.
  bool renews = false;      // A load has taken it before.
  uint64_t outlasts = 0;    // The `last_work` that this node gave before half of them renewed it.
  LH_FIELDS(m.prefix, m.id, m.use, m.ends, m.is_whole, m.era, m.has_lapsed, m.renews, m.outlasts)
};

// What a node remembers of a lock, in its segment.
struct LockRecord {
  std::string prefix;
  uint64_t id = 0;
  LockPrefix::Use use{};
  uint64_t asker = 0;  // The nonce of the prefix's job, or 0.
  uint32_t unused = 0;
  uint64_t era = 0;
  bool unfinished = false;
  bool ended = false;
  // It is above 0 only in the records of releases that stored no markers.
  uint32_t members = 0;
  LH_FIELDS(m.prefix, m.id, m.use, m.asker, m.unused, m.era, m.unfinished, m.ended, m.members)
};

// Asks for the keys of the node's markers that may bear on the prefix. See marker.h.
struct FindMarkers {
  static constexpr Type kType{62};
  using Reply = std::vector<std::string>;
  std::string_view prefix;
  LH_FIELDS(m.prefix)
};

// A lock stands for a range of write ids. So every copy knows its writes, and a load's
// reservations, from any other's.
inline constexpr uint64_t kWritesOfALoad = uint64_t{1} << 32;
inline constexpr uint64_t kLoadsBit = uint64_t{1} << 63;  // No other write's id has it.
constexpr uint64_t load_of(uint64_t id) { return id / kWritesOfALoad; }
// With this as its `up_to`, a load's remove of a part that a reader has added spares the item.
inline constexpr Version kOnlyTheAddition = UINT64_MAX;

struct TableRoom {
  int64_t slots = 0;
  int64_t record_bytes = 0;
};

struct JobRoom {
  std::string prefix;
  int64_t bytes = 0;  // Of its share.
  LH_FIELDS(m.prefix, m.bytes)
};

// An amount of each thing that objects take of a node.
struct Space {
  int64_t bytes = 0;
  std::vector<TableRoom> shards;
  std::vector<JobRoom> jobs;  // Those that overlap the prefix, in order.
  LH_FIELDS(m.bytes, m.shards, m.jobs)

  // Replaces each amount that both have by `combine(own, other's)`.
  void merge(const Space& other, auto combine) {
    bytes = combine(bytes, other.bytes);
    for (size_t i = 0; i < std::min(shards.size(), other.shards.size()); ++i) {
      shards[i] = {combine(shards[i].slots, other.shards[i].slots),
                   combine(shards[i].record_bytes, other.shards[i].record_bytes)};
    }
    for (JobRoom& job : jobs) {
      const auto same = std::ranges::find(other.jobs, job.prefix, &JobRoom::prefix);
      if (same != other.jobs.end()) job.bytes = combine(job.bytes, same->bytes);
    }
  }
};

// Asks for a page of what a prefix holds on one node, in every copy.
struct MeasurePrefix {
  static constexpr Type kType{59};
  using Reply = struct Footprint;
  std::string_view prefix;
  uint32_t partition = 0;
  uint64_t from = 0;
  LH_FIELDS(m.prefix, m.partition, m.from)
};

struct Footprint {
  uint32_t partition = 0;  // These two begin the next page, unless the first is kAllPartitions.
  uint64_t from = 0;
  // Of this page.
  std::string key;  // Any one that has a value.
  Space removable;  // Only a removal would free it,
  Space held;       // and this not until readers and savers have let go.
  // Of the node.
  Space open;           // It is free or evictable. A job that is over its share has less than 0.
  Space sheltered;      // So much of that is other jobs', and is evicted after the prefix's keys.
  Space leased;         // It has no shards.
  uint64_t memory = 0;  // These three of its geometry set what an object costs a job.
  uint64_t slots = 0;
  uint64_t heap_bytes = 0;
  Duration lease_span{0};  // The longest that a lease lasts unless it is renewed.
  LH_FIELDS(m.partition, m.from, m.key, m.removable, m.held, m.open, m.sheltered, m.leased,
            m.memory, m.slots, m.heap_bytes, m.lease_span)
};

// Has a node keep room from other puts, for as long as a lock would last. It says kFull if that is
// not there, kLeaseInvalid if the load's lock has ended, and kBusy if it has not heard of that
// lock.
struct PromiseRoom {
  static constexpr Type kType{61};
  std::string_view prefix;
  uint64_t id = 0;  // Of the lock.
  Space needed;
  Space freed;             // So much will come from the prefix's removal.
  bool has_begun = false;  // It is too late to refuse, so the node keeps what it can.
  LH_FIELDS(m.prefix, m.id, m.needed, m.freed, m.has_begun)
};

// Has a node evict those of the keys that are evictable, have the prefix, and have another head.
// It says kLeaseInvalid if the load's lock has ended.
struct EvictCopies {
  static constexpr Type kType{60};
  std::string_view prefix;
  uint64_t id = 0;  // Of the lock.
  std::vector<std::string_view> keys;
  LH_FIELDS(m.prefix, m.id, m.keys)
};

}  // namespace leasehold::wire
