#include "client/mirrors/mirror.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/core/helpers.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/origin_watch.h"
#include "client/mirrors/swarm.h"
#include "client/placement/fresh_keys.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr uint64_t kSmallestRead = 4 * kMiB;  // For a reader that has not asked for slices.
constexpr size_t kPiecesAtOnce = 64;          // Of those that are on this host already.
constexpr Duration kRollCallTimeout = 3s;

std::optional<Home> home_for(const Call& call, const Holding& origin) {
  if (&origin.core != &call.core()) return std::nullopt;
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  return routes ? Home::of(*routes, origin, call.started()) : std::nullopt;
}

// Has `read` fill memory of the piece's size, and delivers that.
template <typename Read>
Result<> read_through(const Piece& piece, Read read) {
  const auto memory = std::make_unique_for_overwrite<std::byte[]>(piece.size());
  const MutableBytes bytes(memory.get(), piece.size());
  LH_TRY(read(bytes));
  piece.deliver(bytes);
  return {};
}

struct LocalRead {
  Piece* piece;
  Holding* source;
  uint64_t offset;
};

// One long read is faster than many short ones, since it goes round the cache.
void copy_locally(Call& call, std::span<const LocalRead> locals) {
  std::vector<RangeRead> reads;
  std::vector<Piece*> pieces;
  for (const LocalRead& local : locals) {
    if (const std::optional<MutableBytes> buffer = local.piece->in_place()) {
      reads.push_back({local.source, *buffer, local.offset});
      pieces.push_back(local.piece);
    } else {
      local.piece->result = read_through(*local.piece, [&](MutableBytes bytes) {
        return read_range(call, *local.source, bytes, local.offset);
      });
    }
  }
  read_all(call, reads);
  for (size_t i = 0; i < reads.size(); ++i) pieces[i]->result = std::move(reads[i].result);
}

// Reads those whose objects or mirrors are on this host, and adds the others to `absent`.
void read_present(Call& call, std::span<Piece> pieces, std::vector<Piece*>& absent) {
  std::vector<LocalRead> locals;
  std::vector<Piece*> remote;
  std::optional<Home> home;
  for (Piece& piece : pieces) {
    if (piece.origin().segment) {
      locals.push_back({&piece, &piece.origin(), piece.id().from});
    } else {
      remote.push_back(&piece);
      if (!home) home = home_for(call, piece.origin());
    }
  }
  const std::vector<Mirror> mirrors =
      home ? home->find(call, remote) : std::vector<Mirror>(remote.size());
  for (size_t i = 0; i < remote.size(); ++i) {
    remote[i]->by_mirrors = mirrors[i].holding != nullptr;
    if (mirrors[i].holding) locals.push_back({remote[i], mirrors[i].holding.get(), 0});
  }
  copy_locally(call, locals);
  for (size_t i = 0; i < remote.size(); ++i) {
    if (!mirrors[i].holding || !remote[i]->result.ok()) absent.push_back(remote[i]);
  }
}

Result<> read_absent(const Call& whole, Call& call, Swarm& swarm, Piece& piece,
                     MutableBytes bytes) {
  for (std::optional<Home> home; (home = home_for(whole, piece.origin()));) {
    piece.by_mirrors = true;
    const Mirror mirror = home->find_or_claim(call, piece);
    if (mirror.holding && read_range(call, *mirror.holding, bytes).ok()) return {};
    if (mirror.status == Status::kAbsent) {
      LH_TRY(swarm.fetch(call, *home, piece, bytes));
      return {};
    }
    // Readers would otherwise take turns at waiting for a node that has gone.
    if (mirror.status != Status::kBusy || call.remaining() <= 0s) break;
    home->await(call, piece);
  }
  return piece.read_origin(call, bytes);
}

// Once a piece has failed, the others that would come from the same node fail with it. It stops
// early if the watch has found a way round a silent node, and gives how many it has begun.
Result<size_t> fetch_absent(Call& call, std::span<Piece* const> pieces, OriginWatch& watch) {
  Swarm swarm;
  size_t next = 0;
  absl::flat_hash_map<const Endpoint*, Error> failed;
  const auto step = [&](Call& own) {
    if (next == pieces.size()) return false;
    Piece& piece = *pieces[next++];
    const Endpoint* node = &piece.origin().endpoint;
    if (const auto failure = failed.find(node); failure != failed.end()) {
      piece.result = failure->second;
      return true;
    }
    const auto read = [&](MutableBytes bytes) {
      return read_absent(call, own, swarm, piece, bytes);
    };
    // The mirror is filled from these bytes, and the caller may write to its buffer. Other readers
    // would notice only in a piece that the object's checksums cover.
    const std::optional<MutableBytes> buffer = piece.gathered() ? std::nullopt : piece.in_place();
    piece.result = buffer ? read(*buffer) : read_through(piece, read);
    if (!piece.result.ok() && node->suspect(boot_time()))
      failed.emplace(node, piece.result.error());
    watch.note_progress();
    return true;
  };
  LH_TRY(run_helpers(call, std::min(pieces.size(), kHelpers), step, 0,
                     [&] { return !watch.finds_detour(pieces); }));
  return next;
}

