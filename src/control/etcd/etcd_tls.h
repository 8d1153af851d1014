// Says what is wrong with TLS, where gRPC says only that a connection failed.
#pragma once

#include "control/options.h"
#include "leasehold/result.h"

namespace leasehold::control {

// Checks that the certificates and the key can be loaded, and belong together.
Result<> check_tls_files(const ClusterOptions& options);

// Shakes hands with `address`, which should or should not be `secure`. It fails only if the
// settings are certainly wrong, and not if nothing answers. It blocks for a second or two at most.
Result<> probe_tls(const ClusterOptions& options, const std::string& address, bool secure);

}  // namespace leasehold::control
