// Decides whether a new save may replace the last one in its folder.
//
// Invariant: a save is replaced only from nodes that made it, or that have loaded its whole prefix,
// and that have lost nothing of the prefix since.
#pragma once

#include "save/file.h"
#include "save/losses.h"
#include "wire/snapshot_messages.h"

namespace leasehold::save {

// What can be checked before any value is copied.
Result<> check_folder_is_for(const FileWriter& file, std::string_view prefix);

struct Successor {
  std::string_view prefix;
  bool is_empty = false;
  Losses losses;
  std::span<const wire::Cut> cuts;
};

Result<> check_replaceable(const FileWriter& file, const Successor& next);

}  // namespace leasehold::save
