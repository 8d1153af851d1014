// Lookups and releases, a run at a time. Decoding, signing and encoding happen outside the locks,
// so a hot key's lock is held only to count, and what a later request will touch is fetched early.
#include <bit>

#include "cluster/session.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kLongestRun = 64;
constexpr size_t kFetchAhead = 2;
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
  Bytes rest;  // What follows it.
  bool granted = false;
  wire::Grant grant;

  bool goes_inline() const {
    return grant.size > 0 && grant.size <= std::min(request.inline_limit, wire::kMaxInline);
  }
};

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
  for (size_t i = 0, ahead = 0; i < run.size() && reply_bytes < kRunReplyBytes; ++i) {
    for (; ahead <= i + kFetchAhead && ahead < run.size(); ++ahead) {
      if (ahead == 0 || run[ahead].hash != run[ahead - 1].hash)
        engine_.replica.prefetch(run[ahead].hash);
    }
    Asked& asked = run[i];
    rest = asked.rest;
    if (!accept_key(asked.id, asked.request.key)) continue;
    const wire::Status status =
        engine_.reads.lookup(context, asked.request, asked.hash, ports_.outlet, asked.grant);
    asked.granted = status == wire::Status::kOk;
    if (!asked.granted) answer_key(context, asked.id, asked.request.key, status);
    reply_bytes += (asked.goes_inline() ? asked.grant.size : 0) +
                   asked.grant.extents.size() * sizeof(Extent) +
                   asked.grant.checksums.size() * sizeof(uint32_t);
  }
  context.guard.unlock();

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

  for (size_t i = 0, ahead = 0; i < run.size(); ++i) {
    for (; ahead <= i + kFetchAhead && ahead < run.size(); ++ahead) {
      const uint32_t slot = run[ahead].first.slot;
      if (ahead > 0 && slot == run[ahead - 1].first.slot) continue;
      const store::Shard& shard = engine_.replica.store().unlocked(slot % store::kShards);
      shard.prefetch();
      shard.prefetch_slot(slot / store::kShards);
    }
    drained_ += engine_.reads.release(context, run[i].first, run[i].second) ? 1 : 0;
  }
  context.guard.unlock();
  return true;
}

}  // namespace leasehold::cluster
