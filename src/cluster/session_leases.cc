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
  std::optional<uint32_t> slot;  // A guess.
  Bytes rest;                    // What follows it.
  bool granted = false;
  wire::Grant grant;

  bool goes_inline() const {
    return grant.size > 0 && grant.size <= std::min(request.inline_limit, wire::kMaxInline);
  }
};

// Calls `serve` for each request in turn, with the memory that it will touch already on its way.
template <typename Serve>
void with_keys_fetched(const Replica& replica, store::Guard& guard, std::span<Asked> run,
                       Serve serve) {
  const auto shard = [&](const Asked& asked) -> const store::Shard& {
    return replica.store().unlocked(store::shard_of(partition_of(asked.hash)));
  };
  const auto once_a_key = [&](auto stage) {
    return [run, stage](size_t i) {
      if (i == 0 || run[i].hash != run[i - 1].hash) stage(run[i]);
    };
  };
  in_stages<kLead>(run.size(), once_a_key([&](Asked& asked) { replica.prefetch(asked.hash); }),
                   once_a_key([&](Asked& asked) {
                     shard(asked).prefetch();
                     shard(asked).prefetch_key(asked.hash);
                   }),
                   once_a_key([&](Asked& asked) {
                     asked.slot = guard.lock(shard(asked).number()).guess_slot(asked.hash);
                     guard.unlock();
                     if (asked.slot) shard(asked).prefetch_slot(*asked.slot);
                   }),
                   once_a_key([&](Asked& asked) {
                     if (asked.slot) shard(asked).prefetch_around(*asked.slot);
                   }),
                   [&](size_t i) {
                     serve(i);
                     if (i + 1 == run.size() || run[i + 1].hash != run[i].hash) guard.unlock();
                   });
}

}  // namespace

bool Session::serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest) {
  absl::InlinedVector<Asked, kLongestRun> run(1);
  run[0].id = frame.header.id;
  if (!wire::decode(frame.body, run[0].request)) return false;
  for (Bytes next = rest;;) {
    run.back().rest = next;
    run.back().hash = hash_key(run.back().request.key);
    uint32_t id = 0;
    wire::Lookup request;
    if (run.size() == kLongestRun || !take_another(next, id, request)) break;
    run.push_back({id, request});
  }

  uint64_t reply_bytes = 0;
  const auto look_up = [&](size_t i) {
    Asked& asked = run[i];
    if (reply_bytes >= kRunReplyBytes) return;
    rest = asked.rest;
    if (!accept_key(asked.id, asked.request.key)) return;
    const wire::Status status =
        engine_.reads.lookup(context, asked.request, asked.hash, ports_.outlet, asked.grant);
    asked.granted = status == wire::Status::kOk;
    if (!asked.granted) answer_key(context, asked.id, asked.request.key, status);
    reply_bytes += (asked.goes_inline() ? asked.grant.size : 0) +
                   asked.grant.extents.size() * sizeof(Extent) +
                   asked.grant.checksums.size() * sizeof(uint32_t);
  };
  with_keys_fetched(engine_.replica, context.guard, std::span(run), look_up);

  for (Asked& asked : run) {
    if (!asked.granted) continue;
    bump(ports_.counts.grants);
    engine_.reads.sign(asked.grant.token);
    if (asked.goes_inline()) {
      answer_inline(context, asked.id, asked.grant,
                    asked.request.release_inline && !asked.grant.counted);
    } else {
      answer(asked.id, asked.grant);
    }
  }
  return true;
}

// The node plays the reader here: it copies under the lease, with no lock, then checks the stamp.
void Session::answer_inline(Context& context, uint32_t id, wire::Grant& grant, bool release) {
  const std::byte* base = engine_.replica.store().base();
  std::string& out = ports_.out;
  const size_t start = out.size();
  grant.released = release;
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
  if (!release) return;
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

  const auto once_a_slot = [&](auto stage) {
    return [&, stage](size_t i) {
      const uint32_t slot = run[i].first.slot;
      if (i == 0 || slot != run[i - 1].first.slot)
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
