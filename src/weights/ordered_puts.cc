#include "weights/ordered_puts.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/error.h"
#include "base/trial.h"
#include "client/helpers.h"
#include "client/write.h"
#include "weights/set.h"
#include "wire/socket.h"

namespace leasehold::weights {
namespace {

using client::Call;
using client::Core;
using client::Routes;

constexpr size_t kOnTheirWay = 24;  // Enough to fill a link while each passes between its copies.
constexpr size_t kMostAtOnce = 96;
// A put that takes twice the usual makes way for the next. At twice that, it is made elsewhere too.
constexpr Duration kLeastLate = 250ms;
// The nodes of a late put are avoided, as a pair, for this many times as long as it is late. A
// node alone cannot be judged: a slow one is quick with a few puts, and its partners share its guilt.
constexpr int kAvoidedFor = 10;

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
      rpc::sleep(LH_SETTING("LH_PACE_MBIT", 0) > 0 ? 1ms * static_cast<int>(1 + core_.next_write_id() % 9) : 5ms);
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
  struct Choice {
    uint8_t spare = 0;
    uint64_t chain = 0;
    Time avoided_until{0};
  };
  struct Attempt {
    size_t item;
    uint64_t chain;
    Time begun;
    rpc::Task* task;
    int looks = 0;  // For other nodes to put it on.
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
      const Duration age = now - attempt.begun;
      if (age < late) {
        ++on_time;
        continue;
      }
      Time& until = avoided_until_[attempt.chain];
      until = std::max(until, now + kAvoidedFor * (age - late));
      if (attempt.hedged || age < (2 + attempt.looks) * late || items_.size() - left_ < kOnTheirWay)
        continue;
      ++attempt.looks;
      attempt.hedged =
          has_untried_key(attempt.item) && choose_key(attempt.item, now).avoided_until < until;
      if (attempt.hedged) return attempt.item;
    }
    const double mbit = LH_SETTING("LH_PACE_MBIT", 0);
    if (mbit > 0 && next_ * items_[0].size() * 8.0 / mbit * 1us > now - began_) return std::nullopt;
    return on_time < LH_SETTING("LH_PUTS", kOnTheirWay) && next_ < items_.size() ? std::optional(next_++) : std::nullopt;
  }

  // Stands for the nodes that hold the key, in any order.
  uint64_t chain_of(std::string_view key) const {
    uint64_t chain = 0;
    if (const std::shared_ptr<const Routes> routes = core_.router.current()) {
      for (const Copy& copy : routes->partition(routes->map.partition_of(hash_key(key))).chain)
        chain ^= routes->map.members[copy.member].id;
    }
    return chain;
  }

  // Of the item's untried keys, the first of those whose nodes are avoided for the least time.
  Choice choose_key(size_t item, Time now) const {
    Choice best{.avoided_until = kNever};
    for (uint8_t i = 0; i <= kSpareKeys && best.avoided_until > now; ++i) {
      if ((states_[item].tried >> i & 1) != 0) continue;
      const uint64_t chain = chain_of(spare_key(items_[item].key, i));
      const auto avoided = avoided_until_.find(chain);
      const Time until = avoided != avoided_until_.end() ? avoided->second : now;
      if (until < best.avoided_until) best = {i, chain, until};
    }
    return best;
  }

  void put(size_t item) {
    const auto [spare, chain, avoided_until] = choose_key(item, boot_time());
    states_[item].tried |= 1U << spare;
    const std::string key = spare_key(items_[item].key, spare);
    const auto attempt =
        attempts_.insert(attempts_.end(), {item, chain, boot_time(), rpc::Task::current()});
    PutItem own = items_[item];
    own.key = key;
    const Maybe<Version> put = write_all(core_, client::WriteKind::kPut, {&own, 1})[0];
    if (!put.ok() || attempt->hedged || item % 64 == 0)
      LH_TRACE("put {}~{} took {} ms, usual {} ms, {} at once: {}", item, spare, (boot_time() - attempt->begun) / 1ms, usual_ / 1ms, attempts_.size(), put.ok() ? "" : put.error().message);
    if (put.ok() && !attempt->hedged) usual_ += (boot_time() - attempt->begun - usual_) / 8;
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
  Time began_ = boot_time();
  std::list<Attempt> attempts_;
  std::vector<size_t> refused_;
  Duration usual_ = 200ms;
  absl::flat_hash_map<uint64_t, Time> avoided_until_;
};

}  // namespace

Result<std::vector<uint8_t>> put_in_order(Core& core, std::span<const PutItem> items) {
  Call call(core);
  wire::process_is_bulk = true;
  OrderedPuts puts(core, items);
  // A helper whose put is overtaken ends there, so they can run out.
  while (!puts.finished()) {
    LH_TRY(run_helpers(call, std::min(items.size(), kMostAtOnce),
                       [&](Call& /*own*/) { return puts.step(); }));
  }
  LH_TRACE("puts done");
  LH_TRY(puts.result);
  return std::move(puts.spares);
}

}  // namespace leasehold::weights
