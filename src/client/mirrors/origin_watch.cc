#include "client/mirrors/origin_watch.h"

#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "client/core/round.h"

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
  const Duration patience = call_.core().hedging.after(now);
  const Time since = progressed_at_;
  const Duration interval = std::clamp(pinged_at_ - since, patience, Hedging::kLongest);
  const std::shared_ptr<const Routes> routes = call_.core().router.current();
  if (now - std::max(since, pinged_at_) < interval || !routes || routes->map.copies < 2)
    return false;
  std::vector<const RangeRead*> gets;
  for (const Piece* piece : pieces) {
    const bool may_move = piece->get != nullptr && piece->get->holding == &piece->origin();
    if (may_move && (gets.empty() || gets.back() != piece->get)) gets.push_back(piece->get);
  }
  if (!gets.empty()) leave_silent_nodes(gets, patience);
  pinged_at_ = boot_time();
  return has_detours_to_take();
}

void OriginWatch::leave_silent_nodes(std::span<const RangeRead* const> gets, Duration patience) {
  SignsOfLife pings;
  Round round(call_, pings);
  for (const RangeRead* get : gets) {
    if (pings.awaited.insert(&get->holding->endpoint).second) round.add(get->holding->endpoint, 0);
  }
  const auto has_answered = [&](const RangeRead* get) {
    return !pings.awaited.contains(&get->holding->endpoint);
  };
  Driver driver(call_);
  round.begin(driver);
  driver.run(driver.looked_at() + patience);
  std::ranges::remove_copy_if(gets, std::back_inserter(leaving_), has_answered);
  detours_.find(call_, leaving_, Detours::kLeastSearch + patience);
  driver.run([] { return true; });
  std::erase_if(leaving_, [&](const RangeRead* get) {
    return has_answered(get) || !(detours_.of(*get) != nullptr || detours_.is_outdated(*get));
  });
  driver.pass_over_rest();
}

void OriginWatch::take_detours(std::vector<Piece*>& pieces) {
  const absl::flat_hash_set<const RangeRead*> leaving(leaving_.begin(), leaving_.end());
  for (const RangeRead* get : std::exchange(leaving_, {})) {
    if (Holding* const detour = detours_.of(*get)) pins_.emplace_back(*detour);
  }
  std::erase_if(pieces, [&](Piece* piece) {
    if (!leaving.contains(piece->get)) return false;
    Holding* const detour = detours_.of(*piece->get);
    if (detour != nullptr) {
      piece->move_to(*detour);
    } else {
      piece->result = fail(Errc::kLeaseInvalid, "{} is silent, and the value has been replaced",
                           piece->origin().endpoint.address());
    }
    return detour == nullptr;
  });
  note_progress();
}

}  // namespace leasehold::client
