#include "client/writes/vigil.h"

#include "base/probe.h"
#include "client/placement/placement.h"
#include "rpc/connection.h"
#include "wire/socket.h"

namespace leasehold::client {
namespace {

constexpr size_t kWitnesses = 2;
constexpr int kQuickerBy =
    2;  // Than the time that the chain is given, for an answer to be recent or quick.
// Where each node answers, but a head does not hear its next copy, the way between them may be cut.
// It may also be slow, and a value is answered only once all of it, or of a piece, has come.
constexpr int kTestsOfALink = 4;
constexpr Duration kSlowestMiB = 40ms;
constexpr uint64_t kLargestUnanswered = 4 * kMiB;

uint64_t bytes_on_their_way(const rpc::Flow& flow) {
  const Stream& stream = *flow.stream;
  return stream.state == Stream::State::kOpen && !stream.segment
             ? wire::unacknowledged(stream.connection.channel().fd())
             : 0;
}

}  // namespace

std::vector<Witness> choose_witnesses(std::span<const Chain> all, const Chain& doubted,
                                      size_t random, absl::FunctionRef<bool(uint16_t)> is_avoided) {
  MemberList passed(doubted.members.begin(), doubted.members.end());
  std::vector<Witness> witnesses;
  for (size_t place = 0; place < doubted.members.size() && witnesses.empty(); ++place) {
    for (size_t i = 0; i < all.size() && witnesses.size() < kWitnesses; ++i) {
      const Chain& other = all[(random + i) % all.size()];
      const uint16_t member = other.members[std::min(place, other.members.size() - 1)];
      if (std::ranges::count(passed, member) > 0 || is_avoided(member)) continue;
      passed.push_back(member);
      witnesses.push_back({&other, member});
    }
  }
  return witnesses;
}

Vigil::Finding Vigil::look(const rpc::Flow& flow, Duration silence) {
  const Chain* const chain = chain_awaited_at(flow.endpoint);
  if (chain == nullptr || boot_time() < cleared_until_[flow.endpoint]) return Finding::kUnclear;
  if (std::ranges::find_first_of(chain->nodes, silent_) != chain->nodes.end())
    return Finding::kSilent;
  const Finding found = test(*chain, flow, silence);
  if (found == Finding::kSilent) return found;
  LH_PROBE("placed.only_loaded");
  cleared_until_[flow.endpoint] = boot_time() + std::max(patience_, silence / 4);
  return found;
}

NodeSet Vigil::to_blame(const NodeSet& chain) const {
  const auto* const node = std::ranges::find_first_of(chain, silent_);
  return node != chain.end() ? NodeSet{*node} : chain;
}

// A later copy is awaited only while the put asks for room.
const Chain* Vigil::chain_awaited_at(const Endpoint* node) const {
  const auto is_it = [&](uint16_t member) { return chains_.routes().endpoints[member] == node; };
  auto found = std::ranges::find_if(used_, is_it, &Chain::head);
  if (found == used_.end()) {
    found = std::ranges::find_if(
        used_, [&](const Chain* chain) { return std::ranges::any_of(chain->members, is_it); });
  }
  return found != used_.end() ? *found : nullptr;
}

std::vector<size_t> Vigil::add_witnesses(Canvass& canvass, const Chain& chain) {
  const Avoided& avoided = call_.core().part<Placement>().avoided;
  const auto is_avoided = [&](uint16_t member) {
    return avoided.has({chains_.routes().map.members[member].id}, boot_time());
  };
  std::vector<size_t> numbers;
  for (const Witness& each : choose_witnesses(chains_.all(), chain, call_.random(), is_avoided))
    numbers.push_back(canvass.add(*each.chain, {&each.member, 1}));
  return numbers;
}

Vigil::Finding Vigil::test(const Chain& chain, const rpc::Flow& flow, Duration silence) {
  Canvass canvass(call_, chains_.routes(), prefix_, 0);
  const size_t nodes = chain.members.size();
  canvass.add(chain, chain.members);
  const std::vector<size_t> witnesses = add_witnesses(canvass, chain);
  // A head knows better than a new client how long its next copy takes.
  const auto hears_next = [&](size_t i) {
    return canvass[i] &&
           canvass[i]->node.unheard <
               std::max<Duration>(patience_ / kQuickerBy, canvass[i]->node.outlook.wait);
  };
  // The first node that has neither answered nor been heard by the one before it.
  const auto first_missing = [&] {
    size_t i = 0;
    while (i < nodes && (canvass[i] || (i > 0 && hears_next(i - 1)))) ++i;
    return i;
  };
  const Time moved_at = flow.moved_at;
  const auto has_moved = [&] { return flow.moved_at != moved_at || flow.failure.has_value(); };
  const uint64_t on_their_way = bytes_on_their_way(flow);
  const Duration time = std::max(patience_, silence / 2);
  canvass.run(time, [&] { return has_moved() || (hears_next(0) && first_missing() == nodes); });
  if (call_.core().inherited() || has_moved()) return Finding::kUnclear;
  if (bytes_on_their_way(flow) < on_their_way || (hears_next(0) && first_missing() == nodes))
    return Finding::kMoving;
  const auto was_quick = [&](size_t i) {
    return canvass[i] && canvass[i]->took < time / kQuickerBy;
  };
  if (std::ranges::none_of(witnesses, was_quick)) return Finding::kUnclear;
  if (const size_t missing = first_missing(); missing < nodes) {
    silent_.push_back(chains_.routes().map.members[chain.members[missing]].id);
    return Finding::kSilent;
  }
  const auto kib = static_cast<int64_t>(std::min(load_.largest, kLargestUnanswered) / kKiB);
  const bool is_cut = nodes > 1 && std::min<Duration>(silence, canvass[0]->node.unheard) >=
                                       kTestsOfALink * patience_ + kSlowestMiB * kib / 1024;
  return is_cut ? Finding::kSilent : Finding::kUnclear;
}

}  // namespace leasehold::client
