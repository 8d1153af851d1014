// What a reader wants of one window of an object. It is the unit that hosts mirror and pass on.
#pragma once

#include "client/reads/read.h"
#include "wire/mirror_messages.h"

namespace leasehold::client {

class Piece {
 public:
  // Cuts the slices up by window. One whose buffer is empty is only mirrored.
  static void cut(Holding& origin, std::span<const Slice> slices, std::vector<Piece>& pieces);

  Holding& origin() const { return *origin_; }
  const wire::PieceId& id() const { return id_; }
  uint64_t size() const { return gathered_ ? wanted_ : id_.to - id_.from; }
  bool gathered() const { return gathered_; }
  // Whether that can be the grant of this piece's mirror.
  bool matches(const wire::Grant& mirror) const;

  bool has_buffer() const;
  // The reader's buffer, if the piece's bytes can go there as they are. Otherwise they go to
  // other memory, and then through deliver().
  std::optional<MutableBytes> in_place() const;
  void deliver(Bytes bytes) const;

  Result<> read_origin(Call& call, MutableBytes bytes) const;
  void move_to(Holding& same_version) { origin_ = &same_version; }

  Result<> result;
  std::string_view key;     // Set if it is part of a get, and so may come from another copy.
  bool by_mirrors = false;  // Its origin may have had no part in the read.

 private:
  Piece(Holding& origin, uint64_t window, std::span<const Slice> slices);
  Result<> gather(Call& call, MutableBytes bytes) const;

  Holding* origin_;
  wire::PieceId id_;
  std::vector<Runs> runs_;
  std::vector<MutableBytes> buffers_;  // For each Runs, the part that this window fills.
  uint64_t wanted_ = 0;
  // Its node picks out the wanted bytes. Otherwise the piece is all the chunks that they touch.
  bool gathered_ = false;
};

// Fills `bytes` from `offset` in a leased object, by the one read path.
Result<> read_range(Call& call, Holding& holding, MutableBytes bytes, uint64_t offset = 0);

}  // namespace leasehold::client
