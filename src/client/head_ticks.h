// Learns the ticks that writes need for their floors, from heads that have not been heard of late.
//
// Invariant: all the heads that are wanted are pinged in one round, and one that fails is not
// pinged again until its failure is forgotten.
#pragma once

#include "client/round.h"

namespace leasehold::client {

class HeadTicks final : private Conversation {
 public:
  explicit HeadTicks(Call& call) : call_(call) {}

  // Call for each head of a batch before the first of().
  void want(Endpoint& head, Time now);
  Result<uint64_t> of(Endpoint& head);
  void forget() { asked_.clear(); }

 private:
  struct Asked {
    Endpoint* head;
    std::optional<Result<uint64_t>> answer;
  };

  Asked& entry(Endpoint& head);
  bool emit(size_t item, uint32_t id, Lane& lane) override;
  void on_reply(size_t item, const Reply& reply) override;
  void on_failure(size_t item, const Error& error, bool sent) override;

  Call& call_;
  std::vector<Asked> asked_;
};

}  // namespace leasehold::client
