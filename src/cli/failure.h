// A command that cannot go on throws a Failure. Only a true miss ever exits with kMiss.
#pragma once

#include <utility>

#include "base/error.h"

namespace leasehold::cli {

// docs/reference/cli.md lists these, and scripts depend on them.
enum class Exit : int {
  kOk = 0,
  kMiss = 1,
  kInvalid = 2,
  kFull = 3,
  kUnavailable = 4,
  kUnauthorized = 5,
  kExists = 6,
  kChanged = 7,
  kLocal = 8,
  kUnconfirmed = 9,
  kInterrupted = 130,
  kBrokenPipe = 141,
};

struct Failure {
  Exit exit;
  std::string message;  // Empty if there is nothing to say.
};

template <typename... Args>
[[noreturn]] void quit(Exit exit, fmt::format_string<Args...> format, Args&&... args) {
  throw Failure{exit, fmt::format(format, std::forward<Args>(args)...)};
}

[[noreturn]] void quit(const Error& error);
// Reports errno as "cannot VERB NAME: cause".
[[noreturn]] void quit_with_errno(std::string_view verb, std::string_view name);

template <typename T>
T must(Result<T> result) {
  if (!result.ok()) quit(result.error());
  return *std::move(result);
}

}  // namespace leasehold::cli
