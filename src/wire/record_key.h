// The keys of a program's own small records, without which it could not save a full job or free
// its room. A node lets a few into a full job. python/leasehold/_samples.py makes such keys.
#pragma once

#include <string_view>

namespace leasehold::wire {

inline bool is_record_key(std::string_view key) {
  return key.find("/.record/") != std::string_view::npos;
}

}  // namespace leasehold::wire
