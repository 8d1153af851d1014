#include "client/key_wait.h"

#include "base/error.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr Duration kLongRound = 1s;
constexpr Duration kShortRound = 20ms;
constexpr Duration kShortRoundForEachKey = 200us;  // Each round costs a lookup and a watch of it.
constexpr Duration kWatchTimeout = 1s;

struct Watches final : Conversation {
  bool emit(size_t index, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Watch{keys[index], wait});
    return true;
  }
  void on_reply(size_t /*index*/, const Reply& reply) override {
    ++answered;
    appeared |= reply.status == Status::kOk;
    failed |= reply.status != Status::kOk && reply.status != Status::kAbsent;
  }
  void on_failure(size_t /*index*/, const Error& /*error*/, bool /*sent*/) override {
    failed = true;
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool parked() const override { return true; }
  bool satisfied() const override { return ends_early && appeared; }

  Keys keys;
  Duration wait{};
  bool ends_early = false;
  size_t answered = 0;
  bool appeared = false;
  bool failed = false;
};

}  // namespace

Result<> KeyWait::wait_for(std::span<const size_t> missing) {
  const Time now = boot_time();
  Watches watches;
  watches.keys = keys_;
  watches.ends_early = now >= watched_until_ && missing.size() <= kWindow;
  const Duration brief = kShortRound + kShortRoundForEachKey * std::ssize(missing);
  watches.wait = std::clamp<Duration>(
      until_ - now, 0s, watches.ends_early ? kLongRound : std::min(brief, kLongRound));
  const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
  LH_TRY(routes);
  Round round(call_, watches);
  for (const size_t index : missing.first(std::min(missing.size(), kWindow))) {
    // The head is the last to publish, so once it has the key, every copy does.
    const std::vector<Copy>& chain =
        (*routes)->partition((*routes)->map.partition_of(hash_key(keys_[index]))).chain;
    watches.failed |= chain.empty();
    if (!chain.empty())
      round.add(*(*routes)->endpoints[chain[0].member], index, watches.wait + kWatchTimeout);
  }
  round.run();
  if (watches.satisfied() && watches.answered < missing.size()) watched_until_ = now + watches.wait;
  return watches.failed ? call_.pause() : Result<>();
}

}  // namespace leasehold::client
