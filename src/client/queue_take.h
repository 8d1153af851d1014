// One take: it asks its home node, follows that node's leads to others, and reads what it is given.
//
// Invariant: whatever a node may have leased to it is in its batch, or is being handed back.
#pragma once

#include "client/holding.h"
#include "client/round.h"

namespace leasehold::client {

// The figures of each member that is up and answers within `silence_timeout`, or else its error.
struct Inspected {
  uint16_t member;
  Result<QueueStats> stats;
};
std::vector<Inspected> inspect(Call& call, const Routes& routes, std::string_view queue,
                               Duration silence_timeout);

// Does not wait long: what it cannot hand back at once is left to the background.
void hand_back(Core& core, const std::shared_ptr<Claims>& claims, bool unread);

class Taking final : private Conversation {
 public:
  Taking(std::shared_ptr<Core> core, std::string_view queue, uint16_t max_deliveries, size_t count,
         const TakeOptions& options);

  Result<Batch> run();

 private:
  struct Request {
    Endpoint* node;
    NodeId id;
    wire::Take take;
  };
  struct Leased {
    TakenItem item;
    wire::Held lease;
    std::unique_ptr<Holding> holding;
  };
  // What the replies of one round have said.
  struct Heard {
    std::vector<Leased> items;
    std::vector<wire::Lead> leads;
    bool again = false;
    bool cold = false;
    bool answered = false;
    std::optional<Error> failure;
  };
  enum class Next : uint8_t { kHome, kLeads, kSweep, kEnd };

  size_t missing() const { return count_ - batch_.items_.size(); }
  Time now() const;  // For the first request, it is when the call began.
  Result<> step(const Routes& routes);
  Next decide(bool whole_round);
  void add_request(const Routes& routes, uint16_t member, wire::Take::Via via, size_t count);
  void ask_home(const Routes& routes);
  void follow_leads(const Routes& routes);
  void sweep(const Routes& routes);
  bool isolate_suspect();
  Result<> read_items();
  void give_buffers(std::span<TakenItem> items);
  void give_up(std::span<const Leased> items, bool unread);

  bool emit(size_t item, uint32_t id, Stream& stream) override;
  void on_reply(size_t item, const Reply& reply) override;
  void on_failure(size_t item, const Error& error, bool sent) override;
  rpc::Effect effect() const override { return rpc::Effect::kNone; }  // See Renewer::abandon().
  bool parked() const override { return requests_[0].take.wait > 0s; }

  Core& core_;
  const size_t count_;
  const TakeOptions& options_;
  Call call_;
  Placement::Taker taker_;
  wire::Take take_;  // What all of its requests share.
  Next next_;
  bool swept_ = false;
  bool asked_ = false;
  bool offered_ = false;  // In its home's last answer.
  Duration ttl_{0};
  size_t found_ = 0;
  std::vector<Request> requests_;
  Heard heard_;
  Batch batch_;
};

}  // namespace leasehold::client
