// One take: it asks its home node, follows that node's leads to others, and reads what it is given.
//
// Invariant: whatever a node may have leased to it is being renewed or handed back, from the moment
// when the reply comes. Its caller gets no item whose head takes it to be still waiting.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <absl/container/flat_hash_set.h>

#include "client/core/round.h"
#include "client/placement/placement.h"
#include "client/queue/queue_census.h"
#include "client/queue/queue_claims.h"
#include "client/reads/holding.h"
#include "client/reads/read.h"

namespace leasehold::client {

class Taking final : private Conversation {
 public:
  Taking(const Client& client, std::string_view queue, const QueueOptions& bounds, size_t count,
         const TakeOptions& options);
  ~Taking() override { batch_.hand_back_unread(); }  // If run() has not given it to the caller.

  Result<Batch> run();

 private:
  struct Request {
    Endpoint* node;
    NodeId id;
    wire::Take take;
  };
  struct Leased {
    TakenItem item;
    NodeId from;
    bool suspect;                                    // It has had half of its deliveries.
    std::vector<std::unique_ptr<Holding>> holdings;  // Of the item, or of each of its parts.
  };
  // What the replies of one round have said.
  struct Heard {
    std::vector<Leased> items;
    std::vector<wire::Lead> leads;
    size_t pieces = 0;  // The items, or their parts where they have any.
    bool again = false;
    bool cold = false;
    bool held_elsewhere = false;
    bool unread = false;       // Some item could not be read.
    bool passed_over = false;  // A sweep has left some ready items unasked for.
    bool answered = false;
    std::optional<Error> failure;
  };
  enum class Next : uint8_t { kHome, kLeads, kSweep, kEnd };

  size_t missing() const { return count_ - batch_.items_.size(); }
  Time now() const;  // For the first request, it is when the call began.
  Result<> gather();
  Result<> gather_with_group();
  void hand_back_the_rest();
  void say_it_waits(const Routes& routes);
  bool say_it_ends();
  void renew(const Words& words);
  Result<> step(std::shared_ptr<const Routes> newest);
  Next first_step() const;
  Next decide(bool whole_round);
  Next decide_for_stragglers(const Routes& routes);
  void add_request(const Routes& routes, uint16_t member, wire::Take::Via via, size_t count,
                   Duration least_age = {});
  void ask_home(const Routes& routes);
  Census ask_every_node(const Routes& routes);
  void sweep(const Routes& routes);
  void sweep_by_step(const Routes& routes);
  void enter(wire::Delivered& delivered, const Request& request, Duration ttl, const Reply& reply);
  void leave_out(size_t number);
  bool isolate_suspect();
  Result<> read_items();
  void map_items(std::span<TakenItem> pieces);
  void keep_if_read(Leased& leased, std::span<const RangeRead> reads);

  bool emit(size_t item, uint32_t id, Stream& stream) override;
  void on_reply(size_t item, const Reply& reply) override;
  void on_failure(size_t item, const Error& error, bool sent) override;
  rpc::Effect effect() const override { return rpc::Effect::kNone; }  // See Renewer::abandon().
  bool parked() const override { return requests_[0].take.wait > 0s; }

  const Client& client_;
  Core& core_;
  size_t count_;
  const TakeOptions& options_;
  Call call_;
  Placement::Taker taker_;
  wire::Take take_;                       // What all of its requests share.
  std::shared_ptr<const Routes> routes_;  // Of this step.
  Next next_;
  int idle_sweeps_ = 0;  // While it waits for stragglers.
  bool swept_ = false;
  bool lacks_items_ = false;  // See wire::Inspect.
  bool asked_ = false;
  bool offered_ = false;  // In its home's last answer.
  Time asked_at_{0};
  absl::flat_hash_set<NodeId> unreadable_;            // It has failed to read an item from each.
  absl::flat_hash_map<NodeId, uint64_t> dropped_;     // As each node last said.
  absl::flat_hash_map<std::string, size_t> numbers_;  // Of each key that it has been given.
  std::vector<Request> requests_;
  Heard heard_;
  Batch batch_;
};

}  // namespace leasehold::client
