// Lookups, releases and hints, a run at a time. Decoding, signing and encoding happen outside the
// locks, so a hot key's lock is held only to count, and what a later request will touch is fetched
// early.
#include <bit>

#include "cluster/session.h"
#include "store/turns.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kLongestRun = 64;
constexpr uint64_t kRunInlineBytes = 256 * kKiB;
constexpr uint64_t kRunReplyBytes = 2 * kMiB;  // Past this, the rest of a run must ask again.

// Decodes the frame at the front of `rest`, and steps past it, if it is a whole, sound Request.
template <typename Request>
bool take_another(Bytes& rest, uint32_t& id, Request& request) {
  wire::Header header;
  wire::Decoder{as_text(rest)}(header);
  if (header.type != Request::kType ||
      header.size > std::min<size_t>(rest.size() - sizeof header, wire::kMaxRequest) ||
      !wire::decode(as_text(rest.subspan(sizeof header, header.size)), request)) {
    return false;
  }
  id = header.id;
  rest = rest.subspan(sizeof header + header.size);
  return true;
}

struct Asked {
  uint32_t id = 0;
  wire::Lookup request;
  wire::Grant* grant = nullptr;  // Twins share one, and take its token and those after it.

  uint64_t inline_limit() const { return std::min(request.inline_limit, wire::kMaxInline); }
  bool goes_inline() const { return grant->size > 0 && grant->size <= inline_limit(); }
  uint64_t reply_bytes() const {
    return (goes_inline() ? grant->size : 0) + grant->extents.size() * sizeof(Extent) +
           grant->checksums.size() * sizeof(uint32_t);
  }
};

using Hashes = absl::InlinedVector<uint64_t, kLongestRun>;

// Calls `serve` with the number of each key, once the memory that it will touch is on its way.
template <typename Serve>
void for_each_key(const Replica& replica, store::Guard& guard, const Hashes& hashes, Serve serve) {
  const auto shard = [&](size_t i) -> const store::Shard& {
    return replica.store().unlocked(store::shard_of(replica.partition_of(hashes[i])));
  };
  if (hashes.size() == 1) {
    replica.prefetch(hashes[0]);
    serve(0);
    return guard.unlock();
  }
  store::Turns<kLongestRun> turns;
  {
    const store::Index::Guessing guessing;
    std::array<std::optional<uint32_t>, kLongestRun> slots;
    in_stages(
        hashes.size(), [&](size_t i) { replica.prefetch(hashes[i]); },
        [&](size_t i) { shard(i).prefetch_key(hashes[i]); },
        [&](size_t i) {
          slots[i] = shard(i).guess_slot(hashes[i], guessing);
          if (slots[i]) shard(i).prefetch_slot(*slots[i]);
        },
        [&](size_t i) {
          if (slots[i]) shard(i).prefetch_around(*slots[i]);
          turns.add(shard(i).number());
        });
  }
  turns.take(
      guard, [](const store::Shard& /*next*/) {},
      [](const store::Shard& next) { next.prefetch_for_grant(); }, serve);
}

// Requests for one key that follow each other.
using Twins = std::span<Asked>;

absl::InlinedVector<Twins, kLongestRun> twins_in(std::span<Asked> run) {
  absl::InlinedVector<Twins, kLongestRun> keys;
  for (Asked& asked : run) {
    const wire::Lookup* last = keys.empty() ? nullptr : &keys.back()[0].request;
    if (last != nullptr && last->key == asked.request.key &&
        (last->mirror | asked.request.mirror) == 0) {
      keys.back() = {keys.back().data(), keys.back().size() + 1};
    } else {
      keys.emplace_back(&asked, 1);
    }
  }
  return keys;
}

}  // namespace

bool Session::serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest) {
  absl::InlinedVector<Asked, kLongestRun> run(1);
  run[0].id = frame.header.id;
  if (!wire::decode(frame.body, run[0].request)) return false;
  for (uint64_t inline_bytes = 0;
       run.size() < kLongestRun && (inline_bytes += run.back().inline_limit()) < kRunInlineBytes;) {
    Asked next;
    if (!take_another(rest, next.id, next.request)) break;
    run.push_back(next);
  }

  absl::InlinedVector<wire::Grant, kLongestRun> grants;
  uint64_t reply_bytes = 0;
  const auto keys = twins_in(run);
  Hashes hashes;
  for (const Twins twins : keys) hashes.push_back(hash_key(twins[0].request.key));
  if (run.size() == 1)
    engine_.replica.store()
        .unlocked(store::shard_of(engine_.replica.partition_of(hashes[0])))
        .prefetch();
  for_each_key(engine_.replica, context.guard, hashes, [&](size_t i) {
    const Twins twins = keys[i];
    size_t more = 0;
    wire::Grant* grant = nullptr;
    for (Asked& asked : twins) {
      if (reply_bytes >= kRunReplyBytes) {
        reply(asked.id, wire::Status::kBusy, 0, "the replies to this batch are too large");
        continue;
      }
      if (grant != nullptr) {
        ++more;
      } else if (look_up(context, asked.id, asked.request, hashes[i], grants.emplace_back())) {
        grant = &grants.back();
      }
      asked.grant = grant;
      reply_bytes += grant != nullptr ? asked.reply_bytes() : 0;
    }
    if (more > 0)
      engine_.reads.grant_more(context, {twins[0].request.key, hashes[i]}, grant->token, more);
  });

  for (Asked& asked : run) {
    if (asked.grant == nullptr) continue;
    wire::Grant& grant = *asked.grant;
    bump(ports_.counts.grants);
    engine_.reads.sign(grant.token);
    grant.released = asked.goes_inline() && asked.request.release_inline && !grant.counted;
    asked.goes_inline() ? answer_inline(context, asked.id, grant) : answer(asked.id, grant);
    auto next = std::bit_cast<lease::Token>(grant.token);
    ++next.sequence;
    grant.token = std::bit_cast<wire::TokenBytes>(next);
  }
  return true;
}

