// Lets a listing skip, with one request to each node, the partitions in which nothing matches.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

struct FindVacant {
  static constexpr Type kType = Type::kFindVacant;
  using Reply = struct Vacant;

  struct Asked {
    PartitionId partition = 0;
    Term term = 0;
    LH_FIELDS(m.partition, m.term)
  };

  std::string_view prefix;
  std::vector<Asked> partitions;
  bool lasting = false;  // As in List.
  LH_FIELDS(m.prefix, m.partitions, m.lasting)
};

// Those of them whose Survey would be in that term, would have no key, and would need no mark.
struct Vacant {
  std::vector<PartitionId> partitions;
  LH_FIELDS(m.partitions)
};

}  // namespace leasehold::wire
