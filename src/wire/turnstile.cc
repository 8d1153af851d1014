#include "wire/turnstile.h"

namespace leasehold::wire {

Turnstile::Place::Place(std::shared_ptr<Turnstile> turnstile, std::function<void()> on_turn)
    : turnstile_(std::move(turnstile)), on_turn_(std::move(on_turn)) {
  Turnstile& owner = *turnstile_;
  const Lock lock(owner.mutex_);
  has_turn_ = had_turn_at_once_ = owner.free_turns_ > 0;
  if (has_turn_) {
    --owner.free_turns_;
  } else {
    in_line_ = owner.line_.insert(owner.line_.end(), this);
  }
}

Turnstile::Place::~Place() {
  Turnstile& owner = *turnstile_;
  const Lock lock(owner.mutex_);
  if (!has_turn_) {
    owner.line_.erase(in_line_);
  } else if (owner.line_.empty()) {
    ++owner.free_turns_;
  } else {
    Place& next = *owner.line_.front();
    owner.line_.pop_front();
    next.has_turn_ = true;
    next.on_turn_();
  }
}

}  // namespace leasehold::wire
