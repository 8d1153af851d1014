#include "node/checks.h"

#include <absl/strings/ascii.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "store/policy.h"
#include "wire/secret.h"

namespace leasehold::node {
namespace {

// Only what is certainly wrong: an address elsewhere may be a proxy's, or be forwarded here.
Result<> check_advertised(const std::string& address, const wire::Listener& listener) {
  const auto refusal = [&](const std::string& cause) {
    return fail(Errc::kInvalidArgument, "others cannot connect to --advertise {}: {}",
                printable(address), cause);
  };
  const Result<std::vector<wire::Place>> places = wire::places_of(address);
  if (!places.ok()) return refusal(places.error().message);
  const uint16_t port = wire::HostPort::parse(address)->port;
  if (port == 0) return refusal("it needs the port, not 0");
  for (const wire::Place& place : *places) {
    if (place.wildcard) return refusal("it needs this machine's name or address, not a wildcard");
    const bool leads_here =
        port == listener.address.port && (listener.place.wildcard || place.ip == listener.place.ip);
    const bool local_trial = place.loopback && listener.place.loopback;  // A proxy may come later.
    if (leads_here || local_trial || !place.own) return {};
  }
  if (wire::connect_tcp(address, boot_time() + 1s).ok()) return {};
  return refusal(fmt::format("nothing listens there, and --listen is {}", listener.address.text()));
}

}  // namespace

Result<> check_each_option(const NodeOptions& options) {
  constexpr Errc kInvalid = Errc::kInvalidArgument;
  if (options.memory < segment::kMinMemory || options.memory > segment::kMaxMemory) {
    return fail(kInvalid, "--memory must be from {} to {}", format_size(segment::kMinMemory),
                format_size(segment::kMaxMemory));
  }
  if (const std::string& folder = options.socket_dir;
      folder != NodeOptions().socket_dir && folder != "none" && access(folder.c_str(), W_OK) != 0)
    return fail(kInvalid, "cannot make a socket in {}: {}", printable(folder), errno_text());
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
  if (options.stall_timeout <= 0s || options.repair_rate == 0U || options.max_connections == 0) {
    return fail(kInvalid,
                "--stall-timeout, --repair-rate and --max-connections must be above zero");
  }
  return {};
}

Result<> check(const NodeOptions& options) {
  LH_TRY(check_each_option(options));
  LH_TRY(wire::check_secret(options.secret));
  if (wire::ticket_in(options.secret).nonce != 0)
    return fail(Errc::kInvalidArgument, "the secret is a job's, and a node needs the cluster's");
  if (options.require_tls && options.secret.empty())
    return fail(Errc::kInvalidArgument, "--require-tls needs --secret-file, for its keys");
  return {};
}

// With its segment elsewhere, a node does not need /dev/shm.
std::string socket_dir(const NodeOptions& options) {
  return options.socket_dir != "none" && access(options.socket_dir.c_str(), W_OK) == 0
             ? options.socket_dir
             : "";
}

std::string segment_path(const NodeOptions& options, const std::string& address) {
  if (options.segment == "none") return "";
  if (!options.segment.empty() || options.cluster.etcd.empty()) return options.segment;
  // Each start on port 0 would leave a segment that no later one finds.
  const Result<wire::HostPort> listen = wire::HostPort::parse(options.listen);
  if (options.advertise.empty() && listen.ok() && listen->port == 0) return "";
  std::string name = fmt::format("leasehold-{}-{}", options.cluster.name, address);
  std::ranges::replace_if(
      name, [](char c) { return !absl::ascii_isalnum(c) && c != '.' && c != '_'; }, '-');
  return "/dev/shm/" + name;
}

// Each thread has three descriptors, and the rest are for the segment, etcd and a few connections.
Result<> check_open_files(unsigned threads) {
  const uint64_t needed = 3 * threads + 64;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur >= needed) return {};
  return fail(Errc::kInvalidArgument,
              "the limit on open files (ulimit -n) is {}; a node with {} threads needs {}, and one "
              "more for each connection",
              limit.rlim_cur, threads, needed);
}

// The libraries behind a member's thread pools hang or abort if a thread cannot start.
void try_threads(unsigned count) {
  std::vector<std::jthread> threads;
  std::promise<void> finished;  // Its end lets them go, however this function ends.
  const std::shared_future<void> end = finished.get_future();
  while (threads.size() < count) threads.emplace_back([end] { end.wait(); });
}

Result<std::string> advertised(const NodeOptions& options, const wire::Listener& listener) {
  if (!listener.place.loopback && options.secret.empty() && !options.allow_unauthenticated) {
    return fail(Errc::kInvalidArgument,
                "{} is beyond loopback, so it needs --secret-file, or --allow-unauthenticated to "
                "let anyone read and write",
                options.listen);
  }
  if (!options.advertise.empty()) {
    LH_TRY(check_advertised(options.advertise, listener));
    return options.advertise;
  }
  if (listener.place.wildcard && !options.cluster.etcd.empty()) {
    return fail(Errc::kInvalidArgument, "others cannot connect to {}; give --advertise HOST:PORT",
                options.listen);
  }
  return listener.address.text();
}

}  // namespace leasehold::node
