#include "client/core/questions.h"

namespace leasehold::client {

std::vector<Result<std::string>> Questions::ask() {
  answers_.resize(requests_.size());
  round_.run();
  requests_.clear();
  return std::exchange(answers_, {});
}

bool Questions::emit(size_t item, uint32_t id, Stream& stream) {
  requests_[item].emit(id, stream);
  return true;
}

void Questions::on_reply(size_t item, const Reply& reply) {
  wire::Outcome outcome;
  if (reply.status != wire::Status::kOk) return on_failure(item, reply.error(), true);
  if (!wire::decode(reply.body, outcome))
    return on_failure(item, {Errc::kUnavailable, "the node sent a malformed reply"}, true);
  answers_[item] = std::move(outcome.message);
}

void Questions::on_failure(size_t item, const Error& error, bool /*sent*/) {
  answers_[item] = error;
}

}  // namespace leasehold::client
