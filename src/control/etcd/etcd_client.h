// The Etcd interface on a real etcd. Requests run on a few threads, enough for all that a
// Controller has in flight at once, and their callbacks are handed to `deliver`.
#pragma once

#include <future>
#include <memory>

#include "control/etcd/etcd.h"
#include "control/options.h"

namespace leasehold::control {

// Checks the URLs, files and credentials as far as that is possible without etcd.
Result<> check_etcd_options(const ClusterOptions& options);
Result<> check_each_etcd_option(const ClusterOptions& options);  // See check_each_option().

// gRPC ends its threads when its last connection is dropped, and starts others for the next. Either
// step hangs once the process has met a limit on threads. After this, it takes neither.
void keep_grpc_running();

using Deliver = std::function<void(std::function<void()>)>;

// `first` chooses the member to start with, so that nodes spread over them.
std::unique_ptr<Etcd> make_etcd_client(const ClusterOptions& options, size_t first,
                                       Deliver deliver);

// Blocks for the result of a request, which `start` makes with the callback that it is given.
template <typename T, typename Start>
Result<T> await(Start start) {
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> result = promise->get_future();
  start([promise](Result<T> value) { promise->set_value(std::move(value)); });
  return result.get();
}

}  // namespace leasehold::control
