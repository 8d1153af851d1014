// The Etcd interface on a real etcd. Requests run on a few threads, enough for all that a
// Controller has in flight at once, and their callbacks are handed to `deliver`.
#pragma once

#include <httplib.h>

#include <thread>

#include "control/endpoints.h"
#include "control/etcd.h"

namespace leasehold::control {

class Gateway final : public Etcd {
 public:
  using Deliver = std::function<void(std::function<void()>)>;

  Gateway(const ClusterOptions& options, size_t first, Deliver deliver);
  ~Gateway() override;

  void grant(Duration ttl, Callback<LeaseId> done) override;
  void keep_alive(LeaseId lease, Callback<bool> done) override;
  void transact(Transaction transaction, Callback<Outcome> done) override;
  void watch(KeyRange range, std::function<void()> changed) override;

 private:
  struct Watch {
    KeyRange range;
    std::function<void()> changed;
  };

  enum class Kind : uint8_t { kRead, kWrite, kKeepAlive };

  Endpoints::Timeouts timeouts_of(Kind kind) const;
  template <typename T, typename Parse>
  void request(const char* path, nlohmann::json body, Kind kind, Parse parse, Callback<T> done);
  std::shared_ptr<const Watch> current_watch();
  void ring(const Watch& watch);
  void run_watch();

  Endpoints endpoints_;
  Deliver deliver_;
  std::atomic<int> failed_writes_ = 0;  // In a row.
  std::atomic<bool> closing_ = false;
  std::atomic<bool> watch_ended_ = false;
  // Set from a change until its delivery, so that a burst of changes queues one call.
  std::shared_ptr<std::atomic<bool>> ringing_ = std::make_shared<std::atomic<bool>>(false);
  Mutex mutex_;
  std::shared_ptr<const Watch> watch_ ABSL_GUARDED_BY(mutex_);
  httplib::ThreadPool workers_;
  std::thread watcher_;
};

}  // namespace leasehold::control
