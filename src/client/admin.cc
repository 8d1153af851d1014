// The calls that are about nodes rather than keys: statistics, and operators' requests.
#include "base/error.h"
#include "client/core/admin_request.h"
#include "client/core/round.h"
#include "client/process.h"

namespace leasehold {
namespace {

using client::Call;

constexpr Duration kStatsTimeout = 2s;
// Each node's view of each member would grow with the square of their number.
constexpr size_t kMostViews = 64 * 64;

Result<std::string> text_of(Result<wire::Json> json) {
  LH_TRY(json);
  return std::move(json->text);
}

// Runs `attempt` on the current routes until it gives something other than kUnavailable.
template <typename Attempt>
auto persist(Call& call, Attempt attempt) -> decltype(attempt(std::declval<client::Routes>())) {
  for (;;) {
    call.core().router.refresh(call);
    const auto routes = call.core().router.routes(call);
    LH_TRY(routes);
    auto result = attempt(**routes);
    if (result.ok() || result.error().code != Errc::kUnavailable) return result;
    call.note(result.error());
    LH_TRY(call.pause());
  }
}

class StatsRound final : public client::Conversation {
 public:
  explicit StatsRound(bool patience_is_over) : patience_is_over_(patience_is_over) {}

  Result<std::vector<NodeStats>> run(Call& call, const client::Routes& routes) {
    const size_t members = routes.map.members.size();
    sample_gap_ = (members * members + kMostViews - 1) / kMostViews;
    ask_members(call, routes);
    if (answered_ && !sample_answered_) {
      sample_gap_ = 1;
      ask_members(call, routes);
    }
    if (answered_ && failure_.code == Errc::kUnavailable) return std::move(nodes_);
    return failure_.code == Errc::kUnavailable ? ask_seeds(call, routes) : failure_;
  }

 private:
  void ask_members(Call& call, const client::Routes& routes) {
    nodes_.clear();
    answered_ = false;
    client::Round round(call, *this);
    for (const Member& member : routes.map.members) {
      client::Endpoint& endpoint = *routes.endpoints[nodes_.size()];
      if (member.up)
        round.add(endpoint, nodes_.size(), routes.map.members.size() > 1 ? kStatsTimeout : kNever);
      nodes_.push_back(
          {endpoint.address(), fmt::format(R"({{"id":"{:016x}","address":"{}","up":false}})",
                                           member.id, endpoint.address())});
    }
    round.run();
  }

  bool is_in_sample(size_t member) const { return sample_gap_ <= 1 || member % sample_gap_ == 0; }

  // With no member up, the nodes that run may be waiting to become members, and can say for what.
  Result<std::vector<NodeStats>> ask_seeds(Call& call, const client::Routes& routes) {
    if (!patience_is_over_ || std::ranges::any_of(routes.map.members, &Member::up)) return failure_;
    sample_gap_ = 1;
    client::Round round(call, *this);
    for (client::Endpoint* seed : call.core().router.endpoints()) {
      if (seed->id() != 0) continue;
      const size_t place =
          std::ranges::find(nodes_, seed->address(), &NodeStats::address) - nodes_.begin();
      if (place == nodes_.size()) nodes_.push_back({seed->address(), ""});
      round.add(*seed, place, kStatsTimeout);
    }
    round.run();
    std::erase_if(nodes_, [](const NodeStats& node) { return node.json.empty(); });
    if (answered_) return std::move(nodes_);
    return failure_;
  }

  bool emit(size_t member, uint32_t id, client::Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::StatsRequest{is_in_sample(member)});
    return true;
  }
  void on_reply(size_t member, const client::Reply& reply) override {
    Result<std::string> json = text_of(reply.as_reply_to<wire::StatsRequest>());
    if (!json.ok()) return on_failure(member, json.error(), true);
    nodes_[member].json = std::move(*json);
    answered_ = true;
    sample_answered_ |= is_in_sample(member);
  }
  void on_failure(size_t /*member*/, const Error& error, bool /*sent*/) override {
    if (failure_.code == Errc::kUnavailable) failure_ = error;
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  bool patience_is_over_;  // For a member to come up.
  std::vector<NodeStats> nodes_;
  size_t sample_gap_ = 1;  // Between the nodes that are asked to list the members.
  bool answered_ = false;
  bool sample_answered_ = false;
  Error failure_{Errc::kUnavailable, "no member is up"};
};

class TransportRound final : public client::Conversation {
 public:
  Result<std::vector<NodeTransport>> run(Call& call, const client::Routes& routes) {
    client::Round round(call, *this);
    for (client::Endpoint* endpoint : routes.endpoints) {
      if (routes.map.members[nodes_.size()].up) round.add(*endpoint, nodes_.size(), kStatsTimeout);
      nodes_.push_back({.address = endpoint->address(), .reason = "the node is down"});
    }
    round.run();
    if (call.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
    return std::move(nodes_);
  }

 private:
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool emit(size_t /*member*/, uint32_t id, client::Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t member, const client::Reply& reply) override {
    NodeTransport& node = nodes_[member];
    node.reason = reply.endpoint.why_tcp();
    node.transport = node.reason.empty() ? Transport::kShm : Transport::kTcp;
  }
  void on_failure(size_t member, const Error& error, bool /*sent*/) override {
    nodes_[member].reason = error.message;
  }

  std::vector<NodeTransport> nodes_;
};

}  // namespace

Result<std::vector<NodeTransport>> Client::transports() const {
  Call call(*cores_->core());
  return persist(call,
                 [&](const client::Routes& routes) { return TransportRound().run(call, routes); });
}

Result<std::vector<NodeStats>> Client::stats() const {
  Call call(*cores_->core());
  const Time began = boot_time();
  return persist(call, [&](const client::Routes& routes) {
    return StatsRound(boot_time() - began >= kStatsTimeout).run(call, routes);
  });
}

Result<std::string> Client::admin(std::string_view request) const {
  if (request.size() > wire::kMaxRequest / 2)
    return Error{Errc::kInvalidArgument, "the request is over 64 KiB"};
  Call call(*cores_->core());
  client::AdminRequest sender(request);
  // A node that is listed as down may be the only one that can take a `forget`.
  return persist(call, [&](const client::Routes& routes) -> Result<std::string> {
    std::vector<client::Endpoint*> nodes = call.core().router.endpoints();
    const size_t member = call.random() % routes.endpoints.size();
    const bool usable =
        routes.map.members[member].up && !routes.endpoints[member]->suspect(boot_time());
    client::Endpoint& node =
        usable ? *routes.endpoints[member] : *nodes[call.random() % nodes.size()];
    return sender.send(call, node);
  });
}

}  // namespace leasehold
