#include "weights/object_reads.h"

#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/mirror.h"
#include "weights/records.h"

namespace leasehold::weights {
namespace {

constexpr uint8_t kMostTurns = 8;  // At the other copies of an object.

// Leaves in `reads` those whose copies were damaged or out of reach.
Result<> attempt(const ShardLeases& held, const ShardLeases& own, std::vector<ObjectRead>& reads,
                 uint8_t turn) {
  const auto lease_of = [&](const ObjectRead& read) -> client::Holding& {
    return own.has(read.key) ? own.of(read.key) : held.of(read.key, turn);
  };
  std::vector<client::Piece> pieces;
  for (ObjectRead& read : reads) {
    client::Holding& lease = lease_of(read);
    if (read.whole != nullptr) {
      read.whole->resize(lease.grant.size);
      read.slices = {{{0, lease.grant.size}, std::as_writable_bytes(std::span(*read.whole))}};
    }
    client::Piece::cut(lease, read.slices, pieces);
  }
  std::erase_if(pieces, [](const client::Piece& piece) { return !piece.has_buffer(); });
  client::Call call(held.core());
  client::Stopwatch watch(call, "read", "", pieces.size());
  client::read_pieces(call, pieces);
  Result<> result;
  absl::flat_hash_set<const client::Holding*> failed;
  for (const client::Piece& piece : pieces) {
    if (piece.result.ok()) continue;
    if (!failed_with(piece.result, Errc::kLeaseInvalid)) return piece.result;
    result = piece.result;
    failed.insert(&piece.origin());
  }
  std::erase_if(reads, [&](const ObjectRead& read) { return !failed.contains(&lease_of(read)); });
  return result;
}

}  // namespace

Result<> read_objects(const ShardLeases& held, std::vector<ObjectRead> reads) {
  for (const ObjectRead& read : reads) {
    if (held.has(read.key)) LH_TRY(held.check(read.key));
  }
  Result<> result = Error{Errc::kLeaseInvalid, "a shard of the weights has been replaced"};
  for (uint8_t turn = 0; turn <= kMostTurns && failed_with(result, Errc::kLeaseInvalid); ++turn) {
    std::vector<std::string> keys;
    for (const ObjectRead& read : reads) {
      if (turn >= held.copies(read.key)) keys.push_back(read.key);
    }
    ShardLeases own(held.core());
    client::Call call(held.core());
    const Result<bool> leased = own.add(call, keys, turn);
    if (!failed_with(leased, Errc::kUnavailable)) LH_TRY(leased);
    if (!leased.ok() || !*leased) break;
    result = attempt(held, own, reads, turn);
  }
  return result;
}

}  // namespace leasehold::weights
