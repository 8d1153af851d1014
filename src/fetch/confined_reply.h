// The bytes of one fetch, for a reader that may see only some objects. Each range belongs to the
// object whose stamp is listed next, as 4 bytes or as none.
//
// Invariant: a byte is sent only if it was copied from within such an object, and the object's
// stamp was unchanged afterwards. Zeros stand in for all others, and fail the reader's own checks.
#pragma once

#include <functional>

#include "segment/reader.h"
#include "wire/messages.h"

namespace leasehold::fetch {

struct Confinement {
  std::function<bool()> lasts;  // False once the reader may see nothing more.
  // The stamp and the extents of the object in a used slot, if the reader may see it.
  std::function<std::optional<wire::Grant>(uint32_t shard, uint32_t slot)> object_at;
};

class ConfinedReply {
 public:
  // Each range is in the arena, or begins at a stamp.
  ConfinedReply(const segment::Reader& segment, const Confinement& confinement,
                std::vector<Extent> ranges)
      : segment_(segment), confinement_(confinement), ranges_(std::move(ranges)) {}

  bool finished() const { return next_ == ranges_.size(); }
  void append_some(std::string& out);

 private:
  void find_object();
  bool is_in_object(Extent range) const;

  const segment::Reader& segment_;
  const Confinement& confinement_;
  std::vector<Extent> ranges_;
  size_t next_ = 0;
  size_t object_ends_ = 0;  // The first of `ranges_` that is not about `object_`.
  wire::Grant object_;      // Its extents are sorted, and those that meet are joined.
};

}  // namespace leasehold::fetch
