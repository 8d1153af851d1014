#include "client/holding.h"

#include "base/error.h"
#include "base/key.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

void tell_each_node(Core& core, std::span<Holding* const> holdings,
                    std::optional<wire::Release> (Holding::*step)()) {
  const Time now = boot_time();
  absl::InlinedVector<Endpoint*, 8> nodes;
  rpc::Releases::List run;  // For the last of those.
  const auto end_run = [&] {
    if (!run.empty()) nodes.back()->releases.add(std::exchange(run, {}), now);
  };
  for (Holding* holding : holdings) {
    const std::optional<wire::Release> release = (holding->*step)();
    if (!release) continue;
    if (&holding->core != &core) {
      holding->core.release(holding->endpoint, {&*release, 1});
      continue;
    }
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

}  // namespace

Holding::Holding(Core& core, Endpoint& endpoint, const Stream& stream, wire::Grant granted,
                 Time asked_at)
    : core(core),
      endpoint(endpoint),
      incarnation(stream.incarnation),
      segment(stream.segment),
      inline_value(std::exchange(granted.value, {})),
      grant(std::move(granted)),
      token_(grant.token),
      deadline_((asked_at + grant.ttl).count()) {
  endpoint.note_ttl(grant.ttl);
}

Holding::~Holding() {
  if (core.inherited()) return;
  release();
  if (renewal_asked) core.janitor.forget(*this);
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
  rpc::Releases::List due;
  replace(old, fresh, asked_at, due);
  if (!due.empty()) core.release(endpoint, due);
  return {};
}

// The node has withdrawn the old token's claim.
void Holding::replace(const wire::TokenBytes& old, const wire::TokenBytes& fresh, Time asked_at,
                      rpc::Releases::List& due) {
  const Lock lock(mutex_);
  const bool taken = !gone_ && !read_told_ && token_ == old;
  if (taken) {
    deadline_ = (asked_at + grant.ttl).count();
    token_ = fresh;
    if (claimed_) due.push_back(release_of(fresh, false, Claim::kOpen));
  }
  if (core.options.release) due.push_back({taken ? old : fresh});
}

void Holding::count_under(std::string_view looked_up, Time now) {
  {
    const Lock lock(mutex_);
    logged_ = core.read_log.note_granted(looked_up, key_hash, endpoint.id(), grant.version, now);
  }
  pin();
  on_its_way_ = true;
}

std::optional<wire::Release> Holding::arrive() {
  return on_its_way_.exchange(false) ? drop_pin() : std::nullopt;
}

std::optional<wire::Release> Holding::hand_over() {
  if (!grant.counted || core.inherited()) return std::nullopt;
  if (const std::optional<wire::Release> release = arrive()) return release;
  const Lock lock(mutex_);
  if (ended_ || !check(boot_time()).ok() || std::exchange(claimed_, true)) return std::nullopt;
  return take_spent().value_or(release_of(token_, false, Claim::kOpen));
}

// A client that never releases need not wait for the lease's end, which its node may not live to
// see.
std::optional<wire::Release> Holding::take_spent() {
  const bool due = !core.options.release && claimed_ && whole_read_ && pins_ == 0 && !gone_;
  return due && !std::exchange(spent_, true) ? last_claim() : std::nullopt;
}

wire::Release Holding::release_of(const wire::TokenBytes& token, bool verified, Claim claim) const {
  wire::Release release{.token = token, .verified = verified, .claim = claim};
  if (grant.counted) {
    release.id = static_cast<uint32_t>(hash_bytes({grant.token.data(), grant.token.size()}));
    release.reads_left = grant.reads_left;
  }
  return release;
}

void Holding::note_read(uint64_t offset, uint64_t size) {
  if (!grant.counted) return;
  std::optional<wire::Release> claim;
  {
    const Lock lock(mutex_);
    if (offset <= verified_to_) {
      verified_to_ = std::max(verified_to_, offset + size);
    } else {
      read_ahead_[offset] = std::max(read_ahead_[offset], offset + size);
    }
    for (auto next = read_ahead_.begin(); next != read_ahead_.end() && next->first <= verified_to_;
         next = read_ahead_.erase(next))
      verified_to_ = std::max(verified_to_, next->second);
    if (verified_to_ < grant.size || std::exchange(whole_read_, true)) return;
    claim = take_spent();
  }
  if (owner) core.note_verified(*this, true);
  send(claim);
}

uint64_t Holding::read_up_to() const {
  const Lock lock(mutex_);
  return verified_to_;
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
    read_ahead_.clear();
    whole_read_ = false;
    forgotten_ = true;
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
  if (!core.inherited()) send(drop_pin());
}

std::optional<wire::Release> Holding::drop_pin() {
  const std::lock_guard in_step(pinning_);
  std::optional<wire::Release> release;
  {
    const Lock lock(mutex_);
    if (--pins_ > 0) return std::nullopt;
    release = ended_ ? take_release() : take_spent();
  }
  core.janitor.stop_renewing(*this);
  return release;
}

void Holding::send(const std::optional<wire::Release>& release) {
  if (release) core.release(endpoint, {&*release, 1});
}

std::optional<wire::Release> Holding::take_release() {
  if (!ended_ || pins_ > 0 || std::exchange(gone_, true)) return std::nullopt;
  const Time deadline(deadline_.exchange(0));
  if (grant.released) return std::nullopt;
  const std::optional<wire::Release> release =
      core.options.release ? log_read(release_of(token_, whole_read_)) : last_claim();
  // Only a lease holds the object on its node, which may since have handed it on.
  if (logged_ && whole_read_ && boot_time() >= deadline) core.read_log.put_back({&logged_, 1});
  return release;
}

// For a lease that ends with no release.
std::optional<wire::Release> Holding::last_claim() {
  if (whole_read_) return log_read(release_of(token_, false, Claim::kSpent));
  if (claimed_ && forgotten_) return release_of(token_, false, Claim::kWithdrawn);
  return std::nullopt;
}

std::optional<wire::Release> Holding::release_by(const wire::TokenBytes& token) {
  const Lock lock(mutex_);
  if (token != token_) return std::nullopt;
  read_told_ |= whole_read_;
  return log_read(release_of(token_, whole_read_));
}

wire::Release Holding::log_read(const wire::Release& release) {
  if (!logged_ || !whole_read_) return release;
  if (release.verified && !std::exchange(logged_verified_, true)) {
    if (grant.reads_left > wire::kMaxNamedReads)
      core.read_log.note_early_read(logged_, grant.reads_left);
    core.tell_other_copies(*logged_, grant.version, release.reading(), endpoint);
  }
  // In this order, so that a later process's word is not taken for the granter's.
  const Time confirmed_to = endpoint.releases.confirmed_to();
  const bool is_same = endpoint.incarnation() == incarnation;
  core.read_log.note_read(logged_,
                          {endpoint.id(), incarnation, is_same ? confirmed_to : Time(0),
                           core.is_alone(endpoint, logged_->hash)},
                          release.reading(), boot_time());
  return release;
}

std::optional<wire::Release> Holding::end() {
  if (deadline_ == 0 || core.inherited()) return std::nullopt;
  {
    const Lock lock(mutex_);
    ended_ = true;
    if (pins_ == 0) return take_release();
  }
  return arrive();
}

void Holding::release() { send(end()); }

void Holding::abandon() {
  if (core.inherited()) return;
  std::optional<wire::Release> claim;
  {
    const Lock lock(mutex_);
    if (!std::exchange(gone_, true)) claim = last_claim();
    ended_ = true;
    deadline_ = 0;
  }
  arrive();
  send(claim);
}

void release_all(Core& core, std::span<Holding* const> holdings) {
  tell_each_node(core, holdings, &Holding::end);
}

void hand_over_all(Core& core, std::span<Holding* const> holdings) {
  tell_each_node(core, holdings, &Holding::hand_over);
}

}  // namespace leasehold::client
