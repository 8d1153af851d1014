#include "queue/reservations.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr Duration kRemoveAgainAfter = 200ms;
constexpr size_t kRemovalsInATick = 256;

}  // namespace

void Reservations::index(AssemblyId item, bool in) {
  if (const std::optional<Summary> summary = of(item)) {
    const std::pair place(summary->lowest_step, item);
    in ? void(by_step_.insert(place)) : void(by_step_.erase(place));
  }
  for (const auto& [id, entry] : all_.at(item)) {
    if (entry.due == kNever) continue;
    const std::pair place(entry.due, Name(item, id));
    in ? void(by_due_.insert(place)) : void(by_due_.erase(place));
  }
}

template <typename Work>
void Reservations::change(AssemblyId item, Work work) {
  const auto found = all_.find(item);
  if (found == all_.end()) return;
  index(item, false);
  work(found->second);
  index(item, true);
  if (found->second.empty()) all_.erase(found);
}

void Reservations::add(const wire::ReservationKey& key, Time until, bool spent) {
  const AssemblyId item = key.assembly();
  all_[item];
  change(item, [&](auto& entries) {
    entries[key.id] = {key.text(),
                       std::string(key.item),
                       key.step,
                       key.size,
                       spent ? State::kSpent : State::kLive,
                       spent && until != kNever ? Time(0) : until};
  });
}

void Reservations::remove(const wire::ReservationKey& key) {
  change(key.assembly(), [&](auto& entries) { entries.erase(key.id); });
}

bool Reservations::renew(AssemblyId item, uint64_t id, Time until) {
  bool found = false;
  change(item, [&](auto& entries) {
    for (auto& [each, entry] : entries) {
      if ((id != 0 && each != id) || entry.state != State::kLive || entry.due == kNever) continue;
      entry.due = std::max(entry.due, until);
      found = true;
    }
  });
  return found;
}

void Reservations::note_outgrown(AssemblyId item, Time until) {
  change(item, [&](auto& entries) {
    for (auto& [id, entry] : entries) entry.outgrown_until = until;
  });
}

void Reservations::spend(AssemblyId item) {
  change(item, [&](auto& entries) {
    for (auto& [id, entry] : entries) {
      entry.state = State::kSpent;
      if (entry.due != kNever) entry.due = Time(0);
    }
  });
}

std::vector<wire::AssemblyId> Reservations::set_led(const Heads& heads, Time until) {
  std::vector<AssemblyId> changed;
  for (const auto& [item, entries] : all_) {
    if ((entries.begin()->second.due != kNever) != heads.of(item.partition).self)
      changed.push_back(item);
  }
  for (const AssemblyId item : changed) {
    change(item, [&](auto& entries) {
      for (auto& [id, entry] : entries) {
        if (entry.state == State::kLapsed) entry.state = State::kLive;
        entry.due = !heads.of(item.partition).self ? kNever
                    : entry.state == State::kLive  ? until
                                                   : Time(0);
      }
    });
  }
  return changed;
}

std::vector<std::pair<PartitionId, std::string>> Reservations::take_ended(Time now) {
  std::vector<std::pair<PartitionId, std::string>> keys;
  while (!by_due_.empty() && by_due_.begin()->first <= now && keys.size() < kRemovalsInATick) {
    const Name name = by_due_.begin()->second;
    change(name.first, [&](auto& entries) {
      Entry& entry = entries.at(name.second);
      if (entry.state == State::kLive) {
        LH_PROBE("queue.reservation_lapsed");
        entry.state = State::kLapsed;
      }
      entry.due = now + kRemoveAgainAfter;
      keys.emplace_back(name.first.partition, entry.key);
    });
  }
  return keys;
}

std::optional<Reservations::Summary> Reservations::of(AssemblyId item) const {
  const auto found = all_.find(item);
  if (found == all_.end()) return std::nullopt;
  std::optional<Summary> summary;
  for (const auto& [id, entry] : found->second) {
    if (!entry.counts()) continue;
    if (!summary) summary = {.name = entry.name};
    summary->size = std::max(summary->size, entry.size);
    summary->lowest_step = std::min(summary->lowest_step, entry.step);
    summary->highest_step = std::max(summary->highest_step, entry.step);
  }
  return summary;
}

bool Reservations::has_live(AssemblyId item, uint64_t other_than) const {
  const auto found = all_.find(item);
  return found != all_.end() && std::ranges::any_of(found->second, [&](const auto& each) {
           return each.first != other_than && each.second.counts() &&
                  each.second.state == State::kLive;
         });
}

uint64_t Reservations::items_but(absl::FunctionRef<bool(AssemblyId)> is_left_out) const {
  return std::ranges::count_if(by_step_,
                               [&](const auto& each) { return !is_left_out(each.second); });
}

uint64_t Reservations::lowest_step(Time now,
                                   absl::FunctionRef<bool(AssemblyId)> is_left_out) const {
  const auto is_outgrown = [&](const auto& each) { return now < each.second.outgrown_until; };
  for (const auto& [step, item] : by_step_) {
    if (!is_left_out(item) && !std::ranges::all_of(all_.at(item), is_outgrown)) return step;
  }
  return wire::kNoStep;
}

std::vector<wire::AssemblyId> Reservations::wholly_below(uint64_t step) const {
  std::vector<AssemblyId> items;
  for (const auto& [lowest, item] : by_step_) {
    if (lowest >= step) break;
    if (of(item)->highest_step < step) items.push_back(item);
  }
  return items;
}

}  // namespace leasehold::queue
