// Memory for a value that a call gives as a string.
#pragma once

#include <new>
#include <string>

#include "base/error.h"
#include "base/units.h"

namespace leasehold::client {

inline Error no_memory_for(uint64_t size) {
  return fail(Errc::kUnavailable, "no memory for a copy of {}", format_size(size));
}

// The size is the writer's choice, and other keys of the call may have counted, so it is an error.
inline Result<std::string> value_buffer(uint64_t size) try {
  return std::string(size, '\0');
} catch (const std::bad_alloc&) {
  return no_memory_for(size);
}

}  // namespace leasehold::client
