#include "weights/parents.h"

#include "base/knob.h"
#include "rpc/executor.h"

namespace leasehold::weights {
namespace {

using client::Call;
using client::Endpoint;
using client::Routes;

// Enough to hide round trips. With more, a burst of shards would end together at every level, and
// not follow each other down the tree.
constexpr size_t kReadsAtOnce = 3;
constexpr Duration kLongestAwait = 250ms;
constexpr Duration kAnswerTime = 200ms;
constexpr Duration kLeastReadTime = 600ms;
constexpr Duration kLeftAlone = 2s;

struct RollCall final : client::Conversation {
  explicit RollCall(const wire::PieceId& roll) : roll(roll) {}

  bool emit(size_t /*member*/, uint32_t id, client::Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::FindMirror{roll});
    return true;
  }
  void on_reply(size_t member, const client::Reply& reply) override {
    if (reply.status == wire::Status::kBusy) present.push_back(member);
  }
  void on_failure(size_t /*member*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  const wire::PieceId& roll;
  std::vector<size_t> present;
};

// Such a node has the object, and no mirror of it.
bool has_copy(const Routes& routes, const Endpoint* node, std::string_view key) {
  return std::ranges::any_of(
      routes.partition(routes.map.partition_of(hash_key(key))).chain,
      [&](const Copy& copy) { return routes.endpoints[copy.member] == node; });
}

}  // namespace

void Parents::find(Call& call, const Endpoint& home, const wire::PieceId& roll) {
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  RollCall roll_call(roll);
  client::Round round(call, roll_call);
  for (size_t i = 0; i < routes->endpoints.size(); ++i) {
    if (routes->map.members[i].up) round.add(*routes->endpoints[i], i, 1s);
  }
  round.run();
  std::vector<Endpoint*> hosts;
  for (const size_t member : roll_call.present) hosts.push_back(routes->endpoints[member]);
  std::ranges::sort(hosts, {}, &Endpoint::id);
  // Each tree is a heap. The second is in the opposite order, so its inner hosts are the first's
  // leaves.
  for (Parent& parent : parents_) {
    const size_t place = std::ranges::find(hosts, &home) - hosts.begin();
    if (place > 0 && place < hosts.size()) parent.node = hosts[(place - 1) / 2];
    std::ranges::reverse(hosts);
  }
  if (knob("trace", 0)) fmt::print(stderr, "roll {}\n", hosts.size());
}

bool Parents::read(Call& call, size_t shard, client::Piece& piece, MutableBytes bytes, Time until) {
  Parent& parent = parents_[shard % parents_.size()];
  if (!parent.usable(boot_time()) ||
      has_copy(*call.core().router.current(), parent.node, piece.origin().key))
    return false;
  const std::shared_ptr<client::Holding> mirror = parent.await(call, piece, until);
  bool read = mirror && parent.take_turn(call, shard, until);
  if (read) {
    Call brief = call.briefly(std::max(until - boot_time(), kLeastReadTime));
    read = read_range(brief, *mirror, bytes).ok();
    --parent.reading;
    parent.wake_next();
  }
  if (!read && parent.usable(boot_time()) && ++misses >= knob("misses", 1)) parent.late_at = boot_time(), misses = 0;
  if (read) ++fed, misses = 0;
  return read;
}

bool Parents::Parent::usable(Time now) const {
  return node != nullptr && now - late_at >= knob("alone", kLeftAlone / 1ms) * 1ms && !node->suspect(now);
}

std::shared_ptr<client::Holding> Parents::Parent::await(Call& call, client::Piece& piece,
                                                        Time until) const {
  for (Time now; (now = boot_time()) < until && usable(now);) {
    const Duration wait = std::min(until - now, kLongestAwait);
    const wire::AwaitMirror request{piece.id(), wait};
    if (consult(call, *node, request, wait + kAnswerTime).status == wire::Status::kInvalid) break;
    Call brief = call.briefly(kLeastReadTime);
    if (auto mirror = find_remote_mirror(brief, *node, piece)) return mirror;
  }
  return nullptr;
}

bool Parents::Parent::take_turn(Call& call, size_t shard, Time until) {
  const auto own = queue.emplace(shard, rpc::Task::current()).first;
  const auto my_turn = [&] { return reading < size_t(knob("lanes", kReadsAtOnce)) && own == queue.begin(); };
  for (Time now; !my_turn() && (now = boot_time()) < until && !call.interrupted(now);)
    own->second->park(until);
  const bool taken = my_turn();
  reading += taken ? 1 : 0;
  queue.erase(own);
  wake_next();
  return taken;
}

void Parents::Parent::wake_next() {
  if (!queue.empty()) queue.begin()->second->unpark();
}

}  // namespace leasehold::weights
