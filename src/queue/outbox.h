// What this node has yet to tell others of its items and partitions.
//
// Invariant: each node is told things in order, and each until it has answered or is down.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "cluster/queue_service.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

struct Message {
  NodeId to;
  std::string frame;
  cluster::Traffic traffic = cluster::Traffic::kHint;
};

// The reply to a take.
struct Handout {
  std::string queue;
  uint64_t claim = 0;
  wire::Delivery delivery;
  cluster::Waiter waiter;
  std::vector<NodeId> copies;  // That must hear of it first.
};

class Outbox {
 public:
  // Its requests have odd ids, and those of Standbys and Receipts even ones.
  static bool awaits(uint32_t id) { return id % 2 == 1; }

  void add(NodeId to, std::string_view queue, std::span<const wire::Passed> items, Time now,
           uint64_t limit = 0);
  void add(NodeId to, const wire::Resigned& word, Time now);
  void add(NodeId to, const wire::Briefed& word);
  void ask(NodeId to, PartitionId partition);
  void keep_only(std::span<const Member> up);

  // Holds it until its copies have heard all that they have been told so far, or are late or down.
  void hold_back(Handout handout, Time now);
  void give_up_if(absl::FunctionRef<bool(const Handout&)> test);
  struct Settled {
    std::vector<Handout> heard;
    std::vector<Handout> unheard;
  };
  Settled take_settled(Time now);
  // The nodes that have yet to answer for one, and since how long ago.
  std::vector<std::pair<NodeId, Duration>> awaited(Time now) const;
  std::vector<NodeId> late(Time now) const;

  // `heading` says who they are from.
  void send_due(const wire::Handover& heading, Time now, std::vector<Message>& out);
  void on_reply(uint32_t id, bool refused);
  // One that says nothing, for the sake of its reply.
  Message probe(NodeId to) { return message(to, next_id(), {}); }

 private:
  struct Held {
    std::optional<Handout> handout;  // Empty once it is settled.
    Time since;
    size_t awaited = 0;
  };
  struct Letter {
    wire::Handover handover;  // Its times are counted from zero, and from the present when sent.
    size_t entries = 0;
    uint32_t id = 0;  // Once it has been sent.
    Time due{0};
    Duration patience{0};
    std::vector<std::shared_ptr<Held>> held;  // That await its answer.
  };

  Letter& letter_with_room(NodeId to, bool for_a_word = false);
  static void settle(Held& held, std::vector<Handout>& as);
  uint32_t next_id() {
    return cluster::QueueService::kFirstId | static_cast<uint32_t>(2 * sent_++ + 1);
  }
  static Message message(NodeId to, uint32_t id, const wire::Handover& handover);

  std::map<NodeId, std::deque<Letter>> letters_;  // None of these is empty.
  std::deque<std::shared_ptr<Held>> held_;        // The oldest first.
  Settled settled_;
  uint64_t sent_ = 0;
};

}  // namespace leasehold::queue
