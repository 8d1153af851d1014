#include "node/checks.h"

#include "base/error.h"
#include "store/policy.h"
#include "wire/secret.h"

namespace leasehold::node {

Result<> check(const NodeOptions& options) {
  constexpr Errc kInvalid = Errc::kInvalidArgument;
  if (options.memory < segment::kMinMemory || options.memory > segment::kMaxMemory) {
    return fail(kInvalid, "--memory must be from {} to {}", format_size(segment::kMinMemory),
                format_size(segment::kMaxMemory));
  }
  if (!options.secret.empty() && options.secret.size() < wire::kMinSecret) {
    return fail(kInvalid,
                "the secret in --secret-file must be {} bytes or more; make one with `openssl rand "
                "-hex 32`",
                wire::kMinSecret);
  }
  if (options.lease_ttl < 1ms || options.lease_ttl > 24h)
    return fail(kInvalid, "--lease-ttl must be from 1ms to 24h");
  if (options.max_clock_skew < lease::kMinSkew || options.max_clock_skew > 1h) {
    return fail(kInvalid, "--max-clock-skew must be from {} to 1h",
                format_duration(lease::kMinSkew));
  }
  if (store::find_policy(options.eviction) == nullptr) {
    return fail(kInvalid, "--eviction is keep-unread or lru, not '{}'",
                printable(options.eviction));
  }
  if (options.threads > kMaxThreads || options.fetch_threads > kMaxThreads) {
    return fail(kInvalid, "--threads and --fetch-threads are at most {}", kMaxThreads);
  }
  if (options.stall_timeout <= 0s || options.repair_rate == 0 || options.max_connections == 0) {
    return fail(kInvalid,
                "--stall-timeout, --repair-rate and --max-connections must be above zero");
  }
  return {};
}

Result<std::string> advertised(const NodeOptions& options, const wire::Listener& listener) {
  if (!listener.loopback && options.secret.empty() && !options.allow_unauthenticated) {
    return fail(Errc::kInvalidArgument,
                "{} is beyond loopback, so it needs --secret-file, or --allow-unauthenticated to "
                "let anyone read and write",
                options.listen);
  }
  if (!options.advertise.empty()) {
    LH_TRY(wire::HostPort::parse(options.advertise));
    return options.advertise;
  }
  if (listener.wildcard && !options.cluster.etcd.empty()) {
    return fail(Errc::kInvalidArgument, "others cannot connect to {}; give --advertise HOST:PORT",
                options.listen);
  }
  return listener.address.text();
}

}  // namespace leasehold::node
