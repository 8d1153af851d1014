// The connecting end of the handshake, for clients and for peers. These calls block.
#pragma once

#include "wire/messages.h"
#include "wire/socket.h"

namespace leasehold::wire {

struct Credentials {
  std::string secret;
  std::string name;
};

struct Dialed {
  Fd socket;
  Welcome welcome;
  std::vector<Fd> files;  // Over a Unix socket: the rings, then the segment.
};

// Greets the node at the other end of `socket`, which may be a failure to connect.
Result<Dialed> greet(Result<Fd> socket, Role role, const Credentials& credentials, Time deadline);

// The error that a reply other than kOk stands for.
Error error_of(Status status, std::string_view body);

// Sends one request over a socket that has nothing else in flight, and gives the reply's body.
Result<std::string> call(const Fd& socket, std::string_view frame, Time deadline);

}  // namespace leasehold::wire
