#include "client/mirror.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/lookup.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr uint64_t kSmallest = 4 * kMiB;
constexpr uint64_t kFillSlice = 2 * kMiB;  // Below the size at which a read looks for a mirror.
constexpr uint64_t kLeastShare = 8;  // A read of under an eighth is not worth fetching the rest.
constexpr Duration kOwnNodePatience = 5s;
constexpr Duration kWatch = 250ms;
constexpr Duration kLongestWait = 5min;  // For readers that are fetching, however slowly.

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
    const wire::Lookup lookup{.key = origin.key, .mirror = origin.grant.version};
    lane.segment ? wire::append_request(lane.out.text(), id, lookup)
                 : wire::append_request(lane.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override {
    if (!reply.lane.segment) return;  // By TCP, a mirror is no nearer than the object.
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
    RangeRead slice{&origin, half, offset};
    if (fetched.ok()) {
      read_all(call, {&slice, 1});
      fetched = slice.result;
    }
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

  Call& call;
  Holding& origin;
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

enum class Step : uint8_t {
  kSettled,  // The read has its result.
  kDirect,   // It must go to the lease's own node.
  kWaiting,  // Another reader is fetching the mirror.
};

Step read_mirror(Call& call, Holding& mirror, RangeRead& read) {
  const wire::Grant& wanted = read.holding->grant;
  if (mirror.grant.size != wanted.size || mirror.grant.checksums != wanted.checksums)
    return Step::kDirect;
  RangeRead local{&mirror, read.buffer, read.offset};
  read_all(call, {&local, 1});
  if (!local.result.ok()) return Step::kDirect;
  read.result = read.holding->check(boot_time());
  return Step::kSettled;
}

// It fills a mirror once at most, since a node that is short of room may evict it at once.
Step try_mirror(Call& call, Endpoint& node, RangeRead& read) {
  Holding& origin = *read.holding;
  for (bool may_fill = read.buffer.size() >= origin.grant.size / kLeastShare;; may_fill = false) {
    Probe probe(call, origin);
    converse(call, node, probe);
    if (probe.mirror) return read_mirror(call, *probe.mirror, read);
    if (probe.status == Status::kBusy && may_fill) return Step::kWaiting;
    if (probe.status != Status::kAbsent) return Step::kDirect;

    Fill fill(call, origin, call.core().next_write_id());
    if (may_fill && ask(call, node, wire::Reserve{fill.write_id, origin.grant.size}).ok())
      converse(call, node, fill);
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
      Endpoint* own = hopeful ? own_node(**routes, origin) : nullptr;
      const Step step = own != nullptr ? try_mirror(call, *own, *read) : Step::kDirect;
      if (step == Step::kDirect) reads.push_back(read);
      if (step != Step::kWaiting) continue;
      waiting.push_back(read);
      node = own;
    }
    if (node == nullptr) break;
    const Holding& last = *waiting.back()->holding;
    (void)ask(call, *node, wire::Watch{last.key, kWatch, last.grant.version});
  }
}

}  // namespace leasehold::client
