// A connection that sends whatever it is told to, as a broken or minimal client would.
#pragma once

#include "wire/dial.h"

namespace leasehold::support {

struct Reply {
  wire::Header header;
  std::string body;

  std::string message() const;  // Of an Outcome.
  std::string json() const;
};

class Raw {
 public:
  // Connects and says nothing.
  explicit Raw(const std::string& address);
  explicit Raw(Fd accepted) : dialed_{.socket = std::move(accepted)} {}
  // Connects and completes the handshake.
  Raw(const std::string& address, wire::Role role, const std::string& secret = "");

  bool send(std::string_view bytes, Duration patience = 30s) const;
  // These give nothing once the node has closed the connection, and throw if it stays silent.
  std::optional<std::string> receive(size_t size) const;
  std::optional<Reply> reply() const;

  template <typename Request>
  Reply call(const Request& request, std::string_view trailer = {}) const {
    send(frame(request).append(trailer));
    return reply().value();
  }
  // Asks again, as a client would, while the node says that it has done nothing.
  template <typename Request>
  Reply insist(const Request& request) const {
    return insist_on(frame(request));
  }
  wire::Grant lookup(std::string_view key) const;
  // Leases the key, and counts that as a read if it has `reads`. It waits for no answer.
  void consume(std::string_view key) const;
  // Reads a granted object's bytes, on a fetch connection.
  std::string fetch(const wire::Grant& grant) const;

  template <typename Request>
  static std::string frame(const Request& request) {
    std::string bytes;
    wire::append_request(bytes, 1, request);
    return bytes;
  }
  // What follows the frame of a put.
  static std::string payload(std::string_view value);

  int fd() const { return dialed_.socket.get(); }
  bool has_tls() const { return dialed_.tls != nullptr; }  // The calls above ignore it.
  const wire::Welcome& welcome() const { return dialed_.welcome; }

 private:
  Reply insist_on(const std::string& frame) const;

  wire::Dialed dialed_;
};

}  // namespace leasehold::support
