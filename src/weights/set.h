// Where a set of weights is stored, and the text of its records. No I/O.
//
//   NAME                          the manifest that was put last
//   NAME/.named                   keeps the name, while a manifest with a ttl may have lost
//   NAME/.sets/ID/STREAM.PART     a shard of one writer's stream; the last stream is the index
//   NAME/.sets/ID/STREAM.PART~N   the same, instead or as well, if a node was slow or full
//   NAME/.slots/ID                lists a set's shards, from before they are put until they go
//   NAME/.exists/ID               the mark, put before the slot; a set exists while it has either
//   NAME/.verdict/ID              empty if it condemns; else the set's version, record and moves
//   NAME/.writing/ID              the publisher's claim, which runs out if it dies
//   NAME/.after/VERSION           the set that is being written to follow that version
//
// A set's ttl is on its mark and manifest and, a little longer, on its shards. Its slot and verdict
// decide the fate of other sets too, so they get it only once there are no others.
//
// Sets of release 0.1 have no stream for the index, which is in the manifest and the verdict, and
// their slots are numbered.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "leasehold/client.h"
#include "wire/verdict_key.h"

namespace leasehold::weights {

// To go round a slow node, a shard may be stored under a spare key. They are numbered from 1 to
// kSpareKeys, and 0 is the key itself. With two spares, one shard in 500 would have no way
// round one node of 16.
inline constexpr uint8_t kSpareKeys = 4;
// Keys on nodes that are full do not count, so a spare's number may be as high as this.
inline constexpr uint8_t kLastSpareKey = 63;
std::string spare_key(std::string_view key, uint8_t number);

inline constexpr uint64_t kMostShards = 1 << 24;

struct Set {
  static std::optional<Set> decode(std::string_view name, std::string_view record);
  std::string encode() const;

  std::string shard(size_t stream, uint64_t part) const;
  std::vector<std::string> shards(size_t stream) const;
  std::vector<std::string> shards_and_spares(size_t stream) const;
  std::string prefix() const { return shards_of(name) + id + "/"; }  // Of all its shards.
  std::string mark() const { return marks_of(name) + id; }
  std::string slot() const { return slots_of(name) + id; }
  std::string verdict() const { return wire::verdict_key(name, id); }
  std::string claim() const { return claims_of(name) + id; }
  static std::string claims_of(const std::string& name) { return name + "/.writing/"; }
  static std::string marks_of(const std::string& name) { return name + "/.exists/"; }
  static std::string slots_of(const std::string& name) { return name + "/.slots/"; }
  static std::string shards_of(const std::string& name) { return name + "/.sets/"; }

  // For a shard, and whatever else must outlast the mark.
  PutOptions put_options(Duration wait) const;

  std::string name;
  std::string id;
  uint64_t shard_bytes = 0;
  std::vector<uint64_t> sizes;
  Duration ttl{0};
  bool is_open = false;  // Its sizes and its index are not known yet.
  uint64_t deltas = 0;   // As in PublishOptions. delta/history.h has the keys that they add.
  Version follows = 0;   // The version that its writers may build on.
  // The ids of the sets whose objects it reads. A draft names all that it may, and last the one
  // that it follows.
  std::vector<std::string> needs;
};

// The shards that were stored under a spare key, by stream and part. A put under another of their
// keys may be stuck at a slow node, and would hold up a reader that looked there.
using Moves = std::map<std::pair<uint64_t, uint64_t>, uint8_t>;

std::string stored_key(const Set& set, const Moves& moves, Moves::key_type shard);

// A writer's word that its stream is whole.
struct Receipt {
  // Adds to `moves`, and gives an open set the stream's size. False unless it is of that stream.
  static bool decode(std::string_view text, Set& set, size_t stream, Moves& moves);
  static std::string encode(const Set& set, size_t stream, const Moves& moves,
                            std::string_view history = {});
  static std::string history_in(std::string_view text);  // Empty if the stream is stored whole.
};

struct Manifest {
  static std::optional<Manifest> decode(std::string_view name, std::string_view text,
                                        Version version);
  std::string encode() const;
  // Empty if the verdict condemns the set.
  static std::optional<Manifest> of_verdict(const Set& set, std::string_view verdict);
  std::string verdict() const;
  std::vector<std::string> index_keys() const;

  Version version = 0;
  Set set;
  Moves moves;
  std::optional<std::string> index;  // Of a set of release 0.1.
};

// Tells readers that are waiting which set is being written.
struct Announcement {
  static std::string key(const std::string& name, Version follows);
  static std::optional<Announcement> decode(std::string_view name, std::string_view text);
  std::string encode() const;

  Set set;
  std::vector<std::string> busy_hosts;  // They send so much of it that they should pass none on.
};

}  // namespace leasehold::weights
