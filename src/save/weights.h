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

// Takes them out, by name, and drops the keys that show a publisher to be alive.
std::map<std::string, WeightRecords, std::less<>> take_weight_records(Entries& entries);

using PutRecord = absl::FunctionRef<Result<Version>(const Entry&, std::string_view value)>;
Result<> restore_weights(const FileReader& file, const std::string& name,
                         const WeightRecords& records, PutRecord put);

}  // namespace leasehold::save
