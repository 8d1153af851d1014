#include "lease_schedule.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <map>
#include <random>

namespace leasehold::model {
namespace {

struct Holder {
  Time safe_until;  // In true time plus forward steps, which no design can tell apart.
  Time granted;     // In true time.
};

struct Read {
  uint32_t slot = 0;
  uint64_t id = 0;
  Time sent{0};
  bool leaks = false;
  lease::Token token;
  uint64_t boot = 0;
};

class Schedule {
 public:
  Schedule(const DesignMaker& make, lease::Timing timing, const Faults& faults, uint64_t seed)
      : timing_(timing), faults_(faults), random_(seed), design_(make(clock_, timing)) {}

  Verdict run() {
    for (uint32_t slot = 0; slot < kSlots; ++slot) plan_readers(slot);
    if (faults_.one_crash_on_busy_object) {
      after(between(0s, timing_.ttl), [this] { send({.slot = 0, .leaks = true}); });
    }
    if (faults_.clock_steps) plan_clock_steps();
    while (!events_.empty()) {
      auto event = events_.extract(events_.begin());
      pass_until(event.key());
      event.mapped()();
      audit();
    }
    pass_until(now_ + timing_.ttl + 2 * timing_.skew);
    verdict_.free_at_end = true;
    for (uint32_t slot = 0; slot < kSlots; ++slot) verdict_.free_at_end &= !design_->held(slot);
    return verdict_;
  }

