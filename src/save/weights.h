// What a save must know of weights. weights/set.h has their keys.
//
// A manifest makes its set visible, so it is loaded after the set. Verdicts have the versions of
// manifests, which another cluster numbers in its own way, so they are written anew.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "save/file.h"

namespace leasehold::save {

struct WeightRecords {
  std::optional<Entry> manifest;
  Entries verdicts;
};

using Weights = std::map<std::string, WeightRecords, std::less<>>;  // By name.

// Takes out the keys that show a publisher to be alive, and those of a meeting of its ranks.
Result<> drop_live_publishers(const FileReader& file, Entries& entries);
// Fails if the prefix has the sets of some weights, but not their manifest's key.
Result<> check_weights_whole(const Index& index);
Result<Weights> take_weight_records(const FileReader& file, Entries& entries);

using PutRecord = absl::FunctionRef<Result<Version>(const Entry&, std::string_view value)>;
Result<> restore_weights(const FileReader& file, const std::string& name,
                         const WeightRecords& records, PutRecord put);

}  // namespace leasehold::save
