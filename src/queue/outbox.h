// What this node has yet to tell others of its items and partitions.
//
// Invariant: each node is told things in order, and each until it has answered or is down.
#pragma once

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

class Outbox {
 public:
  // Its requests have odd ids, and those of Standbys and Receipts even ones.
  static bool awaits(uint32_t id) { return id % 2 == 1; }

  void add(NodeId to, std::string_view queue, std::span<const wire::Passed> items, Time now);
  void add(NodeId to, const wire::Resigned& word, Time now);
  void keep_only(std::span<const Member> up);
  // Sends the reply once those nodes have heard all that they have been told so far, or are late.
  void reply_after(std::span<const NodeId> nodes, cluster::Waiter waiter, std::string body,
                   Time now);

  void send_due(const Member& self, uint32_t epoch, Time now, std::vector<Message>& out);
  void on_reply(uint32_t id);
  // One that says nothing, for the sake of its reply.
  Message probe(NodeId to) { return message(to, next_id(), {}); }

 private:
  struct Reply {
    cluster::Waiter waiter;  // Empty once it has been sent.
    std::string body;
    Time deadline;
    size_t awaited = 0;

    void send();
  };
  struct Letter {
    wire::Handover handover;  // Its times are counted from zero, and from the present when sent.
    size_t entries = 0;
    uint32_t id = 0;  // Once it has been sent.
    Time due{0};
    Duration patience{0};
    std::vector<std::shared_ptr<Reply>> replies;  // That await its answer.

    void close();
  };

  Letter& letter_with_room(NodeId to);
  uint32_t next_id() {
    return cluster::QueueService::kFirstId | static_cast<uint32_t>(2 * sent_++ + 1);
  }
  static Message message(NodeId to, uint32_t id, const wire::Handover& handover);

  std::map<NodeId, std::deque<Letter>> letters_;  // None of these is empty.
  std::deque<std::shared_ptr<Reply>> replies_;    // By deadline.
  uint64_t sent_ = 0;
};

}  // namespace leasehold::queue
