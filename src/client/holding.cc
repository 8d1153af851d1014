#include "client/holding.h"

#include "base/error.h"
#include "base/key.h"
#include "client/own_reads.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

// A granter that is no longer the head is left a release.
void await_counts_of(Core& core, std::span<Holding* const> holdings,
                     const Counts::Tickets& counts) {
  await_counts(core, counts);
  const auto is_owed = [now = boot_time()](const Holding* each) {
    return each->endpoint.releases.are_due(now);
  };
  if (!core.inherited() && std::ranges::any_of(holdings, is_owed)) core.janitor.wake();
}

void tell_each_node(Core& core, std::span<Holding* const> holdings,
                    std::optional<wire::Release> (Holding::*step)()) {
  const Time now = boot_time();
  absl::InlinedVector<Endpoint*, 8> nodes;
  Counts::Tickets counts;
  for (Holding* holding : holdings) {
    const std::optional<wire::Release> release = (holding->*step)();
    if (&holding->core != &core) {
      holding->send(release);
      continue;
    }
    if (const auto count = holding->take_count()) counts.push_back(*count);
    if (!release) continue;
    const bool rides = now < holding->rides_until;
    holding->endpoint.releases.add({&*release, 1}, now, rides);
    if (rides) core.janitor.look_later();
    if (!rides && (nodes.empty() || nodes.back() != &holding->endpoint))
      nodes.push_back(&holding->endpoint);
  }
  std::ranges::sort(nodes, {}, &Endpoint::id);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  if (!nodes.empty()) core.send_releases(nodes);
  if (!counts.empty()) await_counts_of(core, holdings, counts);
}

}  // namespace

Holding::Holding(Core& core, Endpoint& endpoint, const Stream& stream, wire::Grant granted,
                 Time asked_at)
    : core(core),
      endpoint(endpoint),
      incarnation(stream.incarnation),
      segment(stream.segment),
      grant(std::move(granted)),
      granted_at_(asked_at),
      token_(grant.token),
      deadline_((asked_at + grant.ttl).count()) {
  endpoint.note_ttl(grant.ttl);
}

Holding::~Holding() {
  if (core.inherited()) return;
  release();
  if (renewal_asked) core.janitor.forget(*this);
  if (noted_as_own_) core.note_handed_over(*this, false);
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
  const Result<wire::TokenBytes> fresh = ask(call, endpoint, wire::Renew{old});
  if (!fresh.ok() && token() != old) return check(boot_time());  // Another renewal came first.
  LH_TRY(fresh);
  rpc::Releases::List due;
  replace(old, *fresh, asked_at, due);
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
    if (claim_ == Claim::kOpen) due.push_back({fresh, Claim::kOpen});
  }
  if (core.options.release) due.push_back({taken ? old : fresh});
}

void Holding::count_under(std::string_view looked_up) {
  key = looked_up;
  pin();
  on_its_way_ = true;
}

std::optional<wire::Release> Holding::arrive() {
  return on_its_way_.exchange(false) ? drop_pin() : std::nullopt;
}

std::optional<wire::Release> Holding::hand_over() {
  if (!grant.counted || core.inherited()) return std::nullopt;
  if (const std::optional<wire::Release> release = arrive()) return release;
  if (!noted_as_own_.exchange(true)) core.note_handed_over(*this, true);
  const Lock lock(mutex_);
  if (ended_ || !check(boot_time()).ok() || std::exchange(handed_over_, true) || spend_if_due() ||
      read_told_)
    return std::nullopt;
  return wire::Release{token_, claim_ = Claim::kOpen};
}

// A client that never releases need not wait for the lease's end, which its node may not live to
// see.
bool Holding::spend_if_due() {
  return !core.options.release && handed_over_ && whole_read_ && pins_ == 0 && !gone_ &&
         add_count(false);
}

// A lease is spent once and read once, in that order. Says whether it has added a count.
bool Holding::add_count(bool verified) {
  if (key.empty() || read_told_ || (!verified && claim_ == Claim::kSpent)) return false;
  read_told_ = verified;
  if (added_) core.counts.put_back({*added_});
  added_ = core.counts.add(endpoint, granted_at_, key_hash,
                           {.token = token_,
                            .key = key,
                            .version = grant.version,
                            .reads_left = grant.reads_left,
                            .floor = grant.floor,
                            .id = core.next_write_id(),
                            .verified = verified,
                            .claim = std::exchange(claim_, Claim::kSpent)});
  return added_.has_value();
}

void Holding::note_read(uint64_t offset, uint64_t size) {
  if (!grant.counted) return;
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
    spend_if_due();
  }
  if (owner) core.note_verified(*this, true);
  send(std::nullopt);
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
    release = take_release();
    spend_if_due();
  }
  core.janitor.stop_renewing(*this);
  return release;
}

std::optional<Counts::Ticket> Holding::take_count() {
  if (!grant.counted || core.inherited()) return std::nullopt;
  const Lock lock(mutex_);
  return std::exchange(added_, std::nullopt);
}

void Holding::send(const std::optional<wire::Release>& release) {
  if (release) core.release(endpoint, {&*release, 1});
  if (const auto count = take_count()) await_counts_of(core, {{this}}, {*count});
}

std::optional<wire::Release> Holding::take_release() {
  if (!ended_ || pins_ > 0 || std::exchange(gone_, true)) return std::nullopt;
  const Time deadline(deadline_.exchange(0));
  if (grant.released) return std::nullopt;
  if (!core.options.release) return last_claim();
  if (whole_read_ && add_count(true)) return std::nullopt;
  return wire::Release{token_};
}

// For a lease that ends with no release.
std::optional<wire::Release> Holding::last_claim() {
  if (whole_read_) add_count(false);
  if (claim_ == Claim::kOpen && forgotten_) return wire::Release{token_, Claim::kWithdrawn};
  return std::nullopt;
}

bool Holding::count_by(const wire::TokenBytes& token) {
  const Lock lock(mutex_);
  return token == token_ && whole_read_ && add_count(true);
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

void Holding::release() {
  if (deadline_ != 0) release_all(core, {{this}});
}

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
