// Lookups and releases, a run at a time. Decoding, signing and encoding happen outside the locks,
// so a hot key's lock is held only to count, and what a later request will touch is fetched early.
#include <bit>

#include "cluster/session.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kLongestRun = 64;
constexpr size_t kLead = 2;  // How many requests ahead each stage of prefetching runs.
constexpr uint64_t kRunReplyBytes = 128 * kKiB;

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
  uint64_t hash = 0;
  Bytes rest;                    // What follows it.
  wire::Grant* grant = nullptr;  // Twins share one, and take its token and those after it.

  bool goes_inline() const {
    return grant->size > 0 && grant->size <= std::min(request.inline_limit, wire::kMaxInline);
  }
  uint64_t reply_bytes() const {
    return (goes_inline() ? grant->size : 0) + grant->extents.size() * sizeof(Extent) +
           grant->checksums.size() * sizeof(uint32_t);
  }
};

// Requests for one key that follow each other.
using Twins = std::span<Asked>;

// Calls `serve` for each key in turn, with the memory that it will touch already on its way.
template <typename Serve>
void for_each_key(const Replica& replica, std::span<Asked> run, Serve serve) {
  absl::InlinedVector<Twins, kLongestRun> keys;
  for (Asked& asked : run) {
    const wire::Lookup* last = keys.empty() ? nullptr : &keys.back()[0].request;
    if (last != nullptr && last->key == asked.request.key &&
        (last->mirror | asked.request.mirror) == 0) {
      keys.back() = {keys.back().data(), keys.back().size() + 1};
    } else {
      asked.hash = hash_key(asked.request.key);
      keys.emplace_back(&asked, 1);
    }
  }
  const auto hash = [&](size_t i) { return keys[i][0].hash; };
  const auto shard = [&](size_t i) -> const store::Shard& {
    return replica.store().unlocked(store::shard_of(partition_of(hash(i))));
  };
  if (keys.size() == 1) {
    replica.prefetch(hash(0));
    if (run.size() == 1) shard(0).prefetch();
    return serve(keys[0]);
  }
  std::array<std::optional<uint32_t>, kLongestRun> slots;
  in_stages<kLead>(
      keys.size(), [&](size_t i) { replica.prefetch(hash(i)); },
      [&](size_t i) {
        shard(i).prefetch();
        shard(i).prefetch_key(hash(i));
      },
      [&](size_t i) {
        slots[i] = shard(i).guess_slot(hash(i));
        if (slots[i]) shard(i).prefetch_slot(*slots[i]);
      },
      [&](size_t i) {
        if (slots[i]) shard(i).prefetch_around(*slots[i]);
        shard(i).prefetch_for_grant();
      },
      [&](size_t i) { serve(keys[i]); });
}

}  // namespace

bool Session::serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest) {
  absl::InlinedVector<Asked, kLongestRun> run(1);
  run[0].id = frame.header.id;
  if (!wire::decode(frame.body, run[0].request)) return false;
  for (Bytes next = rest;;) {
    run.back().rest = next;
    uint32_t id = 0;
    wire::Lookup request;
    if (run.size() == kLongestRun || !take_another(next, id, request)) break;
    run.push_back({id, request});
  }

  absl::InlinedVector<wire::Grant, kLongestRun> grants;
  uint64_t reply_bytes = 0;
  for_each_key(engine_.replica, run, [&](Twins twins) {
    size_t more = 0;
    wire::Grant* grant = nullptr;
    for (Asked& asked : twins) {
      if (reply_bytes >= kRunReplyBytes) break;
      rest = asked.rest;
      if (grant != nullptr) {
        ++more;
      } else if (look_up(context, asked.id, asked.request, twins[0].hash, grants.emplace_back())) {
        grant = &grants.back();
      }
      asked.grant = grant;
      reply_bytes += grant != nullptr ? asked.reply_bytes() : 0;
    }
    if (more > 0)
      engine_.reads.grant_more(context, {twins[0].request.key, twins[0].hash}, grant->token, more);
    context.guard.unlock();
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
  // The lines of a hot key are in use, and fetching them early would only hold up their user.
  const bool hot = objects == 1 && tokens.size() > 1;
  in_stages<kLead>(
      objects,
      [&](size_t i) {
        if (!hot) shard(i).prefetch_slot(slot(i));
      },
      [&](size_t i) {
        if (hot) return;
        shard(i).prefetch();
        shard(i).prefetch_around(slot(i));
        shard(i).prefetch_token(tokens[starts[i]].sequence);
      },
      [&](size_t i) {
        if (!hot) shard(i).prefetch_for_release();
      },
      [&](size_t i) {
        const size_t count = starts[i + 1] - starts[i];
        drained_ += engine_.reads.release(context, {&tokens[starts[i]], count},
                                          {&verified[starts[i]], count})
                        ? 1
                        : 0;
        context.guard.unlock();
      });
  return true;
}

}  // namespace leasehold::cluster
