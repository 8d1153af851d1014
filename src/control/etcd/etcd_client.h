// The Etcd interface on a real etcd. Requests run on a few threads, enough for all that a
// Controller has in flight at once, and their callbacks are handed to `deliver`.
#pragma once

#include <memory>

#include "control/etcd/etcd.h"
#include "control/options.h"

namespace leasehold::control {

// Checks the URLs, files and credentials as far as that is possible without etcd.
Result<> check_etcd_options(const ClusterOptions& options);

using Deliver = std::function<void(std::function<void()>)>;

// `first` chooses the member to start with, so that nodes spread over them.
std::unique_ptr<Etcd> make_etcd_client(const ClusterOptions& options, size_t first,
                                       Deliver deliver);

}  // namespace leasehold::control
