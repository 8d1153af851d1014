#include "wire/dial.h"

#include <poll.h>

#include "base/error.h"
#include "base/random.h"
#include "wire/secret.h"

namespace leasehold::wire {
namespace {

Error not_a_node() { return {Errc::kUnavailable, "it does not speak the Leasehold protocol"}; }

template <typename Step>
Result<> finish(const Fd& socket, Time deadline, Step step) {
  while (true) {
    const Result<bool> done = step();
    LH_TRY(done);
    if (*done) return {};
    LH_TRY(await(socket, POLLIN, deadline));
  }
}

}  // namespace

std::string other_protocol(uint32_t of_node, uint32_t of_client) {
  return fmt::format("the node speaks protocol {}, and its caller protocol {}; upgrade the {}",
                     of_node, of_client, of_node < of_client ? "node" : "caller");
}

Error another_is_there() { return {Errc::kUnavailable, "another node or process is there now"}; }

Error error_of(Status status, std::string_view body) {
  Outcome outcome;
  if (!decode(body, outcome)) return not_a_node();
  switch (status) {
    case Status::kFull:
    case Status::kCopyFull:
      return {Errc::kFull, outcome.message};
    case Status::kLeaseInvalid:
      return {Errc::kLeaseInvalid, outcome.message};
    case Status::kInvalid:
      return {Errc::kInvalidArgument, outcome.message};
    case Status::kUnauthorized:
      return {Errc::kUnauthorized, outcome.message};
    default:
      return {Errc::kUnavailable, outcome.message};
  }
}

Result<bool> Arrival::receive(absl::FunctionRef<Result<size_t>(MutableBytes)> some) {
  while (received_ < sizeof header_ + body.size()) {
    const MutableBytes rest =
        received_ < sizeof header_
            ? std::as_writable_bytes(std::span(&header_, 1)).subspan(received_)
            : std::as_writable_bytes(std::span(body)).subspan(received_ - sizeof header_);
    const Result<size_t> received = some(rest);
    LH_TRY(received);
    if (*received == 0) return false;
    received_ += *received;
    if (received_ != sizeof header_) continue;
    if ((header_.type != type_ && header_.type != Type::kReply) || header_.size > max_body_)
      return not_a_node();
    body.resize(header_.size);
  }
  if (header_.status != Status::kOk) return error_of(header_.status, body);
  return true;
}

Result<bool> Handshake::advance() {
  Result<bool> arrived = arrival_.receive(
      [this](MutableBytes rest) { return receive_some(dialed.socket, rest, dialed.files); });
  if (!arrived.ok() || !*arrived) return arrived;
  if (!challenged()) {
    LH_TRY(answer_challenge());
    return false;
  }
  if (!decode(arrival_.body, dialed.welcome)) return not_a_node();
  if (!same_proof(dialed.welcome.proof, prove(credentials_.secret, medium_of(dialed.socket),
                                              *challenge_, hello_, dialed.welcome))) {
    return Error{Errc::kUnauthorized, "the node did not prove that it holds the secret"};
  }
  dialed.cipher =
      cipher_for(Side::kClient, credentials_.secret, *challenge_, hello_, dialed.welcome);
  return true;
}

Result<> Handshake::answer_challenge() {
  const bool decoded = decode(arrival_.body, challenge_.emplace());
  if (challenge_->protocol != kProtocol)
    return Error{Errc::kInvalidArgument, other_protocol(challenge_->protocol, kProtocol)};
  if (!decoded) return not_a_node();
  if ((wanted_.node != 0 && challenge_->node != wanted_.node) ||
      (wanted_.incarnation != 0 && challenge_->incarnation != wanted_.incarnation))
    return another_is_there();
  arrival_ = Arrival(Type::kReply, kMaxRequest);

  hello_.nonce = random_value<Nonce>();
  hello_.name = credentials_.name;
  const Medium medium = medium_of(dialed.socket);
  if (medium == Medium::kTcp) hello_.route = route_of(dialed.socket, End::kCaller);
  hello_.proof = prove(credentials_.secret, medium, *challenge_, hello_);
  std::string frame;
  append_request(frame, 0, hello_);
  return send_all(dialed.socket, frame, Time(0));  // It fits in an empty socket.
}

Result<Dialed> greet(Result<Fd> socket, Role role, const Credentials& credentials, Time deadline,
                     Identity wanted) {
  LH_TRY(socket);
  Handshake handshake(std::move(*socket), role, credentials, wanted);
  LH_TRY(finish(handshake.dialed.socket, deadline, [&] { return handshake.advance(); }));
  return std::move(handshake.dialed);
}

}  // namespace leasehold::wire
