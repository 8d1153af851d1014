// What a node refuses to start with. Each error names the setting to change.
#pragma once

#include <string>

#include "node/node.h"
#include "wire/socket.h"

namespace leasehold::node {

inline constexpr unsigned kMaxThreads = 256;

Result<> check(const NodeOptions& options);
// Only the checks that are about one option alone. The defaults pass them, but for `memory`.
Result<> check_each_option(const NodeOptions& options);
// The folder for the node's socket, or nothing.
std::string socket_dir(const NodeOptions& options);
Result<> check_open_files(unsigned threads);
// Throws as std::thread does, unless that many more can run at once.
void try_threads(unsigned count);

// The file that keeps the objects through restarts. Empty for one that ends with the process.
std::string segment_path(const NodeOptions& options, const std::string& address);

// The address to give to others, if the node may serve on `listener`, which must be listening.
Result<std::string> advertised(const NodeOptions& options, const wire::Listener& listener);

}  // namespace leasehold::node
