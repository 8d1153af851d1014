// For tests on a real etcd: an order to found a cluster, which a thread keeps until it is carried
// out.
#pragma once

#include <future>
#include <thread>

#include "base/clock.h"
#include "control/recovery/founding.h"

namespace leasehold::control {

// Returns once the order stands. It ends with the thread.
inline Result<std::jthread> give_order(const ClusterOptions& cluster, Duration patience) {
  std::promise<Result<>> promise;
  std::future<Result<>> given = promise.get_future();
  std::jthread thread([cluster, end = boot_time() + patience,
                       promise = std::move(promise)](const std::stop_token& stop) mutable {
    bool told = false;
    const auto tell = [&](const Result<>& result) {
      if (!std::exchange(told, true)) promise.set_value(result);
    };
    const auto pause = [&](const std::string& why) {
      std::this_thread::sleep_for(25ms);
      const bool goes_on = told ? !stop.stop_requested() : boot_time() < end;
      return goes_on ? Result<>() : Error{Errc::kUnavailable, why};
    };
    const Result<bool> founded =
        found_cluster(cluster, {.owns_etcd = true, .pause = pause, .standing = [&] { tell({}); }});
    tell(founded.ok() ? Result<>() : founded.error());
  });
  if (const Result<> result = given.get(); !result.ok()) return result.error();
  return thread;
}

}  // namespace leasehold::control
