// All the bytes of a file or a pipe, in one run of memory. A large file is mapped if it can be.
// The rest is read into a mapping that grows by moving pages, so no byte is copied to make room.
#pragma once

#include <functional>
#include <string>

#include "base/fd.h"
#include "leasehold/types.h"

namespace leasehold::cli {

class Input {
 public:
  // Told how much is known to exist so far. It throws to refuse any more.
  using Watcher = std::function<void(uint64_t)>;

  // The path "-" is standard input.
  Input(const std::string& path, const Watcher& watcher);

  Bytes bytes() const { return bytes_; }

 private:
  bool map_file(int fd, uint64_t size);
  void read_stream(int fd, const Watcher& watcher);

  std::string name_;
  Mapping memory_;
  Bytes bytes_;
};

}  // namespace leasehold::cli
