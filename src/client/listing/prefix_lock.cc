#include "client/listing/prefix_lock.h"

#include "client/core/questions.h"
#include "wire/snapshot_messages.h"

namespace leasehold::client {
namespace {

using enum wire::LockAnswer::Standing;

constexpr Duration kTimeToTellOfALock = 250ms;

// What is left of a lock that is in the way on most nodes. Asking takes the lock on none.
Duration rival_on_most(Call& call, std::span<Endpoint* const> nodes, wire::LockPrefix request) {
  request.has_lapsed = true;
  Questions<wire::LockPrefix> questions(call);
  for (Endpoint* node : nodes) questions.add(*node, request, 2 * PrefixLock::kRenewEvery);
  std::vector<Duration> lasts;
  lasts.reserve(nodes.size());
  for (const Result<wire::LockAnswer>& answer : questions.ask())
    lasts.push_back(answer.ok() ? answer->rival_lasts : 0s);
  std::ranges::sort(lasts, std::greater());
  return lasts[lasts.size() / 2];
}

}  // namespace

// A node that does not hear of it lets the lock run out.
PrefixLock::~PrefixLock() {
  if (core_.inherited()) return;
  // Others may still hold the lock of one that has died.
  for (Endpoint* node : is_whole_ ? nodes() : std::vector<Endpoint*>()) {
    if (std::ranges::count(told_, node) == 0) told_.push_back(node);
  }
  Call call = Call::in_background(core_, kTimeToTellOfALock);
  std::ignore = tell(call, std::exchange(told_, {}), true);
}

std::vector<Endpoint*> PrefixLock::nodes() const {
  const std::shared_ptr<const Routes> routes = core_.router.current();
  std::vector<Endpoint*> up;
  for (size_t member = 0; member < routes->endpoints.size(); ++member) {
    if (routes->map.members[member].up) up.push_back(routes->endpoints[member]);
  }
  if (request_.use == Use::kLoad) return up;
  std::vector<Endpoint*> prompt = up;
  std::erase_if(prompt, [now = boot_time()](const Endpoint* each) {
    return each->suspect(now) || each->slow(now);
  });
  // If so many seem slow, the fault may have been this client's.
  return 2 * prompt.size() > up.size() ? prompt : up;
}

bool PrefixLock::has_lapsed() const {
  const Time confirmed = confirmed_at_;
  return confirmed != Time(0) && boot_time() - confirmed >= wire::kPrefixLockTtl;
}

// Had the node's last work ended this load, half of the nodes would not have renewed it since.
wire::LockPrefix PrefixLock::request_for(const Endpoint& node, bool ends) const {
  wire::LockPrefix request{
      request_.prefix, request_.id, request_.use, ends,
      is_whole_,       era_,        has_lapsed(), confirmed_at_.load() != Time(0)};
  const Lock lock(mutex_);
  const auto last = last_works_.find(&node);
  if (last != last_works_.end() && last->second.heard_at < vouched_at_.load() && !lost_)
    request.outlasts = last->second.id;
  return request;
}

Result<Duration> PrefixLock::tell(Call& call, std::span<Endpoint* const> nodes, bool ends,
                                  Duration silence_timeout) {
  const Time asked = boot_time();
  Questions<wire::LockPrefix> questions(call);
  for (Endpoint* node : nodes) {
    questions.add(*node, request_for(*node, ends), silence_timeout);
    const Lock lock(mutex_);
    if (std::ranges::count(told_, node) == 0) told_.push_back(node);
  }
  Duration longest{0};
  std::optional<Error> failure;
  size_t recalled = 0;
  size_t forgotten = 0;
  size_t strangers = 0;
  auto node = nodes.begin();
  for (const Result<wire::LockAnswer>& answer : questions.ask()) {
    const Endpoint* from = *node++;
    if (answer.ok()) {
      if (answer->standing == kBlocked) longest = std::max(longest, answer->rival_lasts);
      forgotten += answer->standing == kNotRecalled ? 1 : 0;
      strangers += answer->standing == kMayBeLate ? 1 : 0;
      const Lock lock(mutex_);
      if (answer->standing == kMayBeLate && last_works_[from].id != answer->last_work)
        last_works_[from] = {answer->last_work, boot_time()};
      if (answer->standing != kHeld && answer->standing != kFollowsALoad) continue;
      ++recalled;
      if (known_to_.insert(from).second && answer->standing == kFollowsALoad) ++loads_met_;
    } else {
      failure = answer.error();
      if (failure->code == Errc::kLeaseInvalid) lost_ = true;
    }
  }
  // Another load has told every node that was up, so one that was down does not speak for all.
  if (2 * forgotten > nodes.size()) lost_ = true;
  if (confirmed_at_.load() != Time(0) && recalled > 0 && 2 * recalled >= nodes.size())
    confirmed_at_ = asked;
  if (recalled > 0 && 2 * recalled >= nodes.size() - strangers) vouched_at_ = asked;
  if (longest == 0s && failure) return *failure;
  return longest;
}

// Loads that begin together meet at the first node, so that one of them gets all the others.
// A lock that only a few nodes hold proves no rival, since they may be late to hear of its end.
Result<bool> PrefixLock::take() {
  std::optional<Time> blocked_since;
  std::optional<std::pair<Time, Time>> rival_ends;  // At the earliest and the latest.
  for (Call call(core_);;) {
    LH_TRY(core_.router.routes(call));
    const std::vector<Endpoint*> all = nodes();
    const Time asked = boot_time();
    Result<Duration> rival = tell(call, std::span(all).first(all.empty() ? 0 : 1));
    if (rival.ok() && *rival == 0s) rival = tell(call, all);
    if (lost_) return false;
    if (!rival.ok()) {
      if (rival.error().code != Errc::kUnavailable) return rival.error();
      call.note(rival.error());
    } else if (all.empty()) {
      call.note({Errc::kUnavailable, "no node is up"});
    } else if (*rival == 0s) {
      renewed_at_ = confirmed_at_ = asked;
      // Otherwise the rival has finished.
      return !rival_ends || boot_time() + 2 * kRenewEvery >= rival_ends->first;
    } else {
      if (!blocked_since) blocked_since = boot_time();
      if (asked + *rival > *blocked_since + 2 * wire::kPrefixLockTtl) return false;
      if (const Duration lasts = rival_on_most(call, all, request_); lasts > 0s) {
        if (!rival_ends) rival_ends = {asked + lasts, boot_time() + lasts};
        if (asked + lasts > rival_ends->second + kRenewEvery / 2) return false;
      }
      call.progressed(boot_time());
    }
    LH_TRY(call.pause());
  }
}

bool PrefixLock::renew(Duration after) {
  if (const Time now = boot_time(); !lost_ && now - renewed_at_.load() >= after) {
    Call call = Call::in_background(core_, kTimeToTellOfALock);
    std::ignore = tell(call, nodes());
    renewed_at_ = now;
  }
  return !lost_;
}

// A node has only so many locks. Removals meet at the first, or each might hold some nodes' and
// wait for the rest. One that does not answer is passed over.
Result<> PrefixLock::await_turn(Call& call, Duration silence_timeout) {
  for (;;) {
    const std::vector<Endpoint*> all = nodes();
    if (all.empty()) return {};
    const Result<Duration> blocked = tell(call, {all.data(), 1}, /*ends=*/false, silence_timeout);
    if (!blocked.ok() || *blocked == 0s) return {};
    // Others' turns are progress. Each one would also shorten the pauses again.
    if (call.remaining() < core_.options.timeout / 2) call.progressed(boot_time());
    LH_TRY(call.pause());
  }
}

void PrefixLock::make_known_to(Call& call, std::vector<Endpoint*> nodes, Duration silence_timeout) {
  {
    const uint64_t membership = wire::membership_of(core_.router.current()->map);
    const Lock lock(mutex_);
    if (std::exchange(membership_, membership) != membership) known_to_.clear();
  }
  if (renewed_at_.load() == Time(0)) {
    const bool has_turn = await_turn(call, silence_timeout).ok();
    renewed_at_ = boot_time();
    if (!has_turn) return;  // The call has been interrupted.
  }
  std::erase_if(nodes, [this](const Endpoint* node) { return is_known_to(*node); });
  if (nodes.empty()) return;
  const Result<Duration> told = tell(call, nodes, /*ends=*/false, silence_timeout);
  if (!told.ok()) call.note(told.error());
}

bool PrefixLock::is_known_to(const Endpoint& node) const {
  const Lock lock(mutex_);
  return known_to_.contains(&node);
}

Result<> PrefixLock::check() {
  if (renew(wire::kPrefixLockTtl / 2)) return {};
  return Error{Errc::kLeaseInvalid, wire::kLoadOvertaken};
}

Result<> PrefixLock::confirm(Duration wait) {
  LH_TRY(check());
  if (!has_lapsed()) return {};
  for (Call call(core_, wait);;) {
    const Result<Duration> told = tell(call, nodes());
    LH_TRY(check());
    if (!has_lapsed()) return {};
    if (!told.ok()) call.note(told.error());
    LH_TRY(call.pause());
  }
}

uint64_t id_of_write(uint64_t lock, uint32_t number) {
  constexpr uint64_t kScatter = 0x9e3779b1;  // It is odd, so no two writes get one id.
  const uint64_t first = wire::load_of(lock) * wire::kWritesOfALoad;
  return first + (lock + number * kScatter) % wire::kWritesOfALoad;
}

uint64_t PrefixLock::next_write_id() { return id_of_write(request_.id, ++writes_); }

Writer PrefixLock::writer(Duration wait) {
  return {[this] { return next_write_id(); }, [this, wait] { return confirm(wait); }};
}

std::vector<Maybe<Version>> PrefixLock::put(std::span<const PutItem> items,
                                            std::span<const wire::Deliveries> deliveries) {
  const Duration wait = items.empty() ? 0s : items.front().options.wait;
  return write_puts(core_, items, writer(wait), Reading::kFirst, deliveries);
}

std::vector<Result<bool>> PrefixLock::remove(Keys keys) {
  std::vector<RemoveItem> items;
  items.reserve(keys.size());
  for (const std::string_view key : keys) items.push_back({key});
  return write_removes(core_, items, writer());
}

}  // namespace leasehold::client
