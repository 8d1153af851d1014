#include "client/reads/counts.h"

#include <map>

namespace leasehold::client {
namespace {

using wire::Status;

constexpr size_t kUsualCapacity = 1 << 14;
// A head that cannot tell whether a spent lease was added does not add it, once told that it may
// have been. An attempt that is unanswered has usually just been refused too.
constexpr Duration kWaitForRefusals = 300ms;
// A reader that lives says that it has heard within a round trip, or a failover.
constexpr Duration kWaitForRoom = 2s;
constexpr size_t kGrantersOfAWideOutage = 3;  // More than a chain has.

}  // namespace

Counts::Ticket Counts::add(rpc::Endpoint& granter, Tenure lease, uint64_t hash,
                           const wire::Count& count, bool wants_heard) {
  Entry entry{count, std::string(count.key), hash, &granter, lease, wants_heard && count.verified};
  entry.count.key = {};
  const Lock lock(mutex_);
  while (entries_.contains(++last_ticket_)) {
  }
  entries_.emplace(last_ticket_, std::move(entry));
  ++per_hash_[hash];
  size_.store(entries_.size(), std::memory_order_relaxed);
  return last_ticket_;
}

void Counts::forget(Ticket ticket, uint64_t hash) {
  const Entry entry = std::move(entries_.extract(ticket).mapped());
  if (entry.met_outage && --in_outage_[entry.granter] == 0) in_outage_.erase(entry.granter);
  if (const auto same = per_hash_.find(hash); --same->second == 0) per_hash_.erase(same);
  size_.store(entries_.size(), std::memory_order_relaxed);
  if (!entries_.empty() || entries_.capacity() <= kUsualCapacity) return;
  entries_.rehash(0);
  per_hash_.rehash(0);
}

bool Counts::has_any_for(uint64_t hash) const {
  if (empty()) return false;
  const Lock lock(mutex_);
  return per_hash_.contains(hash);
}

bool Counts::is_acknowledged(Ticket ticket) const {
  if (empty()) return true;
  const Lock lock(mutex_);
  const auto found = entries_.find(ticket);
  return found == entries_.end() || found->second.count.heard;
}

std::optional<uint64_t> Counts::hash_of(Ticket ticket) const {
  const Lock lock(mutex_);
  const auto found = entries_.find(ticket);
  return found != entries_.end() ? std::optional(found->second.hash) : std::nullopt;
}

// Tickets are always sorted, so that a simulation replays.
Counts::Tickets Counts::find(absl::FunctionRef<bool(std::string_view, uint64_t)> chosen) const {
  Tickets tickets;
  const Lock lock(mutex_);
  for (const auto& [ticket, entry] : entries_) {
    if (chosen(entry.key, entry.hash)) tickets.push_back(ticket);
  }
  std::ranges::sort(tickets);
  return tickets;
}

std::vector<Counts::Tickets> Counts::take_overdue() {
  if (empty()) return {};
  std::map<std::string_view, Tickets> by_granter;
  {
    const Lock lock(mutex_);
    for (auto& [ticket, entry] : entries_) {
      if (std::exchange(entry.is_due, false))
        by_granter[entry.granter->address()].push_back(ticket);
    }
  }
  std::vector<Tickets> overdue;
  for (auto& [granter, tickets] : by_granter)
    std::ranges::sort(overdue.emplace_back(std::move(tickets)));
  return overdue;
}

void Counts::put_back(const Tickets& tickets) {
  const Lock lock(mutex_);
  for (const Ticket ticket : tickets) {
    if (const auto found = entries_.find(ticket); found != entries_.end())
      found->second.is_due = true;
  }
}

void Counts::note_outage(const Tickets& tickets, Time now) {
  const Lock lock(mutex_);
  outage_at_ = now;
  for (const Ticket ticket : tickets) {
    const auto found = entries_.find(ticket);
    if (found != entries_.end() && !std::exchange(found->second.met_outage, true))
      ++in_outage_[found->second.granter];
  }
}

bool Counts::expired_in_outage(const Tickets& tickets, Time now) const {
  const Lock lock(mutex_);
  if (in_outage_.empty()) return false;
  for (const Ticket ticket : tickets) {
    const auto found = entries_.find(ticket);
    if (found == entries_.end()) continue;
    const Entry& entry = found->second;
    if (now < entry.lease.expires_at || entry.lease.granted_at >= outage_at_ ||
        (in_outage_.size() < kGrantersOfAWideOutage && !in_outage_.contains(entry.granter)))
      return false;
  }
  return true;
}

void Counts::emit(Ticket ticket, const rpc::Endpoint& node, uint32_t id, std::string& out) {
  const Lock lock(mutex_);
  const auto found = entries_.find(ticket);
  if (found == entries_.end()) {
    wire::append_request(out, id, wire::Ping{});
    return;
  }
  Entry& entry = found->second;
  wire::Count count = entry.count;
  count.key = entry.key;
  const auto has_passed = [](Duration wait, Time since) {
    return since != kNever && std::chrono::abs(boot_time() - since) >= wait;
  };
  count.in_doubt = entry.unrefused++ > 0;
  count.resent = count.in_doubt && has_passed(kWaitForRefusals, entry.stale_since);
  count.has_waited = !count.heard && has_passed(kWaitForRoom, entry.busy_since);
  wire::append_request(out, id, count);
  if (&node == entry.granter || std::exchange(entry.granter_was_told, true)) return;
  rpc::Releases::List told;
  if (count.claim == Claim::kOpen) told.push_back({count.token, Claim::kSpent});
  if (count.verified) told.push_back({count.token});
  entry.granter->releases.add(told, boot_time());
}

bool Counts::on_reply(Ticket ticket, Status status, std::string_view body) {
  const Lock lock(mutex_);
  const auto found = entries_.find(ticket);
  if (found == entries_.end()) return false;
  Entry& entry = found->second;
  if (status == Status::kOk || status == Status::kAbsent) {
    if (entry.wants_heard && !std::exchange(entry.count.heard, true)) entry.unrefused = 0;
    if (entry.wants_heard && entry.unrefused == 0) return true;
    forget(ticket, entry.hash);
    return false;
  }
  entry.busy_since = status == Status::kBusy ? std::min(entry.busy_since, boot_time()) : kNever;
  if (status != Status::kBusy && status != Status::kWrongNode && status != Status::kUnknown &&
      status != Status::kStale)
    return false;
  entry.unrefused -= std::min(entry.unrefused, 1U);
  wire::Outcome outcome;
  if (status != Status::kStale || !wire::decode(body, outcome)) return false;
  const bool is_new = entry.count.verified || entry.unrefused == 0;
  if (is_new) entry.count.floor = outcome.version;
  entry.stale_since = is_new ? kNever : std::min(entry.stale_since, boot_time());
  return false;
}

}  // namespace leasehold::client
