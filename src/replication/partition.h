// What a node knows and has in flight for one partition. Its shard's lock covers all of it.
//
// Invariant: a key has at most one pending operation, and later ones wait behind it. So operations
// on different keys need no order between them, and may travel over different connections.
#pragma once

#include <optional>
#include <vector>

#include "replication/operation.h"
#include "wire/prefix_mark.h"

namespace leasehold::replication {

// A check of an old value, on its way to the head.
struct HeadRequest {
  Operation op;
  Attempt attempt;
};

// The node's part in a partition, by the map.
struct Role {
  Term term = 0;
  Term since = 0;  // 0 if it has no part.
  Term base = 0;   // It keeps data from this term on. Below `since` only if it has `returned`.
  bool in_chain = false;
  bool suspended = false;  // The chain lists it, but as down. It may be marked up again as it is.
  bool is_head = false;
  bool handing_over = false;  // It is the head, and starts nothing, so the copies come to be alike.
  bool joining = false;
  bool reads = false;
  bool enough_copies = false;  // The chain is long enough, and all of it is up.
  bool unchecked = false;  // It has `returned`, and may still hold values that the head does not.
  bool guarded = false;    // Old copies may have to stand in for this chain.
  bool missed_writes = false;  // It is guarded, and some holder may lack an acknowledged write.
  // A holder that no miss can ask may have to stand in for this chain. See misses.h.
  bool records_misses = false;
  uint32_t layers = 0;  // That are dormant. Above any, no entry does not mean no value.
  Term merging = 0;     // See Fallback.
  Term void_before = 0;
  Term only_kept_before = 0;
  std::optional<wire::Origin> repairs;  // kFill or kRestore, if it must send all it has to `next`.
  std::shared_ptr<Peer> head;
  std::shared_ptr<Peer> next;
  std::shared_ptr<Peer> restorer;  // Of the newest layer.
  bool sheds =
      false;  // Every layer's holders are up, and nothing else needs the chain's tombstones.
  bool last_holder = false;
  // For a layer's holder: the next of any layer or, for the last, the whole chain.
  std::vector<std::shared_ptr<Peer>> onward;
  Term next_since = 0;
  bool next_returned = false;
  std::vector<std::shared_ptr<Peer>> others;  // The rest of the chain.
  size_t filled_others = 0;                   // How many of those come before the joiners.

  bool returned() const { return base < since; }  // It is a joiner that keeps its old copy.
  bool voids(Version version) const { return version < first_version(void_before); }
  bool incomplete() const { return layers > 0; }
  // Whether its oldest keys are on nodes that are down, so that no restore can run.
  bool stranded() const { return restorer && restorer->retired; }
  bool checks() const { return unchecked && in_chain && !incomplete(); }
};

struct KnownMark {
  wire::PrefixMark mark;
  uint64_t cleared = 0;  // Below this position, the head has no entry that the mark covers.
};

// A page of values that another copy has been asked about.
struct Comparison {
  wire::Compare request;
  std::vector<std::pair<store::Object, Version>> values;  // Their slots may since have been reused.
  Attempt attempt;
};

// It lasts for one term.
struct RepairJob {
  uint64_t cursor = 0;
  std::vector<std::string> keys;    // Found by the cursor, or to be sent again.
  std::vector<std::string> wanted;  // The receiver has said that it lacks these.
  std::optional<Comparison> comparison;
  std::vector<HeadRequest> checks;
  bool check_again = false;
  size_t outstanding = 0;
  Time paused_until{0};
  bool no_room = false;
  std::optional<std::vector<KnownMark>> marks;  // On the head of a restore, once it has looked.

  bool is_done() const {
    return cursor == kEndPosition && !comparison && keys.empty() && wanted.empty() &&
           checks.empty();
  }
  void wait_for_room(Time now) {
    no_room = true;
    paused_until = now + 1s;
  }
};

struct Partition {
  Role role;
  bool ready = false;  // It has a part, and holds nothing that is void or pending from before it.
  bool erasing = false;
  uint64_t sweep_cursor =
      kEndPosition;   // Of erasing, or else of clearing out tombstones and marks.
  Version fence = 0;  // A write whose floor is below this may be an attempt that was given up.
  uint64_t newest_link = 0;  // Of the copy before this one, or of the restorer.
  uint32_t attempts = 0;
  std::list<Pending> pending;
  RepairJob repair;
  uint64_t shed_cursor = 0;
  Version audited = 0;  // The newest when the audit last came by.
};

}  // namespace leasehold::replication
