// Accepts connections and runs the handshake, on a thread of its own, so that fetch connections can
// open while the control threads are busy. Nothing passes it without proving the secret.
#pragma once

#include "wire/loop.h"
#include "wire/messages.h"
#include "wire/socket.h"

namespace leasehold::node {

class Gate {
 public:
  struct Options {
    std::string secret;
    NodeId node = 0;
    uint64_t incarnation = 0;
    int segment_file = -1;  // Read-only. Same-host clients get a copy.
    size_t max_connections = 0;
    std::function<size_t()> connections;
    std::function<void(wire::Channel, const wire::Hello&)> admit;
  };

  static Result<std::unique_ptr<Gate>> open(Fd tcp, Options options);
  explicit Gate(Options options);
  ~Gate();

 private:
  class Greeting;

  void accept_all();
  void accept_one(const Fd& listener, bool local);

  Options options_;
  std::string local_name_;
  Fd tcp_;
  Fd local_;
  Fd stop_;
  wire::Loop greetings_{"gate", {}};
  std::thread acceptor_;
};

}  // namespace leasehold::node
