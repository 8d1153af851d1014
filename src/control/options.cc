#include "control/options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "control/etcd/etcd_client.h"

namespace leasehold::control {

Result<> check_each_option(const ClusterOptions& options) {
  constexpr int kMaxCopies = 8;
  if (options.copies < 1 || options.copies > kMaxCopies) {
    return fail(Errc::kInvalidArgument, "--copies must be from 1 to {}", kMaxCopies);
  }
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  if (options.name.empty() || !std::all_of(options.name.begin(), options.name.end(), allowed)) {
    return fail(Errc::kInvalidArgument, "a cluster's name is letters, digits, '.', '-' and '_'");
  }
  constexpr size_t kLongestRack = 255;
  if (options.rack.size() > kLongestRack ||
      !std::ranges::all_of(options.rack, absl::ascii_isgraph)) {
    return fail(Errc::kInvalidArgument, "--rack must be up to {} ASCII characters, with no space",
                kLongestRack);
  }
  return check_each_etcd_option(options);
}

Result<> check_options(const ClusterOptions& options) {
  LH_TRY(check_each_option(options));
  return check_etcd_options(options);
}

}  // namespace leasehold::control
