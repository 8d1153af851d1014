// Which body answers which request, for the node that sends it and the caller that reads it.
#pragma once

#include <optional>

#include "wire/messages.h"

namespace leasehold::wire {

template <typename Request>
struct ReplyOf : std::type_identity<Outcome> {};
template <typename Request>
requires requires { typename Request::Reply; }
struct ReplyOf<Request> : std::type_identity<typename Request::Reply> {};
// The body of a request's kOk. It is an Outcome, unless the request names another.
template <typename Request>
using ReplyTo = typename ReplyOf<Request>::type;

// What a failure says of itself. A plain text has no reason beyond that of its status.
struct Why {
  Why() = default;
  Why(const char* text) : message(text) {}
  Why(std::string text, Reason cause = Reason::kOther) : message(std::move(text)), reason(cause) {}
  explicit Why(const Error& error) : Why(error.message, error.reason) {}

  std::string message;
  Reason reason = Reason::kOther;
};

// A reply on its way to its connection.
struct Response {
  template <typename Request>
  static Response to(const typename Request::Reply& reply) {
    return {.body = encode(reply)};
  }

  Status status = Status::kOk;
  Version version = 0;
  Why why;
  std::optional<std::string> body;  // It is sent in place of an Outcome.
};

Error malformed_reply();

// The error that a reply other than kOk stands for.
Error error_of(Status status, std::string_view body);

template <typename Request>
Result<ReplyTo<Request>> reply_to(Status status, std::string_view body) {
  if (status != Status::kOk) return error_of(status, body);
  ReplyTo<Request> reply{};
  if (decode(body, reply)) return reply;
  return malformed_reply();
}

}  // namespace leasehold::wire
