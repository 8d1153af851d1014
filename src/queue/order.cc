#include "queue/order.h"

#include "base/check.h"

namespace leasehold::queue {

Order::Place Order::place_of(ItemId id, const Item& item) {
  return {item.state == Item::State::kHeld ? item.held_until : item.arrived, id.version,
          id.partition};
}

void Order::move(ItemId id, Item& item, Item::State state, Time held_until) {
  if (item.state != Item::State::kIdle) LH_CHECK(line(item.state).erase(place_of(id, item)) == 1);
  item.state = state;
  item.held_until = held_until;
  if (state != Item::State::kIdle) line(state).insert(line(state).end(), place_of(id, item));
}

std::optional<ItemId> Order::first(Item::State state, Time by) const {
  const Line& places = line(state);
  if (places.empty() || places.begin()->time > by) return std::nullopt;
  return ItemId{places.begin()->partition, places.begin()->version};
}

Duration Order::longest_wait(Time now) const {
  const Line& ready = line(Item::State::kReady);
  return ready.empty() ? 0s : now - ready.begin()->time;
}

}  // namespace leasehold::queue
