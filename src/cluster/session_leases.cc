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
  wire::Grant* grant = nullptr;  // Twins share one, but for its token.
  wire::TokenBytes token{};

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
    const Key key(twins[0].request.key, twins[0].hash);
    wire::Grant* grant = nullptr;
    for (Asked& asked : twins) {
      if (reply_bytes >= kRunReplyBytes) break;
      rest = asked.rest;
      if (grant != nullptr) {
        asked.token = engine_.reads.grant_again(context, key, grant->token);
      } else if (wire::Grant& fresh = grants.emplace_back();
                 look_up(context, asked.id, asked.request, key.hash, fresh)) {
        grant = &fresh;
        asked.token = fresh.token;
      }
      asked.grant = grant;
      reply_bytes += grant != nullptr ? asked.reply_bytes() : 0;
    }
    context.guard.unlock();
  });

  for (Asked& asked : run) {
    if (asked.grant == nullptr) continue;
    wire::Grant& grant = *asked.grant;
    bump(ports_.counts.grants);
    engine_.reads.sign(grant.token = asked.token);
    grant.released = asked.goes_inline() && asked.request.release_inline && !grant.counted;
    asked.goes_inline() ? answer_inline(context, asked.id, grant) : answer(asked.id, grant);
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
  drained_ +=
      engine_.reads.release(context, std::bit_cast<lease::Token>(grant.token), false) ? 1 : 0;
  context.guard.unlock();
}

bool Session::serve_releases(Context& context, const wire::Frame& frame, Bytes& rest) {
  wire::Release request;
  if (!wire::decode(frame.body, request)) return false;
  absl::InlinedVector<std::pair<lease::Token, bool>, kLongestRun> run;
  uint32_t id = 0;
  do {
    bump(ports_.counts.releases);
    if (const auto token = engine_.reads.open(request.token))
      run.emplace_back(*token, request.verified);
  } while (run.size() < kLongestRun && take_another(rest, id, request));

  // The lines of a hot key are in use, and fetching them early would only hold up their user.
  const bool hot = run.size() > 1 && run.front().first.slot == run.back().first.slot;
  const auto once_a_slot = [&](auto stage) {
    return [&, stage](size_t i) {
      const uint32_t slot = run[i].first.slot;
      if (i == 0 ? !hot : slot != run[i - 1].first.slot)
        stage(engine_.replica.store().unlocked(slot % store::kShards), slot / store::kShards);
    };
  };
  in_stages<kLead>(
      run.size(),
      once_a_slot([](const store::Shard& shard, uint32_t slot) { shard.prefetch_slot(slot); }),
      once_a_slot([](const store::Shard& shard, uint32_t slot) {
        shard.prefetch();
        shard.prefetch_around(slot);
      }),
      [&](size_t i) {
        drained_ += engine_.reads.release(context, run[i].first, run[i].second) ? 1 : 0;
        if (i + 1 == run.size() || run[i + 1].first.slot != run[i].first.slot)
          context.guard.unlock();
      });
  return true;
}

}  // namespace leasehold::cluster
