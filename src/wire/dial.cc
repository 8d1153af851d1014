#include "wire/dial.h"

#include "base/error.h"
#include "base/random.h"
#include "wire/secret.h"

namespace leasehold::wire {
namespace {

Error not_a_node() { return {Errc::kUnavailable, "it does not speak the Leasehold protocol"}; }

Result<std::string> receive_frame(const Fd& socket, Type type, uint32_t max_body, Time deadline,
                                  std::vector<Fd>& files) {
  Header header;
  LH_TRY(receive_all(socket, std::as_writable_bytes(std::span(&header, 1)), deadline, files));
  if ((header.type != type && header.type != Type::kReply) || header.size > max_body)
    return not_a_node();
  std::string body(header.size, '\0');
  LH_TRY(receive_all(socket, std::as_writable_bytes(std::span(body)), deadline, files));
  if (header.status != Status::kOk) return error_of(header.status, body);
  return body;
}

}  // namespace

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

Result<Dialed> greet(Result<Fd> socket, Role role, const Credentials& credentials, Time deadline) {
  LH_TRY(socket);
  Dialed dialed{.socket = std::move(*socket)};
  const auto first =
      receive_frame(dialed.socket, Type::kChallenge, kMaxRequest, deadline, dialed.files);
  LH_TRY(first);
  // Later versions may add to the challenge, and say whether they still speak this one.
  Challenge challenge;
  Decoder decoder(*first);
  decoder(challenge);
  if (!decoder.ok()) return not_a_node();

  Hello hello{.role = role, .nonce = random_value<Nonce>(), .name = credentials.name};
  hello.proof = prove(credentials.secret, Side::kClient, challenge.nonce, hello.nonce);
  std::string frame;
  append_request(frame, 0, hello);
  LH_TRY(send_all(dialed.socket, frame, deadline));
  const auto second =
      receive_frame(dialed.socket, Type::kReply, kMaxRequest, deadline, dialed.files);
  LH_TRY(second);
  if (!decode(*second, dialed.welcome)) return not_a_node();
  if (!same_proof(dialed.welcome.proof,
                  prove(credentials.secret, Side::kNode, challenge.nonce, hello.nonce))) {
    return Error{Errc::kUnauthorized, "the node did not prove that it holds the secret"};
  }
  return dialed;
}

Result<std::string> call(const Fd& socket, std::string_view frame, Time deadline) {
  LH_TRY(send_all(socket, frame, deadline));
  std::vector<Fd> files;
  return receive_frame(socket, Type::kReply, kMaxReply, deadline, files);
}

}  // namespace leasehold::wire
