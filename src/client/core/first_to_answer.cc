#include "client/core/first_to_answer.h"

#include "client/core/race.h"

namespace leasehold::client {
namespace {

// With a rack in five silent, all of them are once in 600 times.
constexpr size_t kMostPinged = 4;

class PingContest final : public Contest {
 public:
  PingContest(Call& call, std::vector<Endpoint*> nodes) : call_(call), nodes_(std::move(nodes)) {}

  Endpoint* run() {
    Race race(call_, *this);
    race.add(*nodes_[0], 0, kNever);
    race.run();
    return winner_;
  }

 private:
  Endpoint* next_node(size_t /*item*/) override {
    if (pinged_ == std::min(nodes_.size(), kMostPinged)) return nullptr;
    std::swap(nodes_[pinged_], nodes_[pinged_ + call_.random() % (nodes_.size() - pinged_)]);
    return nodes_[pinged_++];
  }
  bool emit(size_t item, uint32_t id, Stream& stream) override {
    emit_again(item, id, stream);
    return true;
  }
  void emit_again(size_t /*item*/, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
  }
  void on_reply(size_t item, const Reply& reply) override { accept(item, reply); }
  bool accept(size_t /*item*/, const Reply& reply) override {
    winner_ = &reply.endpoint;
    return true;
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  Call& call_;
  std::vector<Endpoint*> nodes_;
  size_t pinged_ = 1;
  Endpoint* winner_ = nullptr;
};

}  // namespace

Endpoint* first_to_answer(Call& call, std::vector<Endpoint*> nodes) {
  return PingContest(call, std::move(nodes)).run();
}

}  // namespace leasehold::client
