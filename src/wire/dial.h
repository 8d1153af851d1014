// The connecting end of the handshake, for clients and for peers.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "wire/channel.h"
#include "wire/replies.h"
#include "wire/socket.h"

namespace leasehold::wire {

struct Credentials {
  std::string secret;
  std::string name;
  bool wants_tls = false;                 // Whatever the other end requires.
  std::function<void(int fd)> on_socket;  // If set, it is told of each that a client dials with.
};

// Whom a dial is for. No proof is sent to anyone else. Zero stands for any.
struct Identity {
  NodeId node = 0;
  uint64_t incarnation = 0;
};

struct Dialed {
  Fd socket;
  Welcome welcome;
  std::vector<Fd> files;  // Over a Unix socket: the rings, then the segment.
  std::unique_ptr<Tls> tls;

  Result<size_t> receive_some(MutableBytes buffer);  // What has arrived, which may be nothing.
  Channel take_channel() { return {std::move(socket), std::move(tls)}; }  // Over TCP.
};

// One frame, read from a socket as it arrives, and never past its end.
class Arrival {
 public:
  Arrival(Type type, uint32_t max_body) : type_(type), max_body_(max_body) {}

  // Never blocks. True once `body` is whole. A status other than kOk is an error.
  // `some` fills a part of a buffer with what has arrived.
  Result<bool> receive(absl::FunctionRef<Result<size_t>(MutableBytes)> some);

  std::string body;

 private:
  Type type_;
  uint32_t max_body_;
  Header header_;
  size_t received_ = 0;  // With the header.
};

// A handshake that never blocks. The node speaks first, so the socket may still be connecting.
class Handshake {
 public:
  Handshake(Fd socket, Role role, const Credentials& credentials, Identity wanted = {})
      : dialed{.socket = std::move(socket)},
        credentials_(credentials),
        wanted_(wanted),
        hello_{.role = role} {}

  // Call when the socket is readable. True once `dialed` is ready.
  Result<bool> advance();
  bool challenged() const { return challenge_.has_value(); }
  // Who the other end says that it is, or 0. Only a finished handshake proves it.
  NodeId answering_node() const { return challenge_ ? challenge_->node : 0; }

  Dialed dialed;

 private:
  Result<> answer_challenge();
  Result<> advance_tls();

  const Credentials& credentials_;
  Identity wanted_;
  Hello hello_;
  Arrival arrival_{Type::kChallenge, kMaxRequest};
  std::optional<Challenge> challenge_;
  bool in_tls_handshake_ = false;
};

// Runs a whole handshake on `socket`, which may be a failure to connect. It blocks.
Result<Dialed> greet(Result<Fd> socket, Role role, const Credentials& credentials, Time deadline,
                     Identity wanted = {});

std::string other_protocol(uint32_t of_node, uint32_t of_client);

// How a dial fails that finds a node or a process other than the one that it is for.
Error another_is_there();

}  // namespace leasehold::wire
