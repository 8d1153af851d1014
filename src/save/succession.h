// Decides whether a new save may replace the last one in its folder.
//
// Invariant: nodes that have lost data, or have taken the place of those that made or loaded the
// last save, replace it only once the whole prefix has been loaded there.
#pragma once

#include "save/file.h"
#include "save/losses.h"

namespace leasehold::save {

Source source_of(client::Core& core, const Losses& losses);

struct Candidate {
  std::string_view prefix;
  Source source;
  bool is_empty = false;
  bool was_loaded = true;  // Since the last loss, as the nodes recall.
  bool has_lost_partitions = false;
  bool was_upgraded = false;
};

Result<> check_replaceable(const FileWriter& file, const std::string& folder,
                           const Candidate& next);

}  // namespace leasehold::save
