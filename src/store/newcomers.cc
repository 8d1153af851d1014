#include "store/newcomers.h"

namespace leasehold::store {

void Newcomers::note(Object object, Event event, bool passing) {
  const Lock lock(mutex_);
  if (watches_.empty()) return;
  if (event == Event::kCame)
    entries_.try_emplace(&object.slot(), Entry{last_, {}}).first->second.passing = passing;
  const auto found = entries_.find(&object.slot());
  if (found == entries_.end()) return;
  const uint64_t bytes = event == Event::kLeft ? 0 : footprint(object.size());
  const bool kept = object.place() == Place::kKept || object.place() == Place::kLeased;
  const Held held{object.counted() ? 0 : bytes, kept ? bytes : 0,
                  found->second.passing ? bytes : 0};
  Held change = held;
  change.add(std::exchange(found->second.held, held), -1);
  if (const auto next = watches_.upper_bound(found->second.watch); next != watches_.begin()) {
    std::prev(next)->second.add(change, 1);
    total_.add(change, 1);
  }
  if (event == Event::kLeft) entries_.erase(found);
}

void Newcomers::inherit(Object old, Object next) {
  const Lock lock(mutex_);
  if (watches_.empty()) return;
  const auto found = old ? entries_.find(&old.slot()) : entries_.end();
  const uint64_t watch = found != entries_.end() ? found->second.watch : 0;
  entries_[&next.slot()] = {watch, {}};
}

uint64_t Newcomers::begin() {
  const Lock lock(mutex_);
  watches_[++last_] = {};
  watched_ = true;
  return last_;
}

void Newcomers::end(uint64_t watch) {
  const Lock lock(mutex_);
  const auto found = watches_.find(watch);
  found == watches_.begin() ? total_.add(found->second, -1)
                            : std::prev(found)->second.add(found->second, 1);
  watches_.erase(found);
  if (!watches_.empty()) return;
  watched_ = false;
  entries_.clear();
}

Newcomers::Held Newcomers::held_since(uint64_t watch) {
  const Lock lock(mutex_);
  Held held = total_;
  for (auto older = watches_.begin(); older->first != watch; ++older) held.add(older->second, -1);
  return held;
}

}  // namespace leasehold::store
