// Asks several nodes one thing each, at once.
#pragma once

#include "client/core/round.h"

namespace leasehold::client {

// For a reply that does not point into its frame.
template <typename Request>
class Questions final : private Conversation {
 public:
  using Answers = std::vector<Result<wire::ReplyTo<Request>>>;

  explicit Questions(Call& call) : round_(call, *this) {}

  void add(Endpoint& endpoint, const Request& request, Duration silence_timeout) {
    round_.add(endpoint, requests_.size(), silence_timeout);
    requests_.emplace_back(request);
  }

  // Gives the replies in the order of the questions.
  Answers ask() {
    answers_.resize(requests_.size());
    round_.run();
    requests_.clear();
    return std::exchange(answers_, {});
  }

 private:
  bool emit(size_t item, uint32_t id, Stream& stream) override {
    requests_[item].emit(id, stream);
    return true;
  }
  void on_reply(size_t item, const Reply& reply) override {
    answers_[item] = reply.as_reply_to<Request>();
  }
  void on_failure(size_t item, const Error& error, bool /*sent*/) override {
    answers_[item] = error;
  }
  rpc::Effect effect() const override { return effect_of(Request::kType); }

  Round round_;
  std::vector<Question> requests_;
  Answers answers_;
};

}  // namespace leasehold::client
