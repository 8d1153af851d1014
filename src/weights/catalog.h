// Which set of a name is current, and when one may be freed.
//
// A set's shards are kept under keys that no other set uses, and are never rewritten. A put of the
// manifest gives the set its version. That put can land at any time, even after the set was freed,
// so it decides nothing. The set's verdict does, and only the first put of a verdict counts: it
// confirms the set, or condemns it.
//
// Invariant: the current set is the confirmed one with the highest version, and it is never freed
// while the name exists. A verdict holds only while its set exists, and goes after it. Once the
// current set's ttl has ended there are no weights, and no older set takes its place.
//
// A set may need older ones, which then stay as long as it does or may yet become current. Its slot
// names them before its publisher checks that the newest of them is current.
//
// The name goes with the ttl of the last manifest, unless it is kept. A publisher with a ttl keeps
// it until its set has won, and is the only one. So does whoever sees that such a set has lost.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "weights/records.h"
#include "weights/set.h"

namespace leasehold::weights {

// How often a reader starts again because publishers have overtaken it.
inline constexpr int kAttempts = 100;

class Catalog {
 public:
  Catalog(Records& records, std::string name) : records_(records), name_(std::move(name)) {}

  // The one that was put last, whatever its verdict. If that has gone but the name is kept, it is
  // one of a set that does not exist.
  Maybe<Manifest> last_manifest();
  // The set to read, given that. It is the same, unless its publisher was taken for dead.
  Maybe<Manifest> current(std::optional<Manifest> last);
  // For a set whose manifest has landed. False if it was condemned first, or is gone.
  Result<bool> confirm(const Manifest& manifest, Duration wait = {});
  // False if the set has a verdict already.
  Result<bool> condemn(const Set& set);

  // Keeps the ttl of a manifest that has lost from ending the name.
  Result<> keep_name_from(const Set& loser);
  // The same beforehand, so that a manifest with a ttl is not put unless there is room for that.
  Result<> keep_name_ahead_of(const Set& set, Duration wait);
  // Gives whether it existed.
  Result<bool> remove_name();
  // Has the name, slot and verdict of a confirmed set go after its ttl, if there is no other set.
  Result<> pass_on_ttl(const Manifest& manifest);

  // Those that have a slot. kUnavailable if some may be out of reach.
  Result<std::vector<Set>> sets();

  // Frees the sets that are not current and never will be.
  Result<> collect();
  // The same, once each publisher's claim has been renewed or has run out, or after `limit`.
  Result<> collect_dead(Duration limit);

 private:
  struct Entry {
    std::string slot;
    Version slot_version = 0;
    Set set;
    std::optional<Record> verdict;
  };
  using Entries = std::vector<Entry>;
  using Ids = absl::flat_hash_set<std::string>;
  enum class Need : uint8_t { kAll, kThoseInReach };

  std::string keeper() const { return name_ + "/.named"; }
  Result<Entries> listed(Need need);
  Result<RecordList> get_each(const Entries& entries, std::string (Set::*key)() const);
  Result<Entries> with_verdicts(const Entries& entries);
  static std::optional<Manifest> newest(const Entries& entries);
  Maybe<Manifest> survey();
  Result<bool> exists(const Manifest& manifest);
  Result<bool> has_ended(const Set& set);
  Result<> spare_needed(const Entries& entries, Ids& spared);
  Result<> free(const Entry& entry);

  Records& records_;
  std::string name_;
};

}  // namespace leasehold::weights
