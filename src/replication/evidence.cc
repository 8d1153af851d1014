#include "replication/evidence.h"

namespace leasehold::replication {

void Evidence::add_name(wire::Reading name) {
  const bool is_new =
      name.reads_left != 0 && std::ranges::count(names_, name.id, &wire::Reading::id) == 0;
  const auto may_be_folded = [&] { return folded_from_ && name.reads_left >= *folded_from_; };
  if (is_new && !may_be_folded() && names_.size() == wire::kMostNames) fold_oldest();
  if (!is_new || !may_be_folded()) wire::add_reading(names_, name);
}

// No name that stays found more reads left than this one, so the rule in wire/readings.h holds.
void Evidence::fold_oldest() {
  auto* const oldest = std::ranges::max_element(names_, {}, &wire::Reading::reads_left);
  folded_from_ = oldest->reads_left;
  left_after_folded_ = std::min(left_after_folded_, oldest->reads_left);
  if (oldest->verified && left_after_folded_ > 0) --left_after_folded_;
  names_.erase(oldest);
}

wire::Tally Evidence::proves(uint32_t reads) const {
  const wire::Readings verified = wire::verified_among(names_);
  uint32_t left = std::min(wire::most_reads_left(verified), reads);
  if (folded_from_) {
    left = std::min<uint32_t>(
        left, left_after_folded_ - std::min<size_t>(left_after_folded_, verified.size()));
  }
  return wire::higher(wire::sum_of(shares),
                      {.ended = wire::leave_no_reads(names_) ? reads : 0, .named = reads - left});
}

}  // namespace leasehold::replication
