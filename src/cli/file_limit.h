// Each connection is a descriptor, and the usual soft limit is 1,024.
#pragma once

#include <sys/resource.h>

#include "cli/failure.h"

namespace leasehold::cli {

inline void raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) quit_with_errno("raise", "the file limit");
}

}  // namespace leasehold::cli
