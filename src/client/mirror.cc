#include "client/mirror.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/lookup.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr uint64_t kSmallest = 4 * kMiB;
// Too small for a read to look for a mirror, and large enough for it to use two streams.
constexpr uint64_t kFillSlice = 2 * kMiB;
constexpr uint64_t kLeastShare = 8;  // A read of under an eighth is not worth fetching the rest.
constexpr Duration kOwnNodePatience = 5s;
constexpr Duration kWatch = 250ms;
constexpr Duration kLongestWait = 5min;   // For readers that are fetching, however slowly.
constexpr Duration kFeederPatience = 1s;  // For each answer or slice. Well within a claim's time.
constexpr uint64_t kSlowestFeedPerMs = 32 * kKiB;

// This host's node.
struct Home {
  Endpoint& node;
  NodeId id;
  const Routes& routes;
};

std::optional<Home> home_for(const Routes& routes, const Holding& origin) {
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    Endpoint* endpoint = routes.endpoints[i];
    if (routes.on_this_host[i] && routes.map.members[i].up && endpoint != &origin.endpoint &&
        !endpoint->suspect(boot_time()) && origin.grant.size <= routes.map.members[i].memory / 4) {
      return Home{*endpoint, routes.map.members[i].id, routes};
    }
  }
  return std::nullopt;
}

bool same_bytes(const wire::Grant& one, const wire::Grant& other) {
  return one.size == other.size && one.checksums == other.checksums;
}

struct Probe final : Conversation {
  enum class Reach : uint8_t { kSharedMemory, kAny };

  Probe(Call& call, const Holding& origin, Reach reach)
      : call(call), origin(origin), reach(reach) {}

  // By TCP, this host's mirror is no nearer than the object.
  bool usable(const Lane& lane) const { return lane.segment || reach == Reach::kAny; }

