#include "weights/heartbeat.h"

#include <system_error>

#include "base/error.h"
#include "client/internals.h"
#include "client/writes/write.h"

namespace leasehold::weights {
namespace {

constexpr int kBeats = 5;  // In each ttl.

}  // namespace

Result<std::unique_ptr<Heartbeat>> Heartbeat::start(Records& records, const std::string& key,
                                                    const std::string& value, Duration ttl,
                                                    Duration wait) try {
  LH_TRY(records.put(key, value, {.retention = {.keep = true, .ttl = ttl}, .wait = wait}));
  return std::unique_ptr<Heartbeat>(
      new Heartbeat(client::Internals::core(records.client()), key, value, ttl));
} catch (const std::system_error& error) {
  return fail(Errc::kUnavailable, "the client cannot start a thread: {}", error.what());
}

Heartbeat::Heartbeat(std::shared_ptr<client::Core> core, std::string key, std::string value,
                     Duration ttl)
    : core_(std::move(core)) {
  beating_->thread.emplace(
      [&core = *core_, &own = *beating_, key = std::move(key), value = std::move(value), ttl] {
        const PutItem item{key, as_bytes(value), {.retention = {.keep = true, .ttl = ttl}}};
        std::unique_lock lock(own.mutex);
        while (!own.stop.wait_for(lock, ttl / kBeats, [&] { return own.stopped; })) {
          client::Call call = client::Call::following_the_map(core, core.options.timeout);
          lock.unlock();
          client::put_once(call, {&item, 1}, false);
          lock.lock();
        }
      });
}

Heartbeat::~Heartbeat() {
  if (core_->inherited()) {
    std::ignore = beating_.release();
    return;
  }
  const std::lock_guard lock(beating_->mutex);
  beating_->stopped = true;
  beating_->stop.notify_one();
}

}  // namespace leasehold::weights
