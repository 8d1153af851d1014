// Keeps a key in existence for as long as its process is alive, by putting it again and again with
// a short ttl. Each has a thread, so that a slow node holds up no other.
#pragma once

#include <condition_variable>
#include <mutex>

#include "rpc/thread.h"
#include "weights/records.h"

namespace leasehold::client {
class Core;
}

namespace leasehold::weights {

class Heartbeat {
 public:
  // Returns once the key is there.
  static Result<std::unique_ptr<Heartbeat>> start(Records& records, const std::string& key,
                                                  const std::string& value, Duration ttl,
                                                  Duration wait);
  // The key is left to run out.
  ~Heartbeat();

 private:
  // A forked child has no such thread, and must leave all this alone.
  struct Beating {
    std::mutex mutex;
    std::condition_variable stop;
    bool stopped = false;
    std::optional<rpc::Thread> thread;
  };

  Heartbeat(std::shared_ptr<client::Core> core, std::string key, std::string value, Duration ttl);

  std::shared_ptr<client::Core> core_;
  std::unique_ptr<Beating> beating_ = std::make_unique<Beating>();
};

}  // namespace leasehold::weights