  bool emit(size_t /*item*/, uint32_t id, Lane& lane) override {
    const wire::Lookup lookup{.key = origin.key, .mirror = origin.grant.version};
    usable(lane) ? wire::append_request(lane.out.text(), id, lookup)
                 : wire::append_request(lane.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override {
    if (!usable(reply.lane)) return;
    status = reply.status;
    if (status == Status::kOk) mirror = hold(call, reply, asked_at);
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}

  Call& call;
  const Holding& origin;
  Reach reach;
  Time asked_at = boot_time();
  Status status = Status::kInvalid;
  std::shared_ptr<Holding> mirror;
};

// Streams the object from its feeder, or else its node, into the mirror, a verified slice at a
// time. After a failed slice it sends a wrong digest, which makes the node drop the value.
struct Fill final : Conversation {
  Fill(Call& call, Holding& origin, uint64_t write_id)
      : call(call), origin(origin), write_id(write_id) {}

  bool emit(size_t /*item*/, uint32_t id, Lane& lane) override {
    if (offset == 0) {
      buffer.resize(2 * kFillSlice);
      wire::append_request(lane.out.text(), id,
                           wire::Write{.origin = wire::Origin::kMirror,
                                       .id = write_id,
                                       .key = origin.key,
                                       .size = origin.grant.size,
                                       .target = origin.grant.version});
    }
    // The queue may still hold the end of the last slice.
    const MutableBytes half = MutableBytes(buffer).subspan(
        offset / kFillSlice % 2 * kFillSlice, std::min(kFillSlice, origin.grant.size - offset));
    if (feeder) {
      Call brief = call.briefly(kFeederPatience);
      if (!read_slice(brief, *feeder, half).ok()) feeder.reset();
    }
    if (!feeder && fetched.ok()) fetched = read_slice(call, origin, half);
    lane.out.borrow(half);
    offset += half.size();
    if (offset < origin.grant.size) return false;
    wire::Encoder{lane.out.text()}(digest_of(origin.grant.checksums) + (fetched.ok() ? 0 : 1));
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override {
    stored = reply.status == Status::kOk;
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}

  Result<> read_slice(Call& within, Holding& source, MutableBytes into) const {
    RangeRead slice{&source, into, offset};
    read_all(within, {&slice, 1});
    return slice.result;
  }

  Call& call;
  Holding& origin;
  std::shared_ptr<Holding> feeder;
  uint64_t write_id;
  std::vector<std::byte> buffer;
  uint64_t offset = 0;
  Result<> fetched;
  bool stored = false;
};

void converse(Call& call, Endpoint& node, Conversation& conversation) {
  Round round(call, conversation);
  round.add(node, 0, kOwnNodePatience);
  round.run();
}

void give_up_claim(Call& call, Endpoint& node, const Holding& origin) {
  Call brief = call.briefly(kWatch);
  (void)ask(brief, node,
            wire::Write{.kind = wire::WriteKind::kRemove,
                        .origin = wire::Origin::kMirror,
                        .key = origin.key,
                        .target = origin.grant.version});
}

// Whose mirror the object's node has chosen to feed this host's.
wire::Feeder enlist(Call& call, const Home& home, const Holding& origin) {
  Call brief = call.briefly(kFeederPatience);
  const Result<std::string> body =
      ask(brief, origin.endpoint, wire::Enlist{origin.key, origin.grant.version, home.id});
  wire::Feeder feeder;
  return body.ok() && wire::decode(*body, feeder) ? feeder : wire::Feeder{};
}

Endpoint* sound_node(const Routes& routes, NodeId id) {
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    const Member& member = routes.map.members[i];
    if (member.id == id && member.up && !routes.endpoints[i]->suspect(boot_time()))
      return routes.endpoints[i];
  }
  return nullptr;
}

// Another host's mirror to copy, or null. One that is still arriving is waited for, and for longer
// the deeper it lies, so that only the hosts just below a slow one turn to the object's node.
std::shared_ptr<Holding> find_feeder(Call& call, const Home& home, const Holding& origin) {
  const wire::Feeder feeder = enlist(call, home, origin);
  Endpoint* node = sound_node(home.routes, feeder.node);
  const Version version = origin.grant.version;
  const Duration one_level = kFeederPatience + origin.grant.size / kSlowestFeedPerMs * 1ms;
  const Time until = boot_time() + feeder.depth * one_level;
  while (node != nullptr && boot_time() < until) {
    Call brief = call.briefly(kFeederPatience);
    if (!ask(brief, home.node, wire::Enlist{origin.key, version, home.id}).ok()) break;
    Probe probe(brief, origin, Probe::Reach::kAny);
    converse(brief, *node, probe);
    if (probe.mirror && same_bytes(probe.mirror->grant, origin.grant)) return probe.mirror;
    if (probe.status == Status::kAbsent) give_up_claim(call, *node, origin);
    if (probe.status != Status::kBusy) break;
    (void)ask(brief, *node, wire::Watch{origin.key, kWatch, version});
  }
  return nullptr;
}

enum class Step : uint8_t {
  kSettled,  // The read has its result.
  kDirect,   // It must go to the lease's own node.
  kWaiting,  // Another reader is fetching the mirror.
};

Step read_mirror(Call& call, Holding& mirror, RangeRead& read) {
  if (!same_bytes(mirror.grant, read.holding->grant)) return Step::kDirect;
  RangeRead local{&mirror, read.buffer, read.offset};
  read_all(call, {&local, 1});
  if (!local.result.ok()) return Step::kDirect;
  read.result = read.holding->check(boot_time());
  return Step::kSettled;
}

// It fills a mirror once at most, since a node that is short of room may evict it at once.
Step try_mirror(Call& call, const Home& home, RangeRead& read) {
  Endpoint& node = home.node;
  Holding& origin = *read.holding;
  for (bool may_fill = read.buffer.size() >= origin.grant.size / kLeastShare;; may_fill = false) {
    Probe probe(call, origin, Probe::Reach::kSharedMemory);
    converse(call, node, probe);
    if (probe.mirror) return read_mirror(call, *probe.mirror, read);
    if (probe.status == Status::kBusy && may_fill) return Step::kWaiting;
    if (probe.status != Status::kAbsent) return Step::kDirect;

    Fill fill(call, origin, call.core().next_write_id());
    if (may_fill && ask(call, node, wire::Reserve{fill.write_id, origin.grant.size}).ok()) {
      fill.feeder = find_feeder(call, home, origin);
      converse(call, node, fill);
    }
    if (fill.stored) continue;
    give_up_claim(call, node, origin);
    read.result = fill.fetched;
    return fill.fetched.ok() ? Step::kDirect : Step::kSettled;
  }
}

}  // namespace

// An object with `reads` is for a known few, and a mirror would outlive it.
bool worth_mirroring(const Holding& holding) {
  return !holding.segment && holding.grant.size >= kSmallest && !holding.grant.counted;
}

// A reader passes over what others are fetching, so that a host's readers share out a batch.
void read_from_mirrors(Call& call, ReadList& reads) {
  const auto mirrored = std::stable_partition(reads.begin(), reads.end(), [&](RangeRead* read) {
    return read->holding->key.empty() || read->buffer.size() < kSmallest ||
           &read->holding->core != &call.core();
  });
  ReadList waiting(mirrored, reads.end());
  reads.erase(mirrored, reads.end());
  for (const Time until = boot_time() + kLongestWait; !waiting.empty();) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    Endpoint* node = nullptr;
    for (RangeRead* read : std::exchange(waiting, {})) {
      const Holding& origin = *read->holding;
      // Readers would otherwise take turns at waiting for a node that has left.
      const bool hopeful = routes.ok() && boot_time() < until &&
                           (*routes)->lists(origin.endpoint, origin.incarnation);
      const std::optional<Home> home = hopeful ? home_for(**routes, origin) : std::nullopt;
      const Step step = home ? try_mirror(call, *home, *read) : Step::kDirect;
      if (step == Step::kDirect) reads.push_back(read);
      if (step != Step::kWaiting) continue;
      waiting.push_back(read);
      node = &home->node;
    }
    if (node == nullptr) break;
    const Holding& last = *waiting.back()->holding;
    (void)ask(call, *node, wire::Watch{last.key, kWatch, last.grant.version});
  }
}

}  // namespace leasehold::client
