// The values that a function under aio.call was given by its last get of `reads` objects. If it
// returns just those, nothing else in its result can depend on them, so a late one can be a miss.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "held_reads.h"

namespace leasehold::python {

class LastGet {
 public:
  LastGet() = default;
  LastGet(nanobind::handle result, HeldReads& reads);

  // Gives each of the function's reads its place in what the function has returned, or none.
  void locate(HeldReads& reads, nanobind::handle returned) const;

 private:
  std::vector<nanobind::object> values_;
  absl::flat_hash_map<const client::Holding*, size_t> places_;  // Among those.
};

}  // namespace leasehold::python
