// Settings of an experiment, read from the file that LH_KNOBS names, as lines of NAME VALUE.
#pragma once

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>

#include "base/clock.h"

namespace leasehold {

inline int64_t knob(const std::string& name, int64_t usual) {
  static const char* const path = getenv("LH_KNOBS");
  if (path == nullptr) return usual;
  thread_local std::map<std::string, int64_t> values;
  thread_local Time read_at{0};
  if (boot_time() - read_at > 300ms) {
    read_at = boot_time();
    values.clear();
    std::ifstream file(path);
    for (std::string key; file >> key;) file >> values[key];
  }
  const auto found = values.find(name);
  return found == values.end() ? usual : found->second;
}

inline std::atomic<int64_t> transfers_under_way{0};

}  // namespace leasehold
