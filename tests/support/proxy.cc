#include "support/proxy.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <list>

#include "support/fixture.h"

namespace leasehold::support {
namespace {

constexpr int kStopCheckMilliseconds = 20;

}  // namespace

Proxy::Proxy() : listener_(must(wire::bind_tcp(own_host() + ":0"))) {}

void Proxy::forward_to(const std::string& node) {
  listen(listener_.socket.get(), SOMAXCONN);
  acceptor_ = std::jthread([this, node](const std::stop_token& stop) {
    std::list<std::jthread> relays;
    for (pollfd wanted{listener_.socket.get(), POLLIN}; !stop.stop_requested();) {
      if (poll(&wanted, 1, kStopCheckMilliseconds) != 1) continue;
      Fd client(accept4(wanted.fd, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      Result<Fd> upstream = wire::connect_tcp(node, boot_time() + kPatience);
      if (!client || !upstream.ok()) continue;
      wire::tune_tcp(client);
      ++connections;
      relays.emplace_back([this, stop](Fd near, Fd far) { relay(stop, near, far); },  // NOLINT
                          std::move(client), *std::move(upstream));
    }
  });
}

void Proxy::relay(const std::stop_token& stop, const Fd& client, const Fd& node) {
  std::array<pollfd, 2> wanted{{{client.get(), POLLIN}, {node.get(), POLLIN}}};
  std::string buffer(64 * kKiB, '\0');
  while (!stop.stop_requested()) {
    if (poll(wanted.data(), wanted.size(), kStopCheckMilliseconds) < 1) continue;
    const bool request = wanted[0].revents != 0;
    const ssize_t size = read((request ? client : node).get(), buffer.data(), buffer.size());
    if (size <= 0 || (request ? lose_request : lose_reply).exchange(false)) return;
    std::this_thread::sleep_for(pause.load() * size / std::ssize(buffer));
    if (!request) std::this_thread::sleep_for(latency.load());
    if (!request && size >= 4096) std::this_thread::sleep_for(stall.exchange(0s));
    meddle(std::span(buffer).first(size), request);
    const std::string_view bytes(buffer.data(), size);
    if (!wire::send_all(request ? node : client, bytes, boot_time() + kPatience).ok()) return;
    if (request) bytes_to_node += size;
  }
}

}  // namespace leasehold::support
