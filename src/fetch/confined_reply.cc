#include "fetch/confined_reply.h"

#include <algorithm>

namespace leasehold::fetch {
namespace {

constexpr uint64_t kCopiedAtOnce = 64 * kKiB;

}  // namespace

void ConfinedReply::find_object() {
  const segment::Geometry& geometry = segment_.geometry();
  size_t stamp = next_;
  while (stamp < ranges_.size() && !geometry.is_stamp(ranges_[stamp].offset)) ++stamp;
  object_ends_ = stamp + 1;
  object_.extents.clear();
  if (stamp == ranges_.size()) return;
  const uint64_t slot = (ranges_[stamp].offset - geometry.slots_offset(0)) / segment::kSlotSize;
  auto found = confinement_.object_at(slot / geometry.slots, slot % geometry.slots);
  if (!found) return;
  object_.stamp_offset = found->stamp_offset;
  object_.stamp = found->stamp;
  std::ranges::sort(found->extents, {}, &Extent::offset);
  auto& joined = object_.extents;
  for (const Extent& extent : found->extents) {
    if (joined.empty() || joined.back().offset + joined.back().length != extent.offset)
      joined.push_back({extent.offset, 0});
    joined.back().length += extent.length;
  }
}

bool ConfinedReply::is_in_object(Extent range) const {
  const Extent* after =
      std::ranges::upper_bound(object_.extents, range.offset, {}, &Extent::offset);
  return after != object_.extents.begin() &&
         range.offset + range.length <= after[-1].offset + after[-1].length;
}

void ConfinedReply::append_some(std::string& out) {
  Extent& rest = ranges_[next_];
  const Extent part{rest.offset, std::min(rest.length, kCopiedAtOnce)};
  const size_t start = out.size();
  if (segment_.geometry().is_stamp(part.offset)) {
    wire::Encoder{out}(segment_.stamp(part.offset));
  } else {
    if (next_ >= object_ends_) find_object();
    if (is_in_object(part)) {
      out.append(as_text({segment_.base() + part.offset, part.length}));
      if (segment_.stamp(object_.stamp_offset) != object_.stamp) out.resize(start);
    }
  }
  out.resize(start + part.length);
  rest = {rest.offset + part.length, rest.length - part.length};
  if (rest.length == 0) ++next_;
}

}  // namespace leasehold::fetch
