#include "queue/order.h"

#include "base/check.h"

namespace leasehold::queue {

Order::Place Order::place_of(ItemId id, const Item& item) {
  return {item.state == Item::State::kHeld ? item.held_until : item.arrived, id.version,
          id.partition};
}

Order::Ranking* Order::ranking(Item::State state) {
  if (!by_step_) return nullptr;
  if (state == Item::State::kReady) return &*by_step_;
  return state == Item::State::kHeld ? &held_by_step_ : nullptr;
}

void Order::move(ItemId id, Item& item, Item::State state, Time held_until) {
  if (item.state != Item::State::kIdle) LH_CHECK(line(item.state).erase(place_of(id, item)) == 1);
  if (Ranking* old = ranking(item.state)) old->erase({item.step, place_of(id, item)});
  note_change(id);
  item.state = state;
  item.held_until = held_until;
  rank(id, item);
  if (state != Item::State::kIdle) line(state).insert(line(state).end(), place_of(id, item));
}

std::optional<ItemId> Order::first(Item::State state, Time by) const {
  const Line& places = line(state);
  if (places.empty() || places.begin()->time > by) return std::nullopt;
  return ItemId{places.begin()->partition, places.begin()->version};
}

void Order::each(Item::State state, absl::FunctionRef<void(ItemId)> visit) const {
  for (const Place& place : line(state)) visit({place.partition, place.version});
}

bool Order::order_by_step() {
  if (by_step_) return false;
  by_step_.emplace();
  return true;
}

void Order::rank(ItemId id, const Item& item) {
  if (Ranking* its = ranking(item.state)) its->emplace(item.step, place_of(id, item));
}

void Order::set_step(ItemId id, Item& item, uint64_t step) {
  if (Ranking* its = ranking(item.state); its && its->erase({item.step, place_of(id, item)}) > 0)
    its->emplace(step, place_of(id, item));
  item.step = step;
  note_change(id);
}

std::optional<ItemId> Order::lowest_step(uint64_t at_most) const {
  if (by_step_->empty() || by_step_->begin()->first > at_most) return std::nullopt;
  const Place& place = by_step_->begin()->second;
  return ItemId{place.partition, place.version};
}

std::vector<uint64_t> Order::lowest_steps(size_t most) const {
  std::vector<uint64_t> steps;
  for (auto next = by_step_->begin(); next != by_step_->end() && steps.size() < most; ++next)
    steps.push_back(next->first);
  return steps;
}

uint64_t Order::lowest_held_step(uint64_t below, absl::FunctionRef<bool(ItemId)> test) const {
  for (const auto& [step, place] : held_by_step_) {
    if (step >= below) break;
    if (test({place.partition, place.version})) return step;
  }
  return below;
}

Duration Order::longest_wait(Time now) const {
  const Line& ready = line(Item::State::kReady);
  return ready.empty() ? 0s : now - ready.begin()->time;
}

}  // namespace leasehold::queue