 private:
  enum class Step : uint8_t { kRequest, kBeforeLock, kInLock, kReply, kNone };

  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  Duration between(Duration low, Duration high) {
    return Duration(std::uniform_int_distribution(low.count(), high.count())(random_));
  }
  // From a microsecond up, with every order of magnitude as likely as the next.
  Duration up_to(Duration most) {
    std::uniform_real_distribution<double> power(3, std::log10(static_cast<double>(most.count())));
    return Duration(static_cast<int64_t>(std::pow(10, power(random_))));
  }
  Duration stall() {
    return chance(0.5) ? up_to(timing_.ttl) : between(timing_.ttl, 2 * timing_.ttl);
  }
  void after(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  // Slot 0 is busy for two TTLs, with reads that overlap. The others get a few short bursts.
  void plan_readers(uint32_t slot) {
    const int bursts = slot == 0 ? 1 : 4;
    const int reads = slot == 0 ? 300 : 8;
    for (int burst = 0; burst < bursts; ++burst) {
      const Duration start = slot == 0 ? 0s : between(0s, 2 * timing_.ttl);
      const Duration length = slot == 0 ? 2 * timing_.ttl : up_to(timing_.skew);
      for (int i = 0; i < reads; ++i) {
        after(start + between(0s, length),
              [this, slot] { send({.slot = slot, .leaks = chance(faults_.leak)}); });
      }
    }
  }

  // A backward step hides the time since the last reading, so steps come at most four to a lease.
  void plan_clock_steps() {
    const Duration gap = (timing_.ttl + timing_.skew) / 3;
    for (Duration at = between(0s, gap); at < 4 * timing_.ttl; at += between(gap, 2 * gap)) {
      after(at, [this] {
        if (chance(0.5)) return clock_.advance(-stall());
        const Duration step = chance(0.8) ? up_to(timing_.skew / 2) : stall();
        clock_.advance(step);
        forward_steps_ += step;
      });
    }
  }

  void send(Read read) {
    read.sent = now_ + forward_steps_;
    Step stalls = chance(faults_.lock_wait) ? Step::kBeforeLock : Step::kNone;
    if (chance(faults_.stall)) stalls = static_cast<Step>(random_() % 4);
    const auto delay = [this, stalls](Step step) { return step == stalls ? stall() : 1us; };
    after(delay(Step::kRequest), [this, read, stalls, delay] {
      after(delay(Step::kBeforeLock), [this, read, stalls, delay, arrived = clock_.now()] {
        const Read granted = record(read, design_->grant(read.slot, arrived));
        if (stalls == Step::kInLock) advance(stall());
        after(delay(Step::kReply), [this, granted] { hold(granted); });
      });
    });
    if (chance(faults_.reuse)) reuse(random_() % kSlots);
    if (chance(faults_.restart)) {
      design_->restart();
      ++boot_;
    }
  }

  Read record(Read read, const lease::Token& token) {
    read.id = ++verdict_.grants;
    read.token = token;
    read.boot = boot_;
    holders_[read.slot][read.id] = {read.sent + timing_.ttl + timing_.skew / 2, now_};
    return read;
  }

  void hold(const Read& read) {
    if (chance(faults_.damage)) {
      lease::Token damaged = read.token;
      const uint64_t bit = random_() % (8 * sizeof damaged);
      reinterpret_cast<std::byte*>(&damaged)[bit / 8] ^= std::byte{1} << (bit % 8);
      design_->release(damaged);
    }
    if (chance(faults_.renew)) after(stall(), [this, read] { renew(read); });
    if (read.leaks) return;
    Duration delay = between(0s, timing_.ttl / 50);
    if (chance(faults_.reorder)) delay += between(0s, timing_.ttl);
    if (chance(faults_.late)) delay = timing_.ttl + (chance(0.5) ? up_to(timing_.skew) : stall());
    after(delay, [this, read] { release(read); });
    if (chance(faults_.duplicate)) after(delay + stall(), [this, read] { release(read); });
  }

  void release(const Read& read) {
    design_->release(read.token);
    if (read.boot == boot_) holders_[read.slot].erase(read.id);
  }

  void renew(Read read) {
    const auto holder = holders_[read.slot].find(read.id);
    const bool known = holder != holders_[read.slot].end() && read.boot == boot_;
    const bool live = known && now_ + forward_steps_ < holder->second.safe_until;
    const std::optional<lease::Token> token = design_->renew(read.token);
    if (token ? !known : live) report(verdict_.wrong_renewal, read.slot);
    if (!token) return;
    const Read old = read;
    read.sent = now_ + forward_steps_;
    hold(record(read, *token));
    release(old);
  }

  void reuse(uint32_t slot) {
    if (design_->held(slot)) return;
    design_->reuse(slot);
    holders_[slot].clear();
  }

  void advance(Duration step) {
    now_ += step;
    clock_.advance(step);
  }

  // The node's timer looks twenty times in each skew bound.
  void pass_until(Time time) {
    const Duration tick = timing_.skew / 20;
    while (time - now_ > tick) {
      advance(tick);
      audit();
    }
    if (time > now_) advance(time - now_);
  }

  void audit() {
    for (uint32_t slot = 0; slot < kSlots; ++slot) {
      auto& holders = holders_[slot];
      std::erase_if(holders, [this](const auto& holder) {
        return now_ >= holder.second.granted + timing_.ttl + timing_.skew;
      });
      if (!design_->held(slot)) {
        for (const auto& holder : holders) {
          if (now_ + forward_steps_ < holder.second.safe_until) report(verdict_.freed_early, slot);
        }
      } else if (holders.empty()) {
        report(verdict_.held_late, slot);
      } else {
        const Duration age = now_ - holders.rbegin()->second.granted;
        verdict_.longest_hold = std::max(verdict_.longest_hold, age);
      }
    }
  }

  void report(std::string& violation, uint32_t slot) {
    if (violation.empty()) violation = fmt::format("slot {} at {} ns", slot, now_.count());
  }

  lease::Timing timing_;
  Faults faults_;
  std::mt19937_64 random_;
  ManualClock clock_;
  std::unique_ptr<Design> design_;
  std::multimap<Time, std::function<void()>> events_;
  std::array<std::map<uint64_t, Holder>, kSlots> holders_;
  Time now_{0};
  Duration forward_steps_{0};
  uint64_t boot_ = 0;
  Verdict verdict_;
};

}  // namespace

Verdict run_schedule(const DesignMaker& make, lease::Timing timing, const Faults& faults,
                     uint64_t seed) {
  return Schedule(make, timing, faults, seed).run();
}

}  // namespace leasehold::model
