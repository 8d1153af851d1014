// True time, chance and the order of events.
//
// Invariant: every choice comes from one generator, and events of one instant run in the order in
// which they were made. So the seed fixes the whole run.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>

#include "base/clock.h"

namespace leasehold::sim {

using Action = std::function<void()>;

// One process. Its events wait while it is paused, and are dropped once it has died.
struct Life {
  int host = 0;
  bool alive = true;
  Time paused_until{0};
};

class World final : public Clock {
 public:
  World(uint64_t seed, bool tracing) : random_(seed), tracing_(tracing) {}

  Time now() const override { return now_; }
  void after(Duration delay, Action action) { events_.emplace(now_ + delay, std::move(action)); }
  void after(Duration delay, std::shared_ptr<Life> life, Action action) {
    events_.emplace(now_ + delay, Event{std::move(action), std::move(life)});
  }

  // Runs until `done` holds or a promise is broken.
  void run(const bool& done) {
    while (!done && violation_.empty() && !events_.empty()) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      const Life* life = event.mapped().life.get();
      if (life != nullptr && !life->alive) continue;
      if (life != nullptr && now_ < life->paused_until) {
        event.key() = life->paused_until + up_to(2ms);
        events_.insert(std::move(event));
        continue;
      }
      fingerprint_ = fingerprint_ * 31 + now_.count();
      event.mapped().action();
    }
    events_.clear();
  }

  uint64_t bits() { return random_(); }
  size_t below(size_t bound) { return random_() % bound; }
  bool percent(size_t chance) { return below(100) < chance; }
  Duration up_to(Duration limit) { return Duration(below(limit.count() + 1)); }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing_)
      fmt::print("{:.6f} {}\n", seconds(now_), fmt::format(format, std::forward<Args>(args)...));
  }
  template <typename... Args>
  void violate(fmt::format_string<Args...> format, Args&&... args) {
    if (violation_.empty()) violation_ = fmt::format(format, std::forward<Args>(args)...);
  }

  static double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
  bool tracing() const { return tracing_; }
  const std::string& violation() const { return violation_; }
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Event {
    explicit Event(Action what, std::shared_ptr<Life> whose = nullptr)
        : action(std::move(what)), life(std::move(whose)) {}
    Action action;
    std::shared_ptr<Life> life;
  };

  Time now_{0};
  std::multimap<Time, Event> events_;
  std::mt19937_64 random_;
  bool tracing_;
  std::string violation_;
  uint64_t fingerprint_ = 0;
};

}  // namespace leasehold::sim
