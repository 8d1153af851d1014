#include "client/queue/queue_reserver.h"

#include "base/error.h"
#include "client/core/questions.h"
#include "client/queue/queue_claims.h"

namespace leasehold::client {
namespace {

constexpr Duration kRenewAgainAfter = 100ms;
constexpr Duration kKnownAfterItsEnd = 10min;
constexpr Duration kLongestRound = 8s;

}  // namespace

Reserver::Renewing::Renewing(Reserver& reserver, const wire::ReservationKey& key, Duration ttl)
    : reserver_(reserver), queue_(key.queue), name_(key.text()) {
  const Time now = boot_time();
  const Time due = now + ttl / 4;
  const Lock lock(reserver.mutex_);
  reserver.entries_[Name(queue_, name_)] = {{name_, key.step, now}, {key.assembly()}, ttl, due};
  reserver.background_.wake_by(due);
}

std::optional<std::string> Reserver::keep(const wire::ReservationKey& key, Time since,
                                          Duration ttl) {
  const Time due = Claims::renewal_time(since, ttl);
  const Lock lock(mutex_);
  const auto [entry, is_new] = entries_.try_emplace(Name(key.queue, key.item));
  Entry earlier = std::exchange(
      entry->second, {{key.text(), key.step, since + ttl}, {key.assembly(), key.id}, ttl, due});
  if (since < earlier.reserved.sure_until) entry->second.keeps += earlier.keeps;
  background_.wake_by(due);
  return is_new ? std::nullopt : std::optional(std::move(earlier.reserved.key));
}

std::optional<std::string> Reserver::forget(std::string_view queue, std::string_view item) {
  const Lock lock(mutex_);
  auto entry = entries_.extract(Name(queue, item));
  return entry ? std::optional(std::move(entry.mapped().reserved.key)) : std::nullopt;
}

std::optional<std::string> Reserver::undo_keep(std::string_view queue, std::string_view item) {
  const Lock lock(mutex_);
  const auto entry = entries_.find(Name(queue, item));
  if (entry == entries_.end() || --entry->second.keeps > 0) return std::nullopt;
  return std::move(entries_.extract(entry).mapped().reserved.key);
}

void Reserver::forget_all(std::string_view queue) {
  const Lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& each) { return each.first.first == queue; });
}

std::optional<Reserver::Reserved> Reserver::find(std::string_view queue,
                                                 std::string_view item) const {
  const Lock lock(mutex_);
  const auto entry = entries_.empty() ? entries_.end() : entries_.find(Name(queue, item));
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.reserved);
}

// Each is due again soon, unless its head answers.
std::vector<Reserver::Renewal> Reserver::collect_due(Time now) {
  const Lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& each) {
    return now - each.second.reserved.sure_until > kKnownAfterItsEnd;
  });
  const std::shared_ptr<const Routes> routes = core_.router.current();
  std::vector<Renewal> renewals;
  Time next = kNever;
  for (auto& [name, entry] : entries_) {
    const bool is_due = entry.due <= now;
    if (is_due) entry.due = now + std::min(kRenewAgainAfter, entry.ttl / 8);
    next = std::min(next, entry.due);
    if (!is_due) continue;
    Endpoint* const head = routes->head_of(entry.id.item.partition);
    const std::string& queue = name.first;
    auto renewal = std::ranges::find_if(renewals, [&](const Renewal& each) {
      return each.head == head && each.queue == queue && each.ids.size() < wire::kMaxTake;
    });
    if (renewal == renewals.end()) renewal = renewals.insert(renewal, {head, queue});
    renewal->items.push_back(name.second);
    renewal->ids.push_back(entry.id);
    renewal->least_ttl = std::min(renewal->least_ttl, entry.ttl);
  }
  background_.wake_by(next);
  return renewals;
}

// A silent head holds up the others' next renewals, but for less than their leases can spare.
void Reserver::renew(std::span<const Renewal> renewals) {
  if (renewals.empty()) return;
  Call call = Call::following_the_map(core_, kLongestRound);
  Duration patience = 2s;
  for (const Renewal& renewal : renewals) patience = std::min(patience, renewal.least_ttl / 4);
  Questions<wire::KeepPlaces> questions(call);
  for (const Renewal& renewal : renewals) {
    if (renewal.head != nullptr)
      questions.add(*renewal.head, {renewal.queue, renewal.ids}, patience);
  }
  const auto answers = questions.ask();
  auto answer = answers.begin();
  bool all_heard = true;
  for (const Renewal& renewal : renewals)
    all_heard &= renewal.head != nullptr && settle(renewal, call.started(), *answer++);
  if (all_heard) return;
  Call brief = Call::following_the_map(core_, patience);
  core_.router.refresh(brief);
}

bool Reserver::settle(const Renewal& renewal, Time sent, const Result<wire::Places>& answer) {
  if (!answer.ok() || answer->items.size() != renewal.items.size()) return false;
  const Lock lock(mutex_);
  for (size_t i = 0; i < renewal.items.size(); ++i) {
    const wire::ItemPlace& place = answer->items[i];
    const auto found = entries_.find({renewal.queue, renewal.items[i]});
    if (found == entries_.end() || found->second.id.id != renewal.ids[i].id) continue;
    Entry& entry = found->second;
    if (place.renewed || place.known)
      entry.due = Claims::renewal_time(sent, entry.ttl = answer->ttl);
    if (place.renewed) {
      entry.reserved.sure_until = sent + entry.ttl;
    } else if (place.known && place.finished) {
      entries_.erase(found);
    } else if (place.known) {
      entry.reserved.sure_until = std::min(entry.reserved.sure_until, sent);
    }
  }
  return std::ranges::all_of(answer->items, &wire::ItemPlace::known);
}

}  // namespace leasehold::client
