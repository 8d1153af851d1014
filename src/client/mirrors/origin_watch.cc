#include "client/mirrors/origin_watch.h"

#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "client/core/round.h"
#include "client/reads/detour.h"

namespace leasehold::client {
namespace {

struct SignsOfLife final : Conversation {
  bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override { awaited.erase(&reply.endpoint); }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  absl::flat_hash_set<const Endpoint*> awaited;
};

}  // namespace

// The pings of one long wait come ever more seldom, since all of a job's readers may share it.
bool OriginWatch::finds_detour(std::span<Piece* const> pieces) {
  const Time now = boot_time();
  const Duration patience = call_.core().hedging.after(now) * caution_;
  const Time since = progressed_at_;
  const Duration interval = std::max(patience, std::min(pinged_at_ - since, Hedging::kLongest));
  const std::shared_ptr<const Routes> routes = call_.core().router.current();
  if (now - std::max(since, pinged_at_) < interval || !routes || routes->map.copies < 2)
    return false;
  std::vector<RangeRead> gets;
  for (const Piece* piece : pieces) {
    if (!piece->key.empty() && (gets.empty() || gets.back().holding != &piece->origin()))
      gets.push_back({.holding = &piece->origin(), .key = piece->key});
  }
  if (!gets.empty()) leave_silent_nodes(gets, patience);
  pinged_at_ = boot_time();
  return has_detours_to_take();
}

void OriginWatch::leave_silent_nodes(std::span<const RangeRead> gets, Duration patience) {
  SignsOfLife pings;
  Round round(call_, pings);
  for (const RangeRead& get : gets) {
    if (pings.awaited.insert(&get.holding->endpoint).second) round.add(get.holding->endpoint, 0);
  }
  Driver driver(call_);
  round.begin(driver);
  driver.run(driver.looked_at() + patience);
  std::vector<const RangeRead*> stalled;
  for (const RangeRead& get : gets) {
    if (pings.awaited.contains(&get.holding->endpoint)) stalled.push_back(&get);
  }
  Detours found;
  found.find(call_, stalled, Detours::kLeastSearch + patience);
  driver.run([] { return true; });
  driver.pass_over_rest();
  for (const RangeRead* get : stalled) {
    if (!pings.awaited.contains(&get->holding->endpoint)) continue;
    Holding* const detour = found.of(*get);
    if (detour != nullptr) detours_.emplace_back(*detour);
    if (detour != nullptr || found.is_outdated(*get)) leaving_[get->holding] = detour;
  }
}

void OriginWatch::take_detours(std::vector<Piece*>& pieces) {
  std::erase_if(pieces, [&](Piece* piece) {
    const auto leaving = leaving_.find(&piece->origin());
    if (leaving == leaving_.end()) return false;
    if (leaving->second != nullptr) {
      piece->move_to(*leaving->second);
      return false;
    }
    piece->result = fail(Errc::kLeaseInvalid, "{} is silent, and the value has been replaced",
                         piece->origin().endpoint.address());
    return true;
  });
  leaving_.clear();
  caution_ *= 2;
  note_progress();
}

}  // namespace leasehold::client
