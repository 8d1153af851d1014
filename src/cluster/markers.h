// What a node does about markers, beside storing them as any kept key. See wire/marker.h.
#pragma once

#include "cluster/engine.h"

namespace leasehold::cluster {

// The keys of those that may bear on the prefix, of the entries that `counts` accepts.
std::vector<std::string> markers_near(Engine& engine, Context& context, std::string_view prefix,
                                      absl::FunctionRef<bool(const Locked&, store::Object)> counts);
// Whether this copy has one that would stop a save of the prefix.
bool has_marker_against(const Locked& at, std::string_view prefix);
// No job is charged for a marker. So each job may have only so many, as may the keys of no job.
bool has_too_many_markers(const Locked& at, const JobTable& jobs, std::string_view new_key);

}  // namespace leasehold::cluster
