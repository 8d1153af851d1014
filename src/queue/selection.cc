#include "queue/selection.h"

#include <numeric>

namespace leasehold::queue {
namespace {

ItemId id_of(const Order::Place& place) { return {place.partition, place.version}; }

}  // namespace

void Selection::add(ItemId id, const Item& ticket, const Assembly& item) {
  const Entry& entry = entries_[id] = {{ticket.arrived, id.version, id.partition},
                                       item.step,
                                       std::reduce(item.added.begin(), item.added.end())};
  const auto is_there = [&](const wire::ReaderName::Need& need) {
    return Progress::of(item).parts.contains(need.part);
  };
  if (!std::ranges::all_of(name_.needs, is_there)) return void(lacking_.emplace(entry.step, id));
  by_age_.insert(entry.place);
  by_step_.emplace(entry.step, entry.place);
  by_growth_.emplace(~entry.added, entry.place);
}

void Selection::remove(ItemId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  const auto& [place, step, added] = found->second;
  by_age_.erase(place);
  by_step_.erase({step, place});
  by_growth_.erase({~added, place});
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

Supply Selection::supply(Time now, Bar bar) const {
  size_t ready = by_age_.size();
  if (bar > 0U) {
    ready = 0;
    for (auto next = by_growth_.begin();
         next != by_growth_.end() && ~next->first >= *bar && ready < wire::kMaxTake; ++next)
      ++ready;
  }
  return {ready, ready == 0 ? 0s : now - by_age_.begin()->time};
}

std::optional<ItemId> Selection::first(const wire::Take& request, Bar bar) const {
  if (by_age_.empty() || most_added() < bar) return std::nullopt;
  if (!request.by_step) return id_of(bar ? by_growth_.begin()->second : *by_age_.begin());
  for (const auto& [step, place] : by_step_) {
    if (step > request.max_step) break;
    if (!holds_back(id_of(place), bar)) return id_of(place);
  }
  return std::nullopt;
}

std::vector<uint64_t> Selection::lowest_steps(size_t most, Bar bar) const {
  std::vector<uint64_t> steps;
  for (auto next = by_step_.begin(); next != by_step_.end() && steps.size() < most; ++next) {
    if (!holds_back(id_of(next->second), bar)) steps.push_back(next->first);
  }
  return steps;
}

std::vector<ItemId> Selection::below(uint64_t step) const {
  std::vector<ItemId> ids;
  for (auto next = by_step_.begin(); next != by_step_.end() && next->first < step; ++next)
    ids.push_back(id_of(next->second));
  for (auto next = lacking_.begin(); next != lacking_.end() && next->first < step; ++next)
    ids.push_back(next->second);
  return ids;
}

}  // namespace leasehold::queue
