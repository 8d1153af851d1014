// Asks several nodes at once how they stand, for no longer than the answers are of use. A node that
// is late keeps its connection.
#pragma once

#include "client/core/round.h"
#include "client/placement/chains.h"
#include "wire/outlook.h"

namespace leasehold::client {

class Canvass final : private Conversation {
 public:
  struct Answer {
    wire::NodeOutlook node;
    Duration took;
  };

  // It asks about a value of that size under the prefix.
  Canvass(Call& call, const Routes& routes, std::string_view prefix, uint64_t size)
      : call_(call), routes_(routes), prefix_(prefix), size_(size) {}

  // Adds those members of the chain, and gives the number of the first. The others follow.
  size_t add(const Chain& chain, std::span<const uint16_t> members, std::string key = {});
  // Ends once each node has answered or failed, the time is up, or it is `enough`.
  void run(Duration time, absl::FunctionRef<bool()> enough);
  const std::optional<Answer>& operator[](size_t number) const { return asked_[number].answer; }

 private:
  struct Asked {
    uint16_t member;
    std::string key;
    std::optional<Answer> answer;
  };

  bool emit(size_t item, uint32_t id, Stream& stream) override;
  void on_reply(size_t item, const Reply& reply) override;
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  Call& call_;
  const Routes& routes_;
  std::string_view prefix_;
  uint64_t size_;
  std::vector<Asked> asked_;
  Time began_{0};
};

}  // namespace leasehold::client
