// What the machine, and the control groups that this process is in, let it use.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace leasehold {

struct MemoryRoom {
  uint64_t bytes = UINT64_MAX;  // What can be had by dropping every cache. More gets it killed.
  std::string limit;            // Names what sets it.
};

// Both versions of cgroups are read, at their usual place under `root`.
class Limits {
 public:
  explicit Limits(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // The cores that it may run on, or its CPU quota rounded up if that is less.
  unsigned cores() const;
  MemoryRoom memory() const;

 private:
  std::filesystem::path root_;
};

}  // namespace leasehold
