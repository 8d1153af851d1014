#include "wire/dial.h"

#include <poll.h>

#include <functional>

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

Error another_is_there() {
  return {Errc::kUnavailable, "another node or process is there now", Reason::kAnotherNode};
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

Result<size_t> Dialed::receive_some(MutableBytes buffer) {
  if (!tls) return wire::receive_some(socket, buffer, files);
  const iovec all{buffer.data(), buffer.size()};
  if (const std::optional<size_t> size = tls->receive(socket.get(), {&all, 1})) return *size;
  return Error{Errc::kUnavailable, "the connection was closed"};
}

Result<bool> Handshake::advance() {
  if (in_tls_handshake_) {
    LH_TRY(advance_tls());
    return false;
  }
  Result<bool> arrived = arrival_.receive(std::bind_front(&Dialed::receive_some, &dialed));
  if (!arrived.ok() || !*arrived) return arrived;
  if (!challenged()) {
    LH_TRY(answer_challenge());
    return false;
  }
  if (arrival_.body.empty() && !dialed.tls) {  // The welcome will come by TLS.
    dialed.tls = tls_for(Side::kClient, credentials_.secret, *challenge_, hello_);
    arrival_ = Arrival(Type::kReply, kMaxRequest);
    LH_TRY(advance_tls());
    return false;
  }
  if (!decode(arrival_.body, dialed.welcome)) return not_a_node();
  if (!same_proof(dialed.welcome.proof, prove(credentials_.secret, medium_of(dialed.socket),
                                              *challenge_, hello_, dialed.welcome))) {
    return Error{Errc::kUnauthorized, "the node did not prove that it holds the secret"};
  }
  return true;
}

// The node sends nothing past its part of the handshake until it has had all of this end's.
Result<> Handshake::advance_tls() {
  std::array<std::byte, kKiB> buffer{};
  const Result<size_t> size = receive_some(dialed.socket, buffer, dialed.files);
  LH_TRY(size);
  std::string answer;
  const Result<bool> done = dialed.tls->shake_hands(std::span(buffer).first(*size), answer);
  LH_TRY(done);
  in_tls_handshake_ = !*done;
  return send_all(dialed.socket, answer, Time(0));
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
  hello_.wants_tls = credentials_.wants_tls;
  hello_.job = ticket_in(credentials_.secret);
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