void fetch_all_absent(Call& call, std::vector<Piece*> pieces, OriginWatch& watch) {
  while (!pieces.empty()) {
    const Result<size_t> begun = fetch_absent(call, pieces, watch);
    if (!begun.ok()) {
      for (Piece* piece : pieces) piece->result = begun.error();
      return;
    }
    if (!watch.has_detours_to_take()) return;
    const auto is_whole = [](const Piece* piece) { return piece->result.ok(); };
    const auto unbegun = pieces.begin() + static_cast<ptrdiff_t>(*begun);
    pieces.erase(std::remove_if(pieces.begin(), unbegun, is_whole), unbegun);
    watch.take_detours(pieces);
  }
}

// Asks some nodes which process each is now.
struct RollCall final : Conversation {
  bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t item, const Reply& reply) override {
    answers[item] = reply.stream.incarnation;
  }
  void on_failure(size_t item, const Error& error, bool /*sent*/) override {
    answers[item] = error;
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  // A connection can break while its node lives.
  void run(Call& call) {
    answers.assign(nodes.size(), Error{Errc::kUnavailable, "no answer"});
    const Time began = boot_time();
    call.progressed(began);
    const Duration timeout =
        call.core().router.current()->map.copies > 1 ? kRollCallTimeout : kNever;
    for (int attempt = 0; attempt == 0 || (attempt == 1 && boot_time() - began < kRollCallTimeout);
         ++attempt) {
      Round round(call, *this);
      for (size_t i = 0; i < nodes.size(); ++i) {
        if (!answers[i].ok()) round.add(*nodes[i], i, timeout);
      }
      round.run();
    }
  }

  Result<> check(const Holding& lease) const {
    const auto& answer = answers[std::ranges::find(nodes, &lease.endpoint) - nodes.begin()];
    if (answer.ok() && *answer == lease.incarnation) return {};
    if (!answer.ok() && answer.error().code == Errc::kInterrupted) return answer.error();
    return fail(Errc::kLeaseInvalid, "the lease's node is gone or out of reach: {}",
                answer.ok() ? lease.endpoint.address() + " has restarted" : answer.error().message);
  }

  std::vector<Endpoint*> nodes;
  std::vector<Result<uint64_t>> answers;
};

// A lease ends with its node's process, which a mirror cannot show. A piece that is only being
// mirrored gives its caller nothing to trust, and a get promises only the bytes.
void check_origins(Call& call, std::span<Piece> pieces) {
  const auto is_unchecked = [](const Piece& piece) {
    return piece.result.ok() && piece.by_mirrors && piece.has_buffer() && piece.key.empty();
  };
  RollCall roll;
  for (const Piece& piece : pieces) {
    Endpoint* const node = &piece.origin().endpoint;
    if (is_unchecked(piece) && std::ranges::count(roll.nodes, node) == 0)
      roll.nodes.push_back(node);
  }
  if (!roll.nodes.empty()) roll.run(call);
  const Time now = boot_time();
  for (Piece& piece : pieces) {
    if (is_unchecked(piece)) piece.result = roll.check(piece.origin());
    if (piece.result.ok()) piece.result = piece.origin().check(now);
  }
}

}  // namespace

// An object with `reads` is for a known few, and a mirror would outlive it. A placed one is
// mostly handed to one reader, so it is mirrored only once it has had several.
bool worth_mirroring(const Holding& holding, std::string_view key) {
  return !holding.segment && holding.grant.size > kChunkSize && !holding.grant.counted &&
         (holding.grant.hot || !FreshKeys::has_their_form(key));
}

void read_pieces(Call& call, std::span<Piece> pieces) {
  const Stopwatch::During phase(call, Stopwatch::Phase::kRead);
  std::vector<Piece*> absent;
  for (size_t first = 0; first < pieces.size(); first += kPiecesAtOnce)
    read_present(call, pieces.subspan(first, std::min(kPiecesAtOnce, pieces.size() - first)),
                 absent);
  OriginWatch watch(call);
  fetch_all_absent(call, std::move(absent), watch);
  check_origins(call, pieces);
}

void read_from_mirrors(Call& call, ReadList& reads) {
  const auto mirrored = std::stable_partition(reads.begin(), reads.end(), [&](RangeRead* read) {
    return read->buffer.size() < kSmallestRead || !home_for(call, *read->holding);
  });
  std::vector<Piece> pieces;
  std::vector<RangeRead*> owners;
  for (RangeRead* read : std::span(mirrored, reads.end())) {
    const Slice slice{{static_cast<int64_t>(read->offset), read->buffer.size()}, read->buffer};
    Piece::cut(*read->holding, {&slice, 1}, pieces);
    owners.resize(pieces.size(), read);
  }
  for (size_t i = 0; i < pieces.size(); ++i) pieces[i].key = owners[i]->key;
  reads.erase(mirrored, reads.end());
  read_pieces(call, pieces);
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (!pieces[i].result.ok()) owners[i]->result = std::move(pieces[i].result);
  }
}

}  // namespace leasehold::client
