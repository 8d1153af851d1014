#include "client/core/core.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/forks.h"
#include "base/host.h"
#include "base/random.h"
#include "client/core/janitor.h"
#include "wire/load_messages.h"
#include "wire/secret.h"
#include "base/x.h"
#include <arpa/inet.h>
#include <sys/socket.h>
#include "wire/socket.h"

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
    std::array<mmsghdr, 64> messages;
    std::array<iovec, 64> parts;
    std::array<sockaddr_in, 64> names;
    static thread_local std::array<std::string, 64> texts;
    size_t count = 0;
    for (Endpoint* endpoint : endpoints) {
      if (X(REL, 0) && !counts_follow && count < 64) {
        Stream* stream = endpoint->open_stream(*reactor, now);
        if (stream && !stream->segment && X(REL, 0) == 1) {
          stream->add_releases();
          stream->connection.channel().set_corked(true);
          stream->connection.flush(now);
          stream->connection.channel().set_corked(false);
          continue;
        }
        if (stream && !stream->segment) {
          rpc::Releases::List due;
          endpoint->releases.send_on(stream->id, due);
          texts[count].clear();
          for (const wire::Release& release : due) wire::append_request(texts[count], 0, release);
          const std::string& address = endpoint->address();
          const size_t colon = address.rfind(':');
          names[count] = {.sin_family = AF_INET, .sin_port = htons(atoi(&address[colon + 1]))};
          inet_pton(AF_INET, address.substr(0, colon).c_str(), &names[count].sin_addr);
          parts[count] = {texts[count].data(), texts[count].size()};
          messages[count] = {{.msg_name = &names[count], .msg_namelen = sizeof names[0], .msg_iov = &parts[count], .msg_iovlen = 1}};
          ++count;
          continue;
        }
      }
      if (Stream* stream = endpoint->open_stream(*reactor, now))
        counts_follow ? stream->add_claims_before_counts(now) : void(stream->add_releases());
    }
    if (count > 0) {
      static const int udp = socket(AF_INET, SOCK_DGRAM, 0);
      sendmmsg(udp, messages.data(), count, 0);
    }
    reactor->flush(now);
  }
  const bool left = std::any_of(endpoints.begin(), endpoints.end(),
                                [](const Endpoint* each) { return each->releases.has_unsent(); });
  Janitor& janitor = part<Janitor>();
  left ? janitor.wake() : janitor.look_later();
}

}  // namespace leasehold::client
