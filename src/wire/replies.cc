#include "wire/replies.h"

namespace leasehold::wire {
namespace {

std::pair<Errc, Reason> meaning_of(Status status) {
  switch (status) {
    case Status::kFull:
    case Status::kCopyFull:
      return {Errc::kFull, Reason::kMemory};
    case Status::kLeaseInvalid:
      return {Errc::kLeaseInvalid, Reason::kOther};
    case Status::kInvalid:
      return {Errc::kInvalidArgument, Reason::kOther};
    case Status::kUnauthorized:
      return {Errc::kUnauthorized, Reason::kOther};
    case Status::kBusy:
      return {Errc::kUnavailable, Reason::kBusy};
    case Status::kWrongNode:
      return {Errc::kUnavailable, Reason::kMoved};
    case Status::kUnknown:
      return {Errc::kUnavailable, Reason::kNoCompleteCopy};
    case Status::kLost:
      return {Errc::kUnavailable, Reason::kLost};
    case Status::kUnsure:
      return {Errc::kUnavailable, Reason::kUnconfirmed};
    case Status::kTooOld:
      return {Errc::kUnavailable, Reason::kForgotten};
    default:
      return {Errc::kUnavailable, Reason::kOther};
  }
}

}  // namespace

Error malformed_reply() {
  return {Errc::kUnavailable, "the node sent a malformed reply", Reason::kMalformedReply};
}

Error error_of(Status status, std::string_view body) {
  Outcome outcome;
  if (!decode(body, outcome)) return malformed_reply();
  const auto [code, usual] = meaning_of(status);
  return {code, std::move(outcome.message),
          outcome.reason == Reason::kOther ? usual : outcome.reason};
}

}  // namespace leasehold::wire
