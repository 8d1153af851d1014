#include "client/holding.h"

#include "base/error.h"
#include "base/key.h"
#include "client/round.h"

namespace leasehold::client {

Holding::Holding(Core& core, Endpoint& endpoint, const Stream& stream, wire::Grant granted,
                 Time asked_at)
    : core(core),
      endpoint(endpoint),
      incarnation(stream.incarnation),
      segment(stream.segment),
      inline_value(std::exchange(granted.value, {})),
      grant(std::move(granted)),
      token_(grant.token),
      deadline_((asked_at + grant.ttl).count()) {}

Holding::~Holding() {
  if (core.inherited()) return;
  release();
  if (owner && grant.counted) core.note_verified(*this, false);
}

wire::TokenBytes Holding::token() const {
  if (core.inherited()) return grant.token;
  const Lock lock(mutex_);
  return token_;
}

Duration Holding::remaining() const {
  const Time now = boot_time();
  return check(now).ok() ? Time(deadline_.load()) - now : Duration(0);
}

Time Holding::renew_at() const { return Time(deadline_.load()) - grant.ttl * 2 / 3; }

Result<> Holding::check(Time now) const {
  if (core.inherited())
    return Error{Errc::kLeaseInvalid, "the lease belongs to the parent process"};
  const int64_t deadline = deadline_.load();
  if (deadline == 0) return Error{Errc::kLeaseInvalid, "the lease has been released"};
  if (now.count() >= deadline) return Error{Errc::kLeaseInvalid, "the lease has expired"};
  return {};
}

// The old token is released only once the new one is here, in case the reply is lost.
Result<> Holding::renew(Call& call) {
  const Time asked_at = boot_time();
  LH_TRY(check(asked_at));
  const wire::TokenBytes old = token();
  const Result<std::string> body = ask(call, endpoint, wire::Renew{old});
  if (!body.ok() && token() != old) return check(boot_time());  // Another renewal came first.
  LH_TRY(body);
  wire::TokenBytes fresh;
  if (!wire::decode(*body, fresh))
    return Error{Errc::kUnavailable, "the node sent a malformed token"};
  const wire::Release spare{replace(old, fresh, asked_at)};
  if (core.options.release) core.release(endpoint, {&spare, 1});
  return {};
}

wire::TokenBytes Holding::replace(const wire::TokenBytes& old, const wire::TokenBytes& fresh,
                                  Time asked_at) {
  const Lock lock(mutex_);
  if (gone_ || token_ != old) return fresh;
  deadline_ = (asked_at + grant.ttl).count();
  return std::exchange(token_, fresh);
}

void Holding::count_under(std::string_view looked_up, uint64_t hash, Time now) {
  {
    const Lock lock(mutex_);
    logged_ = core.read_log.note_granted(looked_up, hash, endpoint.id(), grant.version,
                                         release_of(token_, false).reading(), now);
  }
  core.janitor.look_later();
}

wire::Release Holding::release_of(const wire::TokenBytes& token, bool verified) const {
  if (!grant.counted || grant.reads_left > wire::kMaxNamedReads) return {token, verified};
  const uint64_t id = hash_bytes({grant.token.data(), grant.token.size()});
  return {token, verified, static_cast<uint32_t>(id), static_cast<uint8_t>(grant.reads_left)};
}

void Holding::note_read(uint64_t offset, uint64_t size) {
  if (!grant.counted) return;
  {
    const Lock lock(mutex_);
    if (offset <= verified_to_) verified_to_ = std::max(verified_to_, offset + size);
    if (verified_to_ < grant.size || std::exchange(whole_read_, true)) return;
  }
  if (owner) core.note_verified(*this, true);
}

bool Holding::whole_read() const {
  if (core.inherited()) return false;
  const Lock lock(mutex_);
  return whole_read_;
}

void Holding::forget_read() {
  if (!grant.counted || core.inherited()) return;
  {
    const Lock lock(mutex_);
    verified_to_ = 0;
    whole_read_ = false;
  }
  core.note_verified(*this, false);
}

void Holding::pin() {
  const std::lock_guard in_step(pinning_);
  {
    const Lock lock(mutex_);
    if (pins_++ > 0) return;
  }
  core.janitor.keep_renewed(*this);
}

void Holding::unpin() {
  if (core.inherited()) return;
  const std::lock_guard in_step(pinning_);
  std::optional<wire::Release> release;
  {
    const Lock lock(mutex_);
    if (--pins_ > 0) return;
    release = take_release();
  }
  if (release) core.release(endpoint, {&*release, 1});
  core.janitor.stop_renewing(*this);
}

std::optional<wire::Release> Holding::take_release() {
  if (!ended_ || pins_ > 0 || std::exchange(gone_, true)) return std::nullopt;
  const Time deadline(deadline_.exchange(0));
  if (grant.released || !core.options.release) return std::nullopt;
  return log_release(deadline);
}

std::optional<wire::Release> Holding::release_by(const wire::TokenBytes& token) {
  const Lock lock(mutex_);
  return token == token_ ? std::optional(log_release(Time(deadline_.load()))) : std::nullopt;
}

wire::Release Holding::log_release(Time deadline) {
  const wire::Release release = release_of(token_, whole_read_);
  if (logged_) {
    if (const Time now = boot_time(); now < deadline)
      core.read_log.note_released(logged_, endpoint.id(), release.reading(), now);
  }
  return release;
}

std::optional<wire::Release> Holding::end() {
  if (deadline_ == 0 || core.inherited()) return std::nullopt;
  const Lock lock(mutex_);
  ended_ = true;
  return take_release();
}

void Holding::release() {
  if (const std::optional<wire::Release> release = end()) core.release(endpoint, {&*release, 1});
}

void Holding::abandon() {
  if (core.inherited()) return;
  const Lock lock(mutex_);
  ended_ = gone_ = true;
  deadline_ = 0;
}

void release_all(Core& core, std::span<Holding* const> holdings) {
  const Time now = boot_time();
  absl::InlinedVector<Endpoint*, 8> nodes;
  rpc::Releases::List run;  // For the last of those.
  const auto end_run = [&] {
    if (!run.empty()) nodes.back()->releases.add(std::exchange(run, {}), now);
  };
  for (Holding* holding : holdings) {
    if (&holding->core != &core) holding->release();
    const std::optional<wire::Release> release = holding->end();
    if (!release) continue;
    if (nodes.empty() || nodes.back() != &holding->endpoint) {
      end_run();
      nodes.push_back(&holding->endpoint);
    }
    run.push_back(*release);
  }
  end_run();
  std::ranges::sort(nodes, {}, &Endpoint::id);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  if (!nodes.empty()) core.send_releases(nodes);
}

}  // namespace leasehold::client
