#include "client/core/core.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/forks.h"
#include "base/host.h"
#include "base/random.h"
#include "client/core/janitor.h"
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

}  // namespace

Core::Core(const std::vector<std::string>& seeds, const ClientOptions& client_options,
           uint64_t cluster)
    : options(client_options),
      has_job_secret(wire::ticket_in(options.secret).nonce != 0),
      salt(random_value<uint64_t>()),
      router(seeds, credentials_of(*this), options.transport, cluster),
      forks_(forks_so_far()),
      write_ids_(random_value<uint64_t>()) {}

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
  Janitor& janitor = part<Janitor>();
  left ? janitor.wake() : janitor.look_later();
}

}  // namespace leasehold::client
