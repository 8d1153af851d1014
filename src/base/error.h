// Shorthand for making and passing on errors.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

#include "leasehold/result.h"

namespace leasehold {

template <typename... Args>
Error fail(Errc code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// The same error in other words.
template <typename... Args>
Error restate(const Error& cause, fmt::format_string<Args...> format, Args&&... args) {
  return {cause.code, fmt::format(format, std::forward<Args>(args)...), cause.reason};
}

inline std::string errno_text(int number = errno) {
  return std::generic_category().message(number);
}

// For a call on a socket that has failed with that number.
inline Error socket_error(int number = errno) {
  return {Errc::kUnavailable, errno_text(number),
          number == ECONNREFUSED ? Reason::kNothingListens : Reason::kOther};
}

}  // namespace leasehold

// Returns from the calling function if `result` holds an error.
#define LH_TRY(result)                                                            \
  do {                                                                            \
    if (const auto& lh_tried = (result); !lh_tried.ok()) return lh_tried.error(); \
  } while (false)
