#include "queue/selection.h"

namespace leasehold::queue {

void Selection::add(ItemId id, const Item& ticket, const Assembly& item) {
  const Entry& entry = entries_[id] = {{ticket.arrived, id.version, id.partition}, item.step};
  const auto is_there = [&](const wire::ReaderName::Need& need) {
    return Progress::of(item).parts.contains(need.part);
  };
  if (!std::ranges::all_of(name_.needs, is_there)) return void(lacking_.emplace(entry.step, id));
  by_age_.insert(entry.place);
  by_step_.emplace(entry.step, entry.place);
}

void Selection::remove(ItemId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  const auto& [place, step] = found->second;
  by_age_.erase(place);
  by_step_.erase({step, place});
  lacking_.erase({step, id});
  entries_.erase(found);
}

bool Selection::is_fit(ItemId id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && by_age_.contains(found->second.place);
}

std::vector<const Assembly::Part*> Selection::parts_of(const Assembly& item) const {
  const auto& all = Progress::of(item).parts;
  std::vector<const Assembly::Part*> parts;
  for (const auto& [name, is_fetched] : name_.needs) {
    if (const auto part = all.find(name); is_fetched && part != all.end())
      parts.push_back(part->second);
  }
  if (!parts.empty()) return parts;
  parts.reserve(all.size());
  for (const auto& [name, part] : all) parts.push_back(part);
  return parts;
}

Supply Selection::supply(Time now) const {
  return {by_age_.size(), by_age_.empty() ? 0s : now - by_age_.begin()->time};
}

std::optional<ItemId> Selection::first(const wire::Take& request) const {
  if (by_age_.empty() || (request.by_step && by_step_.begin()->first > request.max_step))
    return std::nullopt;
  const Order::Place& place = request.by_step ? by_step_.begin()->second : *by_age_.begin();
  return ItemId{place.partition, place.version};
}

std::vector<uint64_t> Selection::lowest_steps(size_t most) const {
  std::vector<uint64_t> steps;
  for (auto next = by_step_.begin(); next != by_step_.end() && steps.size() < most; ++next)
    steps.push_back(next->first);
  return steps;
}

std::vector<ItemId> Selection::below(uint64_t step, size_t& budget) const {
  std::vector<ItemId> ids;
  for (auto next = by_step_.begin(); next != by_step_.end() && next->first < step && budget > 0;
       ++next, --budget)
    ids.push_back({next->second.partition, next->second.version});
  for (auto next = lacking_.begin(); next != lacking_.end() && next->first < step && budget > 0;
       ++next, --budget)
    ids.push_back(next->second);
  return ids;
}

}  // namespace leasehold::queue
