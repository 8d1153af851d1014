#include "weights/put_schedule.h"

#include <bit>

#include "base/check.h"
#include "weights/set.h"

namespace leasehold::weights {
namespace {

constexpr size_t kOnTheirWay = 24;  // Enough to fill a link while each passes between its copies.
// A put that takes twice the usual makes way for the next. At twice that, it is made elsewhere too.
constexpr Duration kLeastLate = 250ms;
// The nodes of a late put are avoided together, for this many times as long as it is late. One node
// alone cannot be judged: a slow one is quick with a few puts, and its partners are late with it.
constexpr int kAvoidedFor = 10;

}  // namespace

std::optional<PutSchedule::Put> PutSchedule::begin_next(Time now) {
  while (!refused_.empty()) {
    const size_t item = refused_.back();
    refused_.pop_back();
    if (has_untried_key(item)) return begin(choose_key(item, now), now);
  }
  const Duration late = std::max(2 * usual_, kLeastLate);
  size_t on_time = 0;
  for (Attempt& attempt : attempts_) {
    const Duration age = now - attempt.begun;
    if (age < late) {
      ++on_time;
      continue;
    }
    Time& until = avoided_until_[attempt.chain];
    until = std::max(until, now + kAvoidedFor * (age - late));
    const bool stuck = age >= (2 + attempt.looks) * late && items_.size() - left_ >= kOnTheirWay;
    if (!stuck || attempt.hedged || !has_untried_key(attempt.put.item)) continue;
    ++attempt.looks;
    const Choice other = choose_key(attempt.put.item, now);
    attempt.hedged = other.avoided_until < until;
    if (attempt.hedged) return begin(other, now);
  }
  if (on_time >= kOnTheirWay || next_ == items_.size()) return std::nullopt;
  return begin(choose_key(next_++, now), now);
}

void PutSchedule::note_stored(Put put, Time now) {
  const Attempt attempt = end(put);
  // Once all have begun, only the slowest are left to end.
  if (!attempt.hedged && next_ < items_.size()) usual_ += (now - attempt.begun - usual_) / 8;
  if (is_stored(put.item)) return;
  items_[put.item].stored_under = put.spare;
  --left_;
}

bool PutSchedule::note_failed(Put put, bool try_again) {
  end(put);
  if (try_again && has_untried_key(put.item)) refused_.push_back(put.item);
  const bool waits = has_untried_key(put.item) && std::ranges::count(refused_, put.item) > 0;
  return waits || is_stored(put.item) ||
         std::ranges::any_of(attempts_, [&](auto& each) { return each.put.item == put.item; });
}

std::vector<uint8_t> PutSchedule::spares() const {
  std::vector<uint8_t> spares;
  spares.reserve(items_.size());
  for (const Item& item : items_) spares.push_back(item.stored_under.value_or(0));
  return spares;
}

bool PutSchedule::has_untried_key(size_t item) const {
  return !is_stored(item) && std::popcount(items_[item].tried) <= kSpareKeys;
}

// The first of the untried keys whose nodes are avoided for the least time.
PutSchedule::Choice PutSchedule::choose_key(size_t item, Time now) const {
  Choice best;
  for (Put put{item}; put.spare <= kSpareKeys && best.avoided_until > now; ++put.spare) {
    if ((items_[item].tried >> put.spare & 1) != 0) continue;
    const uint64_t chain = chain_of_(put);
    const auto avoided = avoided_until_.find(chain);
    const Time until = avoided != avoided_until_.end() ? avoided->second : now;
    if (until < best.avoided_until) best = {put, chain, until};
  }
  return best;
}

PutSchedule::Put PutSchedule::begin(const Choice& choice, Time now) {
  items_[choice.put.item].tried |= 1U << choice.put.spare;
  attempts_.push_back({choice.put, choice.chain, now});
  return choice.put;
}

PutSchedule::Attempt PutSchedule::end(Put put) {
  const auto found = std::ranges::find(attempts_, put, &Attempt::put);
  LH_CHECK(found != attempts_.end());
  const Attempt attempt = *found;
  attempts_.erase(found);
  return attempt;
}

}  // namespace leasehold::weights
