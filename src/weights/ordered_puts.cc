#include "weights/ordered_puts.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/error.h"
#include "client/helpers.h"
#include "client/write.h"
#include "weights/set.h"

namespace leasehold::weights {
namespace {

using client::Call;
using client::Core;
using client::Routes;

constexpr size_t kOnTheirWay = 24;  // Enough to fill a link while each passes between its copies.
constexpr size_t kMostAtOnce = 96;
// A put that takes twice the usual makes way for the next. At twice that, it is made elsewhere too.
constexpr Duration kLeastLate = 250ms;
constexpr int kStrikes = 2;  // A node in so many such puts in a row is avoided.

class OrderedPuts {
 public:
  OrderedPuts(Core& core, std::span<const PutItem> items)
      : spares(items.size()),
        core_(core),
        items_(items),
        states_(items.size()),
        left_(items.size()) {}

  bool finished() const { return left_ == 0 || !result.ok(); }

  bool step() {
    if (finished()) return false;
    if (const std::optional<size_t> item = take()) {
      put(*item);
    } else {
      rpc::sleep(5ms);
    }
    return true;
  }

  Result<> result;
  std::vector<uint8_t> spares;

 private:
  struct State {
    uint32_t tried = 0;  // A bit for each of its keys.
    bool stored = false;
  };
  struct Attempt {
    size_t item;
    std::string key;
    Time begun;
    rpc::Task* task;
    bool hedged = false;
  };

  bool has_untried_key(size_t item) const {
    return !states_[item].stored && std::popcount(states_[item].tried) <= kSpareKeys;
  }

  std::optional<size_t> take() {
    while (!refused_.empty()) {
      const size_t item = refused_.back();
      refused_.pop_back();
      if (has_untried_key(item)) return item;
    }
    const Duration late = std::max(2 * usual_, kLeastLate);
    const Time now = boot_time();
    size_t on_time = 0;
    for (Attempt& attempt : attempts_) {
      on_time += now - attempt.begun < late ? 1 : 0;
      const bool stuck = now - attempt.begun > 2 * late && items_.size() - left_ >= kOnTheirWay;
      if (!stuck || std::exchange(attempt.hedged, true)) continue;
      for (const NodeId node : nodes_of(attempt.key)) ++strikes_[node];
      if (has_untried_key(attempt.item)) return attempt.item;
    }
    return on_time < kOnTheirWay && next_ < items_.size() ? std::optional(next_++) : std::nullopt;
  }

  std::vector<NodeId> nodes_of(std::string_view key) const {
    std::vector<NodeId> nodes;
    if (const std::shared_ptr<const Routes> routes = core_.router.current()) {
      for (const Copy& copy : routes->partition(routes->map.partition_of(hash_key(key))).chain)
        nodes.push_back(routes->map.members[copy.member].id);
    }
    return nodes;
  }

  // The first of the item's untried keys that is on no slow node, or else the first untried.
  uint8_t choose_key(size_t item) {
    std::optional<uint8_t> chosen;
    for (uint8_t i = 0; i <= kSpareKeys; ++i) {
      if ((states_[item].tried >> i & 1) != 0) continue;
      const bool sound =
          std::ranges::none_of(nodes_of(spare_key(items_[item].key, i)),
                               [&](NodeId node) { return strikes_[node] >= kStrikes; });
      if (!chosen || sound) chosen = i;
      if (sound) break;
    }
    states_[item].tried |= 1U << chosen.value_or(0);
    return chosen.value_or(0);
  }

  void put(size_t item) {
    const uint8_t spare = choose_key(item);
    const auto attempt = attempts_.insert(
        attempts_.end(),
        {item, spare_key(items_[item].key, spare), boot_time(), rpc::Task::current()});
    PutItem own = items_[item];
    own.key = attempt->key;
    const Maybe<Version> put = write_all(core_, client::WriteKind::kPut, {&own, 1})[0];
    if (put.ok() && !attempt->hedged) {
      usual_ += (boot_time() - attempt->begun - usual_) / 8;
      for (const NodeId node : nodes_of(attempt->key)) strikes_[node] = 0;
    }
    const bool timed_out = boot_time() - attempt->begun >= core_.options.timeout;
    attempts_.erase(attempt);
    if (states_[item].stored) return;
    // The nodes of another key may do better, and it does no harm if this put lands too.
    if (!put.ok() && (put.error().code == Errc::kFull || put.error().code == Errc::kUnavailable)) {
      const bool waited = put.error().code == Errc::kFull ? own.options.wait > 0s : timed_out;
      if (has_untried_key(item) && !waited) return refused_.push_back(item);
      if (std::ranges::find(attempts_, item, &Attempt::item) != attempts_.end()) return;
    }
    if (put.ok()) {
      states_[item].stored = true;
      spares[item] = spare;
      --left_;
    } else if (result.ok()) {
      result = put.error();
    }
    for (const Attempt& other : attempts_) {
      if (other.item == item || !result.ok()) other.task->interrupt();
    }
  }

  Core& core_;
  std::span<const PutItem> items_;
  std::vector<State> states_;
  size_t left_;
  size_t next_ = 0;
  std::list<Attempt> attempts_;
  std::vector<size_t> refused_;
  Duration usual_ = 200ms;
  absl::flat_hash_map<NodeId, int> strikes_;
};

}  // namespace

Result<std::vector<uint8_t>> put_in_order(Core& core, std::span<const PutItem> items) {
  Call call(core);
  OrderedPuts puts(core, items);
  // A helper whose put is overtaken ends there, so they can run out.
  while (!puts.finished()) {
    LH_TRY(run_helpers(call, std::min(items.size(), kMostAtOnce),
                       [&](Call& /*own*/) { return puts.step(); }));
  }
  LH_TRY(puts.result);
  return std::move(puts.spares);
}

}  // namespace leasehold::weights
