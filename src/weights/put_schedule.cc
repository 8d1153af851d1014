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
constexpr Duration kLongestAvoided = 1min;

}  // namespace

std::optional<PutSchedule::Put> PutSchedule::begin_next(Time now) {
  while (!refused_.empty()) {
    const Choice choice = std::move(refused_.back());
    refused_.pop_back();
    if (!is_stored(choice.put.item))
      return begin(choose_key(choice.put.item, now).value_or(choice), now);
  }
  const Duration late = std::max(2 * usual_, kLeastLate);
  size_t on_time = 0;
  for (Attempt& attempt : attempts_) {
    const Duration age = now - attempt.begun;
    if (age < late) {
      ++on_time;
      continue;
    }
    // A wait for room says nothing of how quick the nodes are.
    const bool waits = attempt.put.turns > 0;
    if (!waits)
      avoided_.add(attempt.chain, now + std::min(kAvoidedFor * (age - late), kLongestAvoided), now);
    const bool stuck = age >= (2 + attempt.looks) * late && items_.size() - left_ >= kOnTheirWay;
    if (!stuck || attempt.hedged || is_stored(attempt.put.item)) continue;
    ++attempt.looks;
    const std::optional<Choice> other = choose_key(attempt.put.item, now);
    if (!other || (waits ? other->avoided_until > now
                         : other->avoided_until >= avoided_.until(attempt.chain, now)))
      continue;
    attempt.hedged = true;
    return begin(*other, now);
  }
  if (on_time >= kOnTheirWay || next_ == items_.size()) return std::nullopt;
  const size_t item = next_++;
  std::optional<Choice> choice = choose_key(item, now);
  if (!choice) choice = choose_wait(item);
  return begin(choice.value_or(Choice{{item}}), now);
}

void PutSchedule::note_stored(Put put, Time now) {
  const Attempt attempt = end(put);
  full_.erase(attempt.chain);
  // Once all have begun, only the slowest are left to end.
  if (!attempt.hedged && put.turns == 0 && next_ < items_.size())
    usual_ += (now - attempt.begun - usual_) / 8;
  if (is_stored(put.item)) return;
  items_[put.item].stored_under = put.spare;
  --left_;
}

bool PutSchedule::note_failed(Put put, bool try_again) {
  end(put);
  const auto is_same = [&](const Choice& each) { return each.put.item == put.item; };
  if (is_stored(put.item) || std::ranges::any_of(refused_, is_same)) return true;
  std::optional<Choice> next = try_again ? choose_key(put.item, Time(0)) : std::nullopt;
  if (try_again && !next && !is_on_its_way(put.item)) next = choose_wait(put.item);
  if (next) refused_.push_back(*next);
  return next || is_on_its_way(put.item);
}

bool PutSchedule::note_full(Put put) {
  full_.insert(chain_of_(put));
  items_[put.item].tried &= ~(uint64_t{1} << put.spare);
  return note_failed(put, true);
}

std::vector<uint8_t> PutSchedule::spares() const {
  std::vector<uint8_t> spares;
  spares.reserve(items_.size());
  for (const Item& item : items_) spares.push_back(item.stored_under.value_or(0));
  return spares;
}

bool PutSchedule::is_on_its_way(size_t item) const {
  return std::ranges::any_of(attempts_, [&](auto& each) { return each.put.item == item; });
}

// Of the first few keys whose nodes have room, the first untried one that is avoided least.
std::optional<PutSchedule::Choice> PutSchedule::choose_key(size_t item, Time now) const {
  Choice best;
  int with_room = 0;
  for (Put put{item}; put.spare <= kLastSpareKey && best.avoided_until > now; ++put.spare) {
    const client::NodeSet chain = chain_of_(put);
    if (full_.contains(chain)) continue;
    if (with_room++ > kSpareKeys) break;
    if ((items_[item].tried >> put.spare & 1) != 0) continue;
    const Time until = avoided_.until(chain, now);
    if (until < best.avoided_until) best = {put, chain, until};
  }
  return best.avoided_until != kNever ? std::optional(best) : std::nullopt;
}

std::optional<PutSchedule::Choice> PutSchedule::choose_wait(size_t item) const {
  std::vector<Choice> choices;  // One for each chain.
  for (Put put{item}; put.spare <= kLastSpareKey && choices.size() < kTurns; ++put.spare) {
    const client::NodeSet chain = chain_of_(put);
    if (full_.contains(chain) && std::ranges::count(choices, chain, &Choice::chain) == 0)
      choices.push_back({put, chain});
  }
  const uint8_t waited = items_[item].turns_waited;
  if (choices.empty() || waited == kTurns) return std::nullopt;
  Choice choice = choices[waited % choices.size()];
  choice.put.turns = choices.size() > 1 ? 1 : kTurns - waited;
  return choice;
}

PutSchedule::Put PutSchedule::begin(const Choice& choice, Time now) {
  items_[choice.put.item].tried |= uint64_t{1} << choice.put.spare;
  items_[choice.put.item].turns_waited += choice.put.turns;
  attempts_.push_back({choice.put, choice.chain, now});
  return choice.put;
}

PutSchedule::Attempt PutSchedule::end(Put put) {
  const auto found = std::ranges::find(attempts_, put, &Attempt::put);
  LH_CHECK(found != attempts_.end());
  Attempt attempt = std::move(*found);
  attempts_.erase(found);
  return attempt;
}

}  // namespace leasehold::weights