// If it is false, the request has been answered.
bool Session::look_up(Context& context, uint32_t id, const wire::Lookup& request, uint64_t hash,
                      wire::Grant& grant) {
  if (!accept_key(id, request.key)) return false;
  const wire::Status status = engine_.reads.lookup(context, request, hash, ports_.outlet, grant);
  if (status != wire::Status::kOk) answer_key(context, id, request.key, status);
  return status == wire::Status::kOk;
}

// The node plays the reader here: it copies under the lease, with no lock, then checks the stamp.
void Session::answer_inline(Context& context, uint32_t id, const wire::Grant& grant) {
  const std::byte* base = engine_.replica.store().base();
  std::string& out = ports_.out;
  const size_t start = out.size();
  answer(id, grant);
  const auto size = static_cast<uint32_t>(grant.size);
  const auto body = static_cast<uint32_t>(out.size() - start - sizeof(wire::Header) + size);
  std::memcpy(&out[start], &body, sizeof body);
  std::memcpy(&out[out.size() - sizeof size], &size, sizeof size);
  for (const Extent& extent : grant.extents)
    out.append(as_text({base + extent.offset, extent.length}));
  if (reinterpret_cast<const std::atomic<uint32_t>*>(base + grant.stamp_offset)->load() !=
      grant.stamp) {
    out.resize(start);
    return answer_read(id, wire::Status::kBusy);
  }
  if (!grant.released) return;
  bump(ports_.counts.releases);
  const auto token = std::bit_cast<lease::Token>(grant.token);
  const bool verified = false;
  drained_ += engine_.reads.release(context, {&token, 1}, {&verified, 1}) ? 1 : 0;
  context.guard.unlock();
}

bool Session::serve_hints(Context& context, const wire::Frame& frame, Bytes& rest) {
  wire::Hint hint;
  if (role_ != wire::Role::kPeer || !wire::decode(frame.body, hint)) return false;
  absl::InlinedVector<wire::Hint, kLongestRun> hints;
  Hashes hashes;
  uint32_t id = 0;
  do {
    hashes.push_back(hash_key(hints.emplace_back(hint).key));
  } while (hints.size() < kLongestRun && take_another(rest, id, hint));
  for_each_key(engine_.replica, context.guard, hashes,
               [&](size_t i) { engine_.reads.take_hint(context, hints[i]); });
  return true;
}

bool Session::serve_releases(Context& context, const wire::Frame& frame, Bytes& rest) {
  wire::Release request;
  if (!wire::decode(frame.body, request)) return false;
  absl::InlinedVector<lease::Token, kLongestRun> tokens;
  absl::InlinedVector<bool, kLongestRun> verified;
  absl::InlinedVector<size_t, kLongestRun + 1> starts;  // Of each object's tokens.
  uint32_t id = 0;
  do {
    bump(ports_.counts.releases);
    const std::optional<lease::Token> token = engine_.reads.open(request.token);
    if (!token) continue;
    if (tokens.empty() || token->slot != tokens.back().slot ||
        token->generation != tokens.back().generation)
      starts.push_back(tokens.size());
    tokens.push_back(*token);
    verified.push_back(request.verified);
  } while (tokens.size() < kLongestRun && take_another(rest, id, request));
  const size_t objects = starts.size();
  starts.push_back(tokens.size());

  const auto slot = [&](size_t i) { return tokens[starts[i]].slot / store::kShards; };
  const auto shard = [&](size_t i) -> const store::Shard& {
    return engine_.replica.store().unlocked(tokens[starts[i]].slot % store::kShards);
  };
  const auto release = [&](size_t i) {
    const size_t count = starts[i + 1] - starts[i];
    if (engine_.reads.release(context, {&tokens[starts[i]], count}, {&verified[starts[i]], count}))
      ++drained_;
  };
  // The lines of a hot key are in use, and fetching them early would only hold up their user.
  if (objects == 1 && tokens.size() > 1) {
    release(0);
    context.guard.unlock();
    return true;
  }
  store::Turns<kLongestRun> turns;
  std::array<std::optional<uint64_t>, kLongestRun> hashes;
  in_stages(
      objects, [&](size_t i) { shard(i).prefetch_slot(slot(i)); },
      [&](size_t i) {
        turns.add(shard(i).number());
        shard(i).prefetch_around(slot(i));
        shard(i).prefetch_token(tokens[starts[i]].sequence);
      },
      [&](size_t i) {
        // Counting a read finds the key again, and may free it.
        if (!verified[starts[i]] || !shard(i).guess_has_terms(slot(i))) return;
        const uint64_t hash = hashes[i].emplace(shard(i).guess_hash(slot(i)));
        engine_.replica.prefetch(hash);
        prefetch_to_write(
            &engine_.replica.store().state().partitions[engine_.replica.partition_of(hash)]);
        shard(i).prefetch_to_free(slot(i));
      },
      [&](size_t i) {
        if (hashes[i]) shard(i).prefetch_key(*hashes[i]);
      });
  turns.take(
      context.guard, [](const store::Shard& /*next*/) {},
      [](const store::Shard& next) { next.prefetch_for_release(); }, release);
  return true;
}

}  // namespace leasehold::cluster
