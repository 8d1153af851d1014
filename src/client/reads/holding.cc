#include "client/reads/holding.h"

#include "base/error.h"
#include "base/key.h"
#include "client/core/janitor.h"
#include "client/core/log_line.h"
#include "client/core/round.h"
#include "client/reads/counts.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/lease_renewer.h"
#include "client/reads/own_reads.h"
#include "client/reads/shown_tokens.h"

namespace leasehold::client {
namespace {

constexpr Duration kOutlastsACork = 2s;  // A claim must come while its lease is in force.
constexpr Duration kLongestDial = 150ms;
constexpr Duration kTimePerRelease = 20us;

// The program may end as soon as its release has returned, and the janitor with it. So one that
// found no connection, or no room in it, is seen off. That is not worth a wait for a failing node.
void see_releases_off(Core& core, std::span<Endpoint* const> nodes, size_t releases) {
  absl::InlinedVector<Endpoint*, 8> owed;
  for (Endpoint* node : nodes) {
    if (node->releases.has_unsent() && !node->suspect(boot_time()) && !node->slow(boot_time()))
      owed.push_back(node);
  }
  if (owed.empty() || rpc::this_thread.reactor != nullptr) return;  // It is within another call.
  const Duration limit = kLongestDial + kTimePerRelease * static_cast<int64_t>(releases);
  around_awaiting_counts([&] { core.part<Janitor>().confirm(owed, limit); });
}

// A granter that is no longer the head is left a release.
void await_counts_of(Core& core, std::span<Holding* const> holdings,
                     const Counts::Tickets& counts) {
  await_counts(core, counts);
  const auto is_owed = [](const Holding* each) { return each->endpoint.releases.has_unsent(); };
  if (!core.inherited() && std::ranges::any_of(holdings, is_owed)) core.part<Janitor>().wake();
}

void tell_each_node(Core& core, std::span<Holding* const> holdings,
                    std::optional<wire::Release> (Holding::*step)()) {
  const Time now = boot_time();
  absl::InlinedVector<Endpoint*, 8> nodes;
  Counts::Tickets counts;
  bool counts_follow = true;
  size_t released = 0;  // By the program.
  size_t claimed = 0;
  for (Holding* holding : holdings) {
    const std::optional<wire::Release> release = (holding->*step)();
    if (&holding->core != &core) {
      holding->send(release);
      continue;
    }
    if (const auto count = holding->take_count()) counts.push_back(*count);
    if (!release) continue;
    if (holding->owner && release->claim == Claim::kNone) ++released;
    if (release->claim == Claim::kOpen) ++claimed;
    counts_follow = counts_follow && release->claim == Claim::kOpen && holding->whole_read() &&
                    holding->check(now + kOutlastsACork).ok();
    holding->endpoint.releases.add({&*release, 1}, now);
    if (nodes.empty() || nodes.back() != &holding->endpoint) nodes.push_back(&holding->endpoint);
  }
  std::ranges::sort(nodes, {}, &Endpoint::id);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  if (!nodes.empty()) core.send_releases(nodes, counts_follow);
  // A reader that dies with its claims unsent leaves their objects kept.
  if (const size_t owed = released + (counts_follow ? 0 : claimed); owed > 0)
    see_releases_off(core, nodes, owed);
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
      deadline_((asked_at + grant.ttl).count()),
      token_(grant.token),
      read_(grant.size) {
  endpoint.note_ttl(grant.ttl);
}

Holding::~Holding() {
  if (core.inherited()) return;
  release();
  if (!shown_.empty()) core.part<ShownTokens>().retire(shown_, grant.counted, fate_);
  if (const Result<> counted = was_dropped_ ? result_of_count() : Result<>(); !counted.ok())
    log_line(fmt::format("a lease was dropped without release(): {}", counted.error().message));
  if (renewal_asked) core.part<LeaseRenewer>().forget(*this);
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
  const Lock lock(mutex_);
  shown_before_renewal_ = shown_.size() - (!shown_.empty() && shown_.back() == token_ ? 1 : 0);
  return {};
}

// The node has withdrawn the old token's claim.
void Holding::replace(const wire::TokenBytes& old, const wire::TokenBytes& fresh, Time asked_at,
                      rpc::Releases::List& due) {
  const Lock lock(mutex_);
  const bool taken = stage_ != Stage::kGone && token_ == old;
  if (taken) {
    expires_at_ = asked_at + grant.ttl;
    deadline_ = expires_at_.count();
    token_ = fresh;
    if (read_.is_claimed()) due.push_back({fresh, Claim::kOpen});
  }
  if (core.options.release) due.push_back({taken ? old : fresh});
}

void Holding::count_under(std::string_view looked_up) {
  key = looked_up;
  core.part<DamagedCopies>().note_grant(key_hash, grant.version);
  pin();
  on_its_way_ = true;
}

wire::TokenBytes Holding::show_token() {
  if (core.inherited()) return token();
  wire::TokenBytes token;
  {
    const Lock lock(mutex_);
    token = token_;
    if (shown_.empty() || shown_.back() != token) shown_.push_back(token);
  }
  core.part<ShownTokens>().add(token, *this);
  return token;
}

std::optional<wire::Release> Holding::arrive() {
  return on_its_way_.exchange(false) ? drop_pin() : std::nullopt;
}

std::optional<wire::Release> Holding::hand_over() {
  if (!grant.counted || core.inherited()) return std::nullopt;
  if (const std::optional<wire::Release> release = arrive()) return release;
  const Lock lock(mutex_);
  if (stage_ != Stage::kHeld || !check(boot_time()).ok() || !read_.hand_over() || spend_if_due() ||
      !read_.open_claim())
    return std::nullopt;
  return wire::Release{token_, Claim::kOpen};
}

// A client that never releases need not wait for the lease's end, which its node may not live to
// see.
bool Holding::spend_if_due() {
  return !core.options.release && read_.is_with_caller() && pins_ == 0 && stage_ != Stage::kGone &&
         add_count(false);
}

// Says whether it has added a count.
bool Holding::add_count(bool verified, bool keep_lease) {
  if (key.empty()) return false;
  std::optional<Claim> claim = read_.count(verified);
  if (!claim) return false;
  if (claim == Claim::kOpen && token_ == grant.token && endpoint.releases.take_back(token_))
    claim = Claim::kNone;
  queue_count(verified, *claim, grant.reads_left, keep_lease || pins_ > 0);
  return true;
}

// A second count of a spent lease, which is no read either, undoes the first.
void Holding::take_back_if_due() {
  if (read_.take_back()) queue_count(false, Claim::kSpent, 0, false);
}

void Holding::queue_count(bool verified, Claim claim, uint32_t reads_left, bool keep_lease) {
  if (added_) core.part<Counts>().put_back({*added_});
  if (verified) fate_ = std::make_shared<Counts::Fate>();
  added_ = core.part<Counts>().add({.granter = &endpoint,
                                    .hash = key_hash,
                                    .granted_at = granted_at_,
                                    .expires_at = expires_at_,
                                    .wants_heard = verified && grant.wants_heard,
                                    .is_with_caller = read_.is_with_caller() && !counts_as_a_get,
                                    .fate = verified ? fate_ : nullptr},
                                   {.token = token_,
                                    .key = key,
                                    .version = grant.version,
                                    .reads_left = reads_left,
                                    .floor = grant.floor,
                                    .id = core.next_write_id(),
                                    .verified = verified,
                                    .keeps_lease = verified && stage_ != Stage::kGone && keep_lease,
                                    .claim = claim});
}

void Holding::note_read(const Runs& runs) {
  if (!grant.counted) return;
  {
    const Lock lock(mutex_);
    read_.add(runs);
    if (!read_.is_whole()) return;
    spend_if_due();
  }
  if (!core.options.release) send(std::nullopt);
}

CountedRead::Offer Holding::offer_read(const Runs& runs) {
  if (core.inherited()) return 0;
  const Lock lock(mutex_);
  return read_.offer(runs);
}

void Holding::settle_offer(CountedRead::Offer offer, bool delivered) {
  if (core.inherited()) return;
  const Lock lock(mutex_);
  delivered ? read_.deliver(offer) : read_.drop(offer);
}

void Holding::begin_view() {
  if (was_viewed.exchange(true) || !grant.counted) return;
  const Lock lock(mutex_);
  read_.note_first_view();
}

void Holding::note_check(bool passed) {
  if (!grant.counted || core.inherited()) return;
  const Lock lock(mutex_);
  read_.note_check(passed);
}

bool Holding::whole_read() const {
  if (core.inherited()) return false;
  const Lock lock(mutex_);
  return read_.is_whole();
}

void Holding::forget_read() {
  if (!grant.counted || core.inherited()) return;
  {
    const Lock lock(mutex_);
    read_.forget();
    if (stage_ != Stage::kGone) take_back_if_due();
  }
  if (!core.options.release) send(std::nullopt);
}

void Holding::pin() {
  const std::lock_guard in_step(pinning_);
  {
    const Lock lock(mutex_);
    if (pins_++ > 0) return;
  }
  core.part<LeaseRenewer>().keep_renewed(*this);
}

void Holding::unpin() {
  if (!core.inherited()) send(drop_pin());
}

std::optional<wire::Release> Holding::drop_pin() {
  const std::lock_guard in_step(pinning_);
  std::optional<wire::Release> release;
  {
    const Lock lock(mutex_);
    --pins_;
    release = take_release();
    if (pins_ > 0) return std::nullopt;
    spend_if_due();
  }
  core.part<LeaseRenewer>().stop_renewing(*this);
  return release;
}

std::optional<Counts::Ticket> Holding::take_count() {
  if (!grant.counted || core.inherited()) return std::nullopt;
  const Lock lock(mutex_);
  return std::exchange(added_, std::nullopt);
}

void Holding::send(const std::optional<wire::Release>& release) {
  if (release) core.release(endpoint, {&*release, 1});
  if (release && owner && release->claim == Claim::kNone) see_releases_off(core, {{&endpoint}}, 1);
  if (const auto count = take_count()) await_counts_of(core, {{this}}, {*count});
}

std::optional<wire::Release> Holding::take_release() {
  if (stage_ == Stage::kHeld || stage_ == Stage::kGone) return std::nullopt;
  if (pins_ > 0) {
    if (stage_ == Stage::kReleased && core.options.release && !read_.has_offers()) add_count(true);
    return std::nullopt;
  }
  stage_ = Stage::kGone;
  deadline_ = 0;
  if (grant.released) return std::nullopt;
  if (!core.options.release) return last_claim();
  if (add_count(true)) return std::nullopt;
  return wire::Release{token_};
}

// For a lease that ends with no release.
std::optional<wire::Release> Holding::last_claim() {
  add_count(false);
  take_back_if_due();
  if (read_.must_withdraw_claim()) return wire::Release{token_, Claim::kWithdrawn};
  return std::nullopt;
}

bool Holding::release_by(const wire::TokenBytes& shown) {
  bool is_outdated = false;
  {
    const Lock lock(mutex_);
    const auto renewed = std::span(shown_).first(shown_before_renewal_);
    is_outdated = std::ranges::find(renewed, shown) != renewed.end();
    if (is_outdated || stage_ == Stage::kGone || !core.options.release)
      add_count(true, is_outdated);
  }
  const std::optional<wire::Release> release = is_outdated ? std::nullopt : end();
  send(release);
  const Lock lock(mutex_);
  return fate_ || (release && release->claim == Claim::kNone) || (pins_ > 0 && !is_outdated);
}

std::optional<wire::Release> Holding::end_as(Stage stage) {
  if (deadline_ == 0 || core.inherited()) return std::nullopt;
  {
    const Lock lock(mutex_);
    stage_ = std::max(stage_, stage);
    was_dropped_ = stage_ == Stage::kDropped;
    if (!on_its_way_) return take_release();
  }
  return arrive();
}

std::optional<wire::Release> Holding::end() { return end_as(Stage::kReleased); }

void Holding::release() {
  if (deadline_ != 0) send(end());
}

void Holding::drop() {
  if (deadline_ != 0) send(end_as(Stage::kDropped));
}

bool Holding::is_ending() const {
  if (core.inherited()) return false;
  const Lock lock(mutex_);
  return stage_ == Stage::kDropped || stage_ == Stage::kReleased;
}

std::shared_ptr<const Counts::Fate> Holding::fate() const {
  if (!grant.counted || core.inherited()) return nullptr;
  if (twin) return twin->fate();
  const Lock lock(mutex_);
  return fate_;
}

ReadOutcome Holding::outcome() const {
  const std::shared_ptr<const Counts::Fate> count = fate();
  return count ? count->outcome.load() : ReadOutcome::kNone;
}

ReadOutcome Holding::final_outcome() const {
  if (const std::shared_ptr<const Counts::Fate> count = fate()) await_fate(*count);
  return outcome();
}

Result<> Holding::result_of_count() const {
  switch (outcome()) {
    case ReadOutcome::kNone:
    case ReadOutcome::kCounted:
      break;
    case ReadOutcome::kTooLate:
      return fail(Errc::kLeaseInvalid, "the read of {} came too late to count", printable(key));
    case ReadOutcome::kRefused:
      return Error{Errc::kUnavailable,
                   fmt::format("no node took the count of the read of {}, so the object stays",
                               printable(key)),
                   Reason::kBusy};
    case ReadOutcome::kUnconfirmed: {
      const bool is_unauthorized = fate()->is_unauthorized;
      return Error{is_unauthorized ? Errc::kUnauthorized : Errc::kUnavailable,
                   fmt::format("the read of {} may have counted, or another reader may have it: {}",
                               printable(key),
                               is_unauthorized ? "the nodes now refuse this client's secret"
                                               : "no node could tell in time"),
                   Reason::kReadUnconfirmed,
                   std::make_shared<UnconfirmedRead>(UnconfirmedRead{grant.size})};
    }
  }
  return {};
}

void Holding::abandon() {
  if (core.inherited()) return;
  std::optional<wire::Release> claim;
  {
    const Lock lock(mutex_);
    if (std::exchange(stage_, Stage::kGone) != Stage::kGone) claim = last_claim();
    deadline_ = 0;
  }
  arrive();
  // Its count is no read, and if that were lost, the expiry of its claim would do the same.
  if (const auto count = core.options.release ? take_count() : std::nullopt)
    leave_counts_to_janitor(core, {*count});
  send(claim);
}

void join_twins(std::span<const std::shared_ptr<Holding>> reads) {
  if (reads.size() < 2) return;
  absl::flat_hash_map<std::pair<std::string_view, Version>, const Holding*> firsts;
  for (const std::shared_ptr<Holding>& read : reads) {
    if (!read->whole_read() || read->outcome() == ReadOutcome::kTooLate) continue;
    const auto [first, is_new] = firsts.try_emplace({read->key, read->grant.version}, read.get());
    if (is_new) continue;
    read->forget_read();
    read->twin = first->second->shared_from_this();
  }
}

void release_all(Core& core, std::span<Holding* const> holdings) {
  tell_each_node(core, holdings, &Holding::end);
}

void hand_over_all(Core& core, std::span<Holding* const> holdings) {
  tell_each_node(core, holdings, &Holding::hand_over);
}

}  // namespace leasehold::client
