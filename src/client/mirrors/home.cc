#include "client/mirrors/home.h"

#include "base/checksum.h"
#include "client/mirrors/mirror.h"
#include "client/reads/lookup.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr Duration kTimeout = 5s;
constexpr uint64_t kFillBytes = 64 * kKiB;

struct Finds final : Conversation {
  Finds(Call& call, std::span<Piece* const> pieces, bool local, bool claim)
      : call(call), pieces(pieces), local(local), claim(claim), found(pieces.size()) {}

  // By TCP, this host's mirror is no nearer than the object, unless a job may have no more.
  bool usable(const Stream& stream) const {
    return stream.segment || !local || call.core().has_job_secret;
  }

  bool emit(size_t item, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id,
                         wire::FindMirror{pieces[item]->id(), claim && usable(stream)});
    return true;
  }
  void on_reply(size_t item, const Reply& reply) override {
    Mirror mirror{reply.status};
    if (reply.status == Status::kOk) mirror.holding = hold(call, reply, asked_at);
    const bool sound = reply.status != Status::kOk ||
                       (mirror.holding && pieces[item]->matches(mirror.holding->grant));
    if (sound && usable(reply.stream)) found[item] = std::move(mirror);
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kLease; }

  std::vector<Mirror> run(Endpoint& node) {
    Round round(call, *this);
    for (size_t i = 0; i < pieces.size(); ++i) round.add(node, i, kTimeout);
    round.run();
    return std::move(found);
  }

  Call& call;
  std::span<Piece* const> pieces;
  bool local;
  bool claim;
  std::vector<Mirror> found;
  Time asked_at = boot_time();
};

struct Fills final : Conversation {
  Fills(const Piece& piece, Bytes bytes) : piece(piece), bytes(bytes) { chunker.add(bytes); }

  bool emit(size_t item, uint32_t id, Stream& stream) override {
    const uint64_t offset = item * kFillBytes;
    wire::append_request(
        stream.out.text(), id,
        wire::FillMirror{piece.id(), static_cast<uint32_t>(bytes.size()), chunker.digest(),
                         static_cast<uint32_t>(offset), as_text(bytes).substr(offset, kFillBytes)});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& reply) override { ok &= reply.status == Status::kOk; }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override { ok = false; }
  rpc::Effect effect() const override { return rpc::Effect::kLasting; }

  const Piece& piece;
  Bytes bytes;
  Chunker chunker;
  bool ok = true;
};

}  // namespace

std::optional<Home> Home::of(const Routes& routes, const Holding& origin, Time since) {
  if (origin.key.empty() || !worth_mirroring(origin, origin.key)) return std::nullopt;
  const size_t holder =
      std::ranges::find(routes.endpoints, &origin.endpoint) - routes.endpoints.begin();
  if (origin.core.has_job_secret && holder < routes.endpoints.size() && routes.on_this_host[holder])
    return std::nullopt;
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    Endpoint& node = *routes.endpoints[i];
    const Member& member = routes.map.members[i];
    if (routes.on_this_host[i] && member.up && &node != &origin.endpoint &&
        node.failed_at() < since && origin.grant.size <= member.memory / 4) {
      return Home(node, member);
    }
  }
  return std::nullopt;
}

std::vector<Mirror> Home::find(Call& call, std::span<Piece* const> pieces) const {
  return Finds(call, pieces, true, false).run(*node_);
}

Mirror Home::find_or_claim(Call& call, Piece& piece) const {
  const std::array pieces{&piece};
  return Finds(call, pieces, true, true).run(*node_)[0];
}

void Home::await(Call& call, const Piece& piece) const {
  consult(call, *node_, wire::AwaitMirror{piece.id()}, kTimeout);
}

bool Home::fill(Call& call, const Piece& piece, Bytes bytes) const {
  Fills fills(piece, bytes);
  Round round(call, fills);
  for (size_t i = 0; i < divide_up(bytes.size(), kFillBytes); ++i) round.add(*node_, i, kTimeout);
  round.run();
  return fills.ok;
}

void Home::give_up(Call& call, const Piece& piece) const {
  consult(call, *node_, wire::FillMirror{.piece = piece.id()}, kTimeout);
}

std::shared_ptr<Holding> find_remote_mirror(Call& call, Endpoint& node, Piece& piece) {
  const std::array pieces{&piece};
  return Finds(call, pieces, false, false).run(node)[0].holding;
}

}  // namespace leasehold::client
