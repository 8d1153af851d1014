// Tells, before anything is evicted, whether a value could be had in few enough pieces once all
// that can be evicted had been. It finds the gaps between the objects that must stay, a step at a
// time, with one shard locked or none.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "store/object.h"

namespace leasehold::store {

class Store;

class HoleSurvey {
 public:
  HoleSurvey(Extent arena, uint64_t length);

  // Uses up `victims` as evicting would for the time that it takes. Nothing if they run out first.
  std::optional<bool> would_fit(Store& store, uint64_t& victims);

 private:
  // These two give how many slots or extents they have dealt with.
  uint64_t read_slots(Store& store);
  uint64_t measure_stripe();
  void add_gap_to(uint64_t offset);
  bool largest_gaps_suffice() const;

  Extent arena_;
  uint64_t length_;
  uint32_t shard_ = 0;
  uint32_t slot_ = 0;
  std::vector<std::vector<PackedExtent>> stripes_;  // What must stay, by where it begins.
  size_t stripe_ = 0;
  uint64_t end_ = 0;                                   // Of the last extent measured.
  std::map<uint64_t, uint64_t, std::greater<>> gaps_;  // How many there are of each length.
};

}  // namespace leasehold::store
