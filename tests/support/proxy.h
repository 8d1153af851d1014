// Stands between TCP clients and a node that advertises it, to slow, lose and cut what passes.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "wire/socket.h"

namespace leasehold::support {

class Proxy {
 public:
  Proxy();
  std::string address() const { return listener_.address.text(); }
  void forward_to(const std::string& node);

  std::atomic<Duration> pause{0s};    // Before each 64 KiB.
  std::atomic<Duration> latency{0s};  // Before each piece that a node sends.
  std::atomic<Duration> stall{0s};    // Once, before the next 4 KiB or more that a node sends.
  // While one of these is set, the next bytes that go that way are lost, with their connection.
  std::atomic<bool> lose_request{false};
  std::atomic<bool> lose_reply{false};
  std::atomic<uint64_t> connections{0};
  std::atomic<uint64_t> bytes_to_node{0};
  // It sees each piece that passes, and may change it. Set it before any connection comes.
  std::function<void(std::span<char> piece, bool is_request)> meddle = [](auto, bool) {};

 private:
  void relay(const std::stop_token& stop, const Fd& client, const Fd& node);

  wire::Listener listener_;
  std::jthread acceptor_;
};

}  // namespace leasehold::support
