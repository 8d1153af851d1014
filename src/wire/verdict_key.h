// The key of the verdict on a set of weights. A dead publisher's set is freed only once that has
// been put, so a node lets it into a full job.
#pragma once

#include <string>
#include <string_view>

namespace leasehold::wire {

inline constexpr std::string_view kVerdictFolder = "/.verdict/";

inline std::string verdict_key(std::string name, std::string_view set) {
  return name.append(kVerdictFolder).append(set);
}

inline bool is_verdict_key(std::string_view key) {
  return key.substr(0, key.rfind('/') + 1).ends_with(kVerdictFolder);
}

}  // namespace leasehold::wire
