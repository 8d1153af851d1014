#include "client/mirror.h"

#include "base/checksum.h"
#include "client/lookup.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr uint64_t kSmallest = 4 * kMiB;
constexpr uint64_t kSlice = 2 * kMiB;  // Below the size at which a read looks for a mirror.
constexpr Duration kWatch = 1s;
constexpr int kRounds = 30;

Endpoint* own_node(const Routes& routes, const Holding& origin) {
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    Endpoint* endpoint = routes.endpoints[i];
    if (routes.on_this_host[i] && routes.map.members[i].up && endpoint != &origin.endpoint &&
        !endpoint->suspect(boot_time()) && origin.grant.size <= routes.map.members[i].memory / 4) {
      return endpoint;
    }
  }
  return nullptr;
}

struct Probe final : Conversation {
  Probe(Call& call, const Holding& origin) : call(call), origin(origin) {}

  bool emit(size_t /*item*/, uint32_t id, Lane& lane) override {
    wire::append_request(lane.out.text(), id,
                         wire::Lookup{.key = origin.key, .mirror = origin.grant.version});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override {
    status = reply.status;
    if (status == Status::kOk) mirror = hold(call, reply, asked_at);
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}

  Call& call;
  const Holding& origin;
  Time asked_at = boot_time();
  Status status = Status::kInvalid;
  std::shared_ptr<Holding> mirror;
};

// Streams the object from its node into the mirror, a verified slice at a time. After a failed
// slice it sends a wrong digest, which makes the node drop the value.
struct Fill final : Conversation {
  Fill(Call& call, Holding& origin, uint64_t write_id)
      : call(call), origin(origin), write_id(write_id) {}

  bool emit(size_t /*item*/, uint32_t id, Lane& lane) override {
    if (offset == 0) {
      wire::append_request(lane.out.text(), id,
                           wire::Write{.origin = wire::Origin::kMirror,
                                       .id = write_id,
                                       .key = origin.key,
                                       .size = origin.grant.size,
                                       .target = origin.grant.version});
    }
    // The queue may still hold the end of the last slice.
    const MutableBytes half = MutableBytes(buffer).subspan(
        offset / kSlice % 2 * kSlice, std::min(kSlice, origin.grant.size - offset));
    RangeRead slice{&origin, half, offset};
    if (sound) read_all(call, {&slice, 1});
    sound = sound && slice.result.ok();
    lane.out.borrow(half);
    offset += half.size();
    if (offset < origin.grant.size) return false;
    wire::Encoder{lane.out.text()}(digest_of(origin.grant.checksums) + (sound ? 0 : 1));
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override {
    stored = reply.status == Status::kOk;
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}

  Call& call;
  Holding& origin;
  uint64_t write_id;
  std::vector<std::byte> buffer = std::vector<std::byte>(2 * kSlice);
  uint64_t offset = 0;
  bool sound = true;
  bool stored = false;
};

void converse(Call& call, Endpoint& node, Conversation& conversation) {
  Round round(call, conversation);
  round.add(node, 0, 5s);
  round.run();
}

bool fill(Call& call, Endpoint& node, Holding& origin) {
  Fill fill(call, origin, call.core().next_write_id());
  if (ask(call, node, wire::Reserve{fill.write_id, origin.grant.size}).ok())
    converse(call, node, fill);
  if (fill.stored) return true;
  Call brief = call.briefly(kWatch);
  (void)ask(brief, node,
            wire::Write{.kind = wire::WriteKind::kRemove,
                        .origin = wire::Origin::kMirror,
                        .key = origin.key,
                        .target = origin.grant.version});
  return false;
}

}  // namespace

// An object with `reads` is for a known few, and a mirror would outlive it.
bool worth_mirroring(const Holding& holding) {
  return !holding.segment && holding.grant.size >= kSmallest && !holding.grant.counted;
}

bool read_from_mirror(Call& call, RangeRead& read) {
  Holding& origin = *read.holding;
  if (origin.key.empty() || read.buffer.size() < kSmallest) return false;
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  Endpoint* node = own_node(*routes, origin);
  for (int round = 0; node != nullptr && round < kRounds; ++round) {
    Probe probe(call, origin);
    converse(call, *node, probe);
    if (probe.mirror) {
      RangeRead local{probe.mirror.get(), read.buffer, read.offset};
      if (probe.mirror->grant.size != origin.grant.size ||
          probe.mirror->grant.checksums != origin.grant.checksums)
        break;
      read_all(call, {&local, 1});
      if (!local.result.ok()) break;
      read.result = origin.check(boot_time());
      return true;
    }
    if (probe.status == Status::kBusy) {
      (void)ask(call, *node, wire::Watch{origin.key, kWatch, origin.grant.version});
    } else if (probe.status != Status::kAbsent || !fill(call, *node, origin)) {
      break;
    }
  }
  return false;
}

}  // namespace leasehold::client
