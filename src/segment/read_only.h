// A descriptor that can never be turned into one for writing.
//
// O_RDONLY is not enough: its holder can open /proc/self/fd/N for writing, if it is the file's
// owner or root. That fails if the descriptor came through a read-only mount. See
// journal/cluster/handshake.md for why this is not a sealed memfd.
#pragma once

#include <optional>
#include <string>

#include "base/fd.h"

namespace leasehold::segment {

struct ReadOnlyFile {
  // Nothing if the kernel is older than 5.12, or lets this process make no user namespace.
  static std::optional<ReadOnlyFile> open(const std::string& path);

  Fd file;
  Fd mounts;  // Their namespace. Once it has gone, /proc shows the file without its folder.
};

}  // namespace leasehold::segment
