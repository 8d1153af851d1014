#include "cli/failure.h"

#include "base/units.h"

namespace leasehold::cli {
namespace {

Exit exit_for(Errc code) {
  switch (code) {
    case Errc::kFull:
      return Exit::kFull;
    case Errc::kLeaseInvalid:
      return Exit::kChanged;
    case Errc::kInvalidArgument:
      return Exit::kInvalid;
    case Errc::kUnauthorized:
      return Exit::kUnauthorized;
    case Errc::kInterrupted:
      return Exit::kInterrupted;
    case Errc::kUnavailable:
      break;
  }
  return Exit::kUnavailable;
}

}  // namespace

void quit(const Error& error) { throw Failure{exit_for(error.code), error.message}; }

void quit_with_errno(std::string_view verb, std::string_view name) {
  const int cause = errno;
  if (cause == EPIPE) throw Failure{Exit::kBrokenPipe, ""};
  quit(cause == EINTR ? Exit::kInterrupted : Exit::kLocal, "cannot {} {}: {}", verb,
       printable(name), errno_text(cause));
}

}  // namespace leasehold::cli
