#include "client/reads/lost_grants.h"

#include "client/core/round.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostLostOfANode = 32'768;
constexpr Duration kLongestNaming = 2s;
constexpr Duration kNameAgainAfter = 250ms;

class Naming final : public Conversation {
 public:
  explicit Naming(std::vector<LostGrants::Lookup>& lookups) : lookups_(lookups) {}

  // Leaves those that had no answer.
  void run(Core& core, Endpoint& node) {
    Call call = Call::in_background(core, kLongestNaming);
    Round round(call, *this);
    for (size_t i = 0; i < lookups_.size(); ++i) round.add(node, i);
    round.run();
    std::erase_if(lookups_, [](const LostGrants::Lookup& each) { return each.unanswered == 0; });
  }

 private:
  bool emit(size_t i, uint32_t id, Stream& stream) override {
    const LostGrants::Lookup& lost = lookups_[i];
    wire::append_request(stream.out.text(), id,
                         wire::Contains{lost.key, {.id = lost.id, .unanswered = lost.unanswered}});
    return true;
  }
  void on_reply(size_t i, const Reply& /*reply*/) override { lookups_[i].unanswered = 0; }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  std::vector<LostGrants::Lookup>& lookups_;
};

}  // namespace

void LostGrants::add(Endpoint& node, Lookup lookup) {
  const Lock lock(mutex_);
  const auto [entry, is_new] = by_node_.try_emplace(&node);
  if (is_new) new_nodes_.push_back(&node);
  if (entry->second.size() < kMostLostOfANode) entry->second.push_back(std::move(lookup));
}

std::vector<Endpoint*> LostGrants::take_new_nodes() {
  const Lock lock(mutex_);
  return std::exchange(new_nodes_, {});
}

void LostGrants::name_all(Core& core, Endpoint& node) {
  for (std::vector<Lookup> window; !rpc::Task::current()->interrupted();) {
    if (window.empty()) window = take_window(node);
    if (window.empty()) return;
    // Every client may have some for a node that has died.
    const std::shared_ptr<const Routes> routes = core.router.current();
    if (routes->map.cluster == 0 || routes->lists(node, node.incarnation()))
      Naming(window).run(core, node);
    const Time oldest = boot_time() - node.releases_matter_for();
    std::erase_if(window, [&](const Lookup& each) { return each.lost_at < oldest; });
    if (!window.empty()) rpc::sleep(kNameAgainAfter);
  }
}

std::vector<LostGrants::Lookup> LostGrants::take_window(Endpoint& node) {
  const Lock lock(mutex_);
  std::deque<Lookup>& lost = by_node_[&node];
  std::vector<Lookup> window;
  for (; !lost.empty() && window.size() < kWindow; lost.pop_front())
    window.push_back(std::move(lost.front()));
  if (window.empty()) by_node_.erase(&node);
  return window;
}

}  // namespace leasehold::client
