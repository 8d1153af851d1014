#include "control/gateway.h"

#include "base/error.h"
#include "control/gateway_json.h"
#include "control/timing.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

constexpr size_t kWorkers = 4 + kMaxKeepAlives;  // A poll, a report, an edit and an order.
// Short, so that a node leaves a silent member well inside its lease.
constexpr Duration kTimeout = 500ms;
// Once writes have failed twice in a row, the cause may be a slow disk rather than one member.
constexpr Duration kSlowWriteTimeout = 1500ms;
constexpr int kFailuresOfASlowDisk = 2;

}  // namespace

Gateway::Gateway(const ClusterOptions& options, size_t first, Deliver deliver)
    : endpoints_(options, first),
      deliver_(std::move(deliver)),
      workers_(kWorkers),
      watcher_([this] { run_watch(); }) {}

Gateway::~Gateway() {
  closing_ = true;
  // A stream that is still connecting misses a request to end.
  while (!watch_ended_) {
    endpoints_.end_stream();
    std::this_thread::sleep_for(1ms);
  }
  watcher_.join();
  workers_.shutdown();
}

// A keep-alive is of use for as long as its lease, and the polls find out a silent member.
Endpoints::Timeouts Gateway::timeouts_of(Kind kind) const {
  if (kind == Kind::kKeepAlive) return {kLeaseTtl, kLeaseTtl};
  const bool slow = kind == Kind::kWrite && failed_writes_ >= kFailuresOfASlowDisk;
  return {kTimeout, slow ? kSlowWriteTimeout : kTimeout};
}

template <typename T, typename Parse>
void Gateway::request(const char* path, json body, Kind kind, Parse parse, Callback<T> done) {
  const auto call = [this, path, body = std::move(body), kind, parse]() -> Result<T> {
    try {
      const Result<json> reply = endpoints_.post(path, body, timeouts_of(kind));
      if (kind == Kind::kWrite)
        failed_writes_ = reply.ok() ? 0 : std::min(failed_writes_ + 1, kFailuresOfASlowDisk);
      LH_TRY(reply);
      return parse(*reply);
    } catch (const json::exception& error) {
      return fail(Errc::kUnavailable, "a reply to {} is malformed: {}", path, error.what());
    }
  };
  workers_.enqueue([this, call, done = std::move(done)] {
    if (!closing_) deliver_([done, result = call()]() mutable { done(std::move(result)); });
  });
}

void Gateway::grant(Duration ttl, Callback<LeaseId> done) {
  request(
      "/v3/lease/grant", {{"TTL", ttl / 1s}}, Kind::kWrite,
      [](const json& reply) { return number_in(reply, "ID"); }, std::move(done));
}

void Gateway::keep_alive(LeaseId lease, Callback<bool> done) {
  request(
      "/v3/lease/keepalive", {{"ID", std::to_string(lease)}}, Kind::kKeepAlive,
      [](const json& reply) { return number_in(reply.at("result"), "TTL") > 0; }, std::move(done));
}

void Gateway::transact(Transaction transaction, Callback<Outcome> done) {
  json body = transaction_json(transaction);
  const Kind kind = transaction.writes.empty() ? Kind::kRead : Kind::kWrite;
  auto parse = [transaction = std::move(transaction)](const json& reply) {
    return outcome_in(reply, transaction);
  };
  request("/v3/kv/txn", std::move(body), kind, std::move(parse), std::move(done));
}

void Gateway::watch(KeyRange range, std::function<void()> changed) {
  {
    const Lock lock(mutex_);
    watch_ = std::make_shared<Watch>(Watch{std::move(range), std::move(changed)});
  }
  workers_.enqueue([this] { endpoints_.end_stream(); });
}

std::shared_ptr<const Gateway::Watch> Gateway::current_watch() {
  const Lock lock(mutex_);
  return watch_;
}

void Gateway::ring(const Watch& watch) {
  if (ringing_->exchange(true)) return;
  deliver_([ringing = ringing_, changed = watch.changed] {
    *ringing = false;
    changed();
  });
}

void Gateway::run_watch() {
  while (!closing_) {
    const Time began = boot_time();
    if (const auto watch = current_watch()) {
      endpoints_.stream("/v3/watch", {{"create_request", range_json(watch->range)}}, [&] {
        ring(*watch);
        return watch == current_watch();
      });
    }
    if (!closing_) std::this_thread::sleep_for(kRetryPeriod - (boot_time() - began));
  }
  watch_ended_ = true;
}

}  // namespace leasehold::control
