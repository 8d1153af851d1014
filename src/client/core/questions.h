// Asks several nodes one thing each, at once, where each reply is an Outcome.
#pragma once

#include "client/core/round.h"

namespace leasehold::client {

class Questions final : private Conversation {
 public:
  explicit Questions(Call& call) : round_(call, *this) {}

  template <typename Request>
  void add(Endpoint& endpoint, const Request& request, Duration silence_timeout) {
    round_.add(endpoint, requests_.size(), silence_timeout);
    requests_.emplace_back(request);
  }
  // Gives each reply's message, in the order of the questions.
  std::vector<Result<std::string>> ask();

 private:
  bool emit(size_t item, uint32_t id, Stream& stream) override;
  void on_reply(size_t item, const Reply& reply) override;
  void on_failure(size_t item, const Error& error, bool sent) override;

  Round round_;
  std::vector<Question> requests_;
  std::vector<Result<std::string>> answers_;
};

}  // namespace leasehold::client
