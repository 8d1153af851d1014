#include "client/core/core.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/forks.h"
#include "base/host.h"
#include "base/random.h"
#include "client/presence.h"
#include "client/reads/own_reads.h"
#include "wire/load_messages.h"
#include "wire/secret.h"

namespace leasehold::client {
namespace {

std::string name_of(const ClientOptions& options) {
  if (!options.name.empty()) return options.name.substr(0, 128);
  return fmt::format("{:.40}:{}@{}", program_invocation_short_name, getpid(), own_host_name());
}

wire::Credentials credentials_of(Core& core) {
  wire::Credentials credentials{core.options.secret, name_of(core.options)};
  if (core.has_job_secret) credentials.on_socket = [&core](int fd) { core.sockets.add(fd); };
  return credentials;
}

void give_up(Core& core) {
  core.closed = true;
  if (!core.inherited()) return;
  core.sign_of_life.close_inherited();
  core.sockets.let_go_of_inherited();
}

}  // namespace

Core::Core(const std::vector<std::string>& seeds, const ClientOptions& client_options,
           uint64_t cluster)
    : options(client_options),
      has_job_secret(wire::ticket_in(options.secret).nonce != 0),
      salt(random_value<uint64_t>()),
      router(seeds, credentials_of(*this), options.transport, cluster),
      forks_(forks_so_far()),
      write_ids_(random_value<uint64_t>()) {
  if (has_job_secret) janitor.wake();
}

bool Core::inherited() const { return forks_ != forks_so_far(); }

// A client's random number plus its request's, mixed so that two clients' runs never overlap.
uint64_t Core::next_write_id() {
  const std::array<uint64_t, 2> parts{salt, write_ids_.fetch_add(1, std::memory_order_relaxed)};
  return std::max<uint64_t>(hash_bytes(as_text(std::as_bytes(std::span(parts)))) % wire::kLoadsBit,
                            1);
}

void Core::release(Endpoint& endpoint, std::span<const wire::Release> releases) {
  endpoint.releases.add(releases, boot_time());
  send_releases({{&endpoint}});
}

void Core::send_releases(std::span<Endpoint* const> endpoints, bool counts_follow) {
  const Time now = boot_time();
  {
    const rpc::Reactor::Scope reactor;
    for (Endpoint* endpoint : endpoints) {
      if (Stream* stream = endpoint->open_stream(*reactor, now))
        counts_follow ? stream->add_claims_before_counts(now) : void(stream->add_releases());
    }
    reactor->flush(now);
  }
  const bool left = std::any_of(endpoints.begin(), endpoints.end(),
                                [](const Endpoint* each) { return each->releases.has_unsent(); });
  left ? janitor.wake() : janitor.look_later();
}

PerProcess::PerProcess(std::vector<std::string> seeds, ClientOptions options)
    : seeds_(std::move(seeds)), options_(std::move(options)) {
  attend_job();
}

void PerProcess::attend_job() {
  if (wire::ticket_in(options_.secret).nonce == 0) return;
  const std::shared_ptr<Core>* inherited = current_;
  inherited != nullptr ? stay_connected_apart(seeds_, options_, (*inherited)->closed)
                       : void(core());
}

// Leases may keep the core until the process has ended.
PerProcess::~PerProcess() {
  const std::unique_ptr<std::shared_ptr<Core>> core(current_.load());
  if (core) give_up(**core);
  if (core && !(*core)->inherited()) (*core)->leftovers.close();
  if (core && core->use_count() > 1 && !(*core)->inherited()) deliver_last_counts(**core);
}

const std::shared_ptr<Core>& PerProcess::core() {
  std::shared_ptr<Core>* current = current_.load(std::memory_order_acquire);
  if (current != nullptr && !(*current)->inherited()) return *current;
  // An inherited core is leaked. Its thread does not exist here, and its locks may be held.
  if (current != nullptr) give_up(**current);
  const uint64_t cluster = current != nullptr ? (*current)->router.announced() : 0;
  auto fresh =
      std::make_unique<std::shared_ptr<Core>>(new Core(seeds_, options_, cluster), [](Core* core) {
        if (!core->inherited()) delete core;
      });
  return current_.compare_exchange_strong(current, fresh.get()) ? *fresh.release() : *current;
}

}  // namespace leasehold::client
