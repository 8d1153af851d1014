// What a node knows and has in flight for one partition. Its shard's lock covers all of it.
//
// Invariant: a key has at most one pending operation, and later ones wait behind it. So operations
// on different keys need no order between them, and may travel over different connections.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "replication/checkpoint_page.h"
#include "replication/fence.h"
#include "replication/floor_history.h"
#include "replication/mark_set.h"
#include "replication/operation.h"
#include "replication/request_ids.h"
#include "replication/role.h"

namespace leasehold::replication {

// A check of an old value, on its way to the head.
struct HeadRequest {
  Operation op;
  Attempt attempt;
};

// A page of a checkpoint.
struct RangeTombstone {
  uint64_t from = 0;
  uint64_t to = kEndPosition;
  uint64_t cleared = 0;  // Below this position, the head has removed all that it covers.
  std::string key;
};

// What the head of a restore has of both kinds. See range_tombstones.h.
struct Ranges {
  std::vector<RangeTombstone> pages;
  MarkSet marks;
  // One search of the partition serves all the marks. It goes round and round, and has come so far.
  uint64_t searched = 0;
  // For the key of each mark or list that the restorer has sent, how far the search must come.
  absl::flat_hash_map<std::string, uint64_t> cleared_at;
};

// It lasts for one term. Only the last three fields are of use to other copies than the head.
struct Checkpoint {
  Version version = 0;   // Of the one that is under way, or 0.
  uint64_t next = 0;     // Where its next page begins.
  uint64_t next_id = 0;  // Within that position, if it takes several pages.
  uint64_t covered = 0;  // Every copy has pages up to here.
  std::string last_page;
  Time retry_at{0};
  absl::flat_hash_set<uint64_t> lone_keys;  // Every copy has had a page for each of these.
  std::vector<std::string> marks;           // That its pages have passed.
  Time overdue_at = kNever;                 // While this copy asks for a page.
  uint64_t searched = 0;  // How far pages have reached since one last dropped a tombstone.
};

// A page of values that another copy has been asked about.
struct Comparison {
  wire::Compare request;
  std::vector<std::pair<store::Object, Version>> values;  // Their slots may since have been reused.
  Attempt attempt;
};

// See consumptions.h for these two.
struct LogTransfer {
  uint64_t cursor = 0;
  uint64_t end = 0;  // Later entries reach the receiver as writes.
  std::optional<wire::Consumptions> page;
  Attempt attempt;
  Duration waited{0};  // For the last attempt at this page.
  bool is_done = false;
};

struct RelayedPage {
  uint32_t id = 0;
  Waiter sender;
};

// How long repair's requests have taken since the timer last looked.
struct AnswerTimes {
  Duration quickest = kNever;
  Duration slowest{0};

  void note(const Attempt& answered, Time now) {
    if (answered.since == Time(0)) return;
    quickest = std::min(quickest, now - answered.since);
    slowest = std::max(slowest, now - answered.since);
  }
};

// It lasts for one term.
struct RepairJob {
  Time put_by{0};  // As in an Attempt, for all the values of earlier terms.
  uint64_t cursor = 0;
  std::vector<std::string> keys;    // Found by the cursor, or to be sent again.
  std::vector<std::string> wanted;  // The receiver has said that it lacks these.
  std::optional<Comparison> comparison;
  std::optional<LogTransfer> log;
  std::optional<RelayedPage> relayed_page;
  std::optional<uint64_t> logged_before_pages;  // On their receiver.
  std::vector<HeadRequest> checks;
  bool check_again = false;
  size_t outstanding = 0;
  AnswerTimes answers;
  Time paused_until{0};
  bool no_room = false;
  bool probing = false;  // Since a refusal, one value goes at a time until one is taken.
  std::optional<Version> newest_when_done;  // Of the writes that were then in flight.
  std::optional<Ranges> ranges;             // On a restore's head, once it has looked.
  std::string open_list;                    // See removal_record.h.
  // See stuck_merges.h. On the head, each has the version that is left on the layer, or 0.
  absl::flat_hash_map<std::string, Version> asked_for;
  // Plain values that a page leaves out: whether the restorer says that they were only evicted.
  absl::flat_hash_map<std::string, std::optional<bool>> only_evicted;

  bool has_merged(std::string_view key) const {
    const auto found = asked_for.find(std::string(key));
    return found != asked_for.end() && found->second == 0;
  }
  bool is_done() const {
    return cursor == kEndPosition && !comparison && keys.empty() && wanted.empty() &&
           checks.empty();
  }
  void wait_for_room(Time now) {
    no_room = probing = true;
    paused_until = now + 1s;
  }
};

// See continuity.h.
struct Continuity {
  bool unbroken = false;
  bool stands_in = false;            // Its record goes back only as far as its own pages.
  bool was_intact = false;           // In this process, so that the next field is exact.
  Version missed_from = UINT64_MAX;  // The first put that an old copy may lack.
  Version had_up_to = 0;  // When this copy became an old one, if it was whole until then.
  bool sent_a_page = false;
  bool has_notes = false;          // They are in ShardExtras.
  bool may_lack_an_entry = false;  // For an operation that is under way.
  std::optional<NodeId> filler;    // All of this copy's pages have come in that one's fill.

  bool has_record() const { return unbroken || stands_in; }
};

struct alignas(kCacheLine) Partition {
  PendingList pending;
  bool ready = false;  // It has a part, and holds nothing that is void or pending from before it.
  bool erasing = false;
  RequestIds request_ids;
  Role role;
  Term head_since = 0;       // This process has been the head in that term and in each one since.
  uint64_t newest_link = 0;  // Of the copy before this one, or of the restorer.
  Fence fence;
  Version highest_floor = 0;  // That this head has taken, or has asked for.
  Continuity continuity;

  // A usual write needs none of the rest.
  uint64_t sweep_cursor = kEndPosition;  // Of erasing, or of clearing out tombstones and marks.
  // From then on, no head has admitted a write in a term before this copy's `since`.
  Time followed_from = kNever;
  Time has_consumptions_from{0};  // Of the copies that it has had its data from.
  FloorHistory floors;
  std::optional<std::vector<Version>> last_reads;  // From the write log, while it is an old copy.
  RepairJob repair;
  Checkpoint checkpoint;

  void prefetch() const {
    prefetch_to_read(
        this, reinterpret_cast<const char*>(&sweep_cursor) - reinterpret_cast<const char*>(this));
  }
};

}  // namespace leasehold::replication
