// Lets a bounded number through at a time, in the order that they came. Any thread may use it.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/mutex.h"

namespace leasehold::wire {

class Turnstile : public std::enable_shared_from_this<Turnstile> {
 public:
  // A place in line, and then one of the turns. Its end gives up either.
  class Place {
   public:
    Place(std::shared_ptr<Turnstile> turnstile, std::function<void()> on_turn);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // If not, `on_turn` is called once it has its turn.
    bool had_turn_at_once() const { return had_turn_at_once_; }

   private:
    const std::shared_ptr<Turnstile> turnstile_;
    const std::function<void()> on_turn_;
    bool had_turn_at_once_ = false;
    // Under the turnstile's lock.
    bool has_turn_ = false;
    std::list<Place*>::iterator in_line_;
  };

  explicit Turnstile(size_t turns) : free_turns_(turns) {}

  // `on_turn` runs under the lock, on the thread that has ended a turn. It must end no Place.
  std::shared_ptr<Place> enter(std::function<void()> on_turn) {
    return std::make_shared<Place>(shared_from_this(), std::move(on_turn));
  }

 private:
  Mutex mutex_;
  size_t free_turns_ ABSL_GUARDED_BY(mutex_);
  std::list<Place*> line_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::wire
