// A benchmark that cannot go on throws, and the command prints the reason once.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "leasehold/result.h"

namespace leasehold::bench {

template <typename... Args>
[[noreturn]] void give_up(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

// The store did not answer, and may do so later.
struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename T>
T must(Result<T> result) {
  if (!result.ok() && result.error().code == Errc::kUnavailable)
    throw NoAnswer(result.error().message);
  if (!result.ok()) give_up("{}", result.error().message);
  return *std::move(result);
}

}  // namespace leasehold::bench
