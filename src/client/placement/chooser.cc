#include "client/placement/chooser.h"

namespace leasehold::client {

void Setbacks::note_refusal(const NodeSet& nodes, uint64_t size) {
  Entry& entry = entry_for(nodes);
  entry.least_refused = std::min(entry.least_refused, size);
  entry.failed = entry.had_room = false;
}

void Setbacks::note_failure(const NodeSet& nodes) {
  Entry& entry = entry_for(nodes);
  entry.failed = true;
  entry.had_room = false;
}

void Setbacks::forget_failures_of_preferred() {
  for (Entry& entry : entries_) entry.failed &= std::ranges::count(preferred_, entry.nodes) == 0;
}

void Setbacks::forget_refusals() {
  std::erase_if(entries_, [](const Entry& entry) { return !entry.failed; });
  for (Entry& entry : entries_) entry.least_refused = UINT64_MAX;
}

Setbacks::Entry& Setbacks::entry_for(const NodeSet& nodes) {
  const auto known = std::ranges::find(entries_, nodes, &Entry::nodes);
  return known != entries_.end() ? *known : entries_.emplace_back(Entry{nodes});
}

Chooser::Chooser(const Chains& chains, const Chains::View& view, const Avoided& avoided,
                 const Setbacks& setbacks, Time now)
    : chains_(chains.all()), all_(chains.numbers()), view_(view) {
  if (setbacks.empty() && !avoided.any(now)) return;
  records_.reserve(chains_.size());
  for (const Chain& chain : chains_) {
    Record& record = records_.emplace_back(
        Record{.least_avoided = avoided.least_size(chain.nodes, now),
               .preferred = std::ranges::count(setbacks.preferred_, chain.nodes) > 0});
    for (const Setbacks::Entry& entry : setbacks.entries_) {
      const auto is_in_it = [&](NodeId node) { return std::ranges::count(entry.nodes, node) > 0; };
      const auto shared = std::ranges::count_if(chain.nodes, is_in_it);
      record.suspects = std::min<int64_t>(record.suspects + shared, UINT8_MAX);
      if (entry.nodes != chain.nodes) continue;
      record.least_refused = entry.least_refused;
      record.failed = entry.failed;
      record.had_room = entry.had_room;
    }
  }
}

// `rank_of` gives nothing for a chain that is out of the question. The lowest rank is the best.
template <typename Rank>
const Chain* Chooser::draw(std::span<const uint16_t> numbers, uint64_t random, Rank rank_of) const {
  decltype(rank_of(0)) best;
  size_t partitions = 0;
  for (const size_t number : numbers) {
    const auto rank = rank_of(number);
    if (!rank || (best && *best < *rank)) continue;
    if (std::exchange(best, rank) != rank) partitions = 0;
    partitions += chains_[number].partitions.size();
  }
  if (partitions == 0) return nullptr;
  size_t drawn = random % partitions;
  for (const size_t number : numbers) {
    if (rank_of(number) != best) continue;
    if (drawn < chains_[number].partitions.size()) return &chains_[number];
    drawn -= chains_[number].partitions.size();
  }
  return nullptr;
}

namespace {

template <typename... Fields>
std::optional<std::tuple<Fields...>> rank_if(bool eligible, Fields... fields) {
  return eligible ? std::optional(std::tuple(fields...)) : std::nullopt;
}

}  // namespace

const Chain* Chooser::with_room_for(uint64_t size, uint64_t random) const {
  const auto fits = [&](size_t number) { return size <= chains_[number].least_memory; };
  if (records_.empty()) {
    const auto rank_of = [&](size_t number) { return rank_if(fits(number)); };
    if (const Chain* chain = draw(view_.nearest, random, rank_of)) return chain;
  }
  return draw(all_, random, [&](size_t number) {
    const Record record = record_of(number);
    return rank_if(fits(number) && size < record.least_refused, !record.had_room, record.failed,
                   size >= record.least_avoided, !record.preferred, record.suspects,
                   view_.nearness[number]);
  });
}

const Chain* Chooser::last_resort(uint64_t size, bool nearest, uint64_t random) const {
  return draw(all_, random, [&](size_t number) {
    return rank_if(true, size > chains_[number].least_memory, record_of(number).failed,
                   nearest ? view_.nearness[number] : Nearness::kElsewhere);
  });
}

const Chain* Chooser::headed_by(uint16_t head, bool wary, uint64_t random) const {
  return draw(all_, random, [&](size_t number) {
    return rank_if(chains_[number].head() == head &&
                   (!wary || record_of(number).least_avoided == UINT64_MAX));
  });
}

}  // namespace leasehold::client
