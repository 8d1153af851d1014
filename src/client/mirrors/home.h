// This host's node, as the janitor of its readers' mirrors.
#pragma once

#include "client/core/round.h"
#include "client/mirrors/piece.h"

namespace leasehold::client {

// What a node has of one piece.
struct Mirror {
  wire::Status status = wire::Status::kInvalid;  // As for wire::FindMirror.
  std::shared_ptr<Holding> holding;
};

class Home {
 public:
  // Empty if the object is not worth mirroring here, or the host has no node that has been sound
  // `since` then.
  static std::optional<Home> of(const Routes& routes, const Holding& origin, Time since);

  NodeId id() const { return id_; }
  uint64_t memory() const { return memory_; }

  // Leases those of the pieces' mirrors that are here.
  std::vector<Mirror> find(Call& call, std::span<Piece* const> pieces) const;
  // The same for one. After kAbsent, the caller must fill() it or give_up().
  Mirror find_or_claim(Call& call, Piece& piece) const;
  // Returns when another reader's claim has ended, or after a while.
  void await(Call& call, const Piece& piece) const;
  bool fill(Call& call, const Piece& piece, Bytes bytes) const;
  void give_up(Call& call, const Piece& piece) const;

 private:
  Home(Endpoint& node, const Member& member)
      : node_(&node), id_(member.id), memory_(member.memory) {}

  Endpoint* node_;
  NodeId id_;
  uint64_t memory_;
};

template <typename Request>
struct Advice {
  wire::Status status = wire::Status::kInvalid;
  wire::ReplyTo<Request> body;  // With kOk.
};

// Sends a request that does no harm if it is lost or late.
template <typename Request>
Advice<Request> consult(Call& call, Endpoint& node, const Request& request,
                        Duration silence_timeout) {
  struct Question final : Conversation {
    explicit Question(const Request& request) : request(request) {}
    bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
      wire::append_request(stream.out.text(), id, request);
      return true;
    }
    void on_reply(size_t /*item*/, const Reply& reply) override {
      if (reply.status != wire::Status::kOk || wire::decode(reply.body, advice.body))
        advice.status = reply.status;
    }
    void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
    rpc::Effect effect() const override { return rpc::Effect::kNone; }
    bool parked() const override { return true; }

    const Request& request;
    Advice<Request> advice;
  } question(request);
  Round round(call, question);
  round.add(node, 0, silence_timeout);
  round.run();
  return question.advice;
}

// Leases the piece's mirror on another host, or gives null.
std::shared_ptr<Holding> find_remote_mirror(Call& call, Endpoint& node, Piece& piece);

}  // namespace leasehold::client
