// Blocking HTTP calls to an etcd cluster, from any thread. All go to one member until a call to it
// fails, and then to the next. No call is repeated, except once to renew an expired token.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "base/clock.h"
#include "base/mutex.h"
#include "control/options.h"
#include "leasehold/result.h"

namespace httplib {
class Client;
}

namespace leasehold::control {

// Checks the URLs, files and credentials as far as that is possible without etcd.
Result<> check_etcd_options(const ClusterOptions& options);

class Endpoints {
 public:
  struct Timeouts {
    Duration connect;
    Duration reply;
  };

  // `first` chooses the member to start with, so that nodes spread over them.
  Endpoints(ClusterOptions options, size_t first);
  ~Endpoints();

  Result<nlohmann::json> post(const std::string& path, const nlohmann::json& body,
                              Timeouts timeouts);

  // Calls `received` as each piece of an endless reply arrives. Returns when that gives false, the
  // connection ends, `end_stream` is called, or calls move to another member. One thread at a time.
  void stream(const std::string& path, const nlohmann::json& body,
              const std::function<bool()>& received);
  void end_stream();

 private:
  using Connection = std::unique_ptr<httplib::Client>;

  Connection connect(size_t turn) const;
  Result<nlohmann::json> exchange(const std::string& path, const nlohmann::json& body,
                                  const std::string& token, Timeouts timeouts);
  // The token to send. A new one is fetched if there is none, or if it equals `rejected`.
  Result<std::string> token(const std::string& rejected);
  void give_up_on(size_t turn);

  const ClusterOptions options_;
  Mutex mutex_;
  size_t turn_ ABSL_GUARDED_BY(mutex_);  // Modulo the number of URLs, the member in use.
  std::vector<Connection> idle_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<httplib::Client> streaming_ ABSL_GUARDED_BY(mutex_);
  Mutex token_mutex_;
  std::string token_ ABSL_GUARDED_BY(token_mutex_);
};

}  // namespace leasehold::control
