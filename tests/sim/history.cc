#include "history.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/probe.h"
#include "setting.h"

namespace leasehold::sim {
namespace {

using Kind = Call::Kind;
using Answer = Call::Answer;
using Times = std::multimap<Version, Time>;

constexpr size_t kMaxStates = 2'000'000;

// When `version` had been noted `count` times.
Time nth(const Times& times, Version version, size_t count) {
  auto [each, end] = times.equal_range(version);
  for (; each != end && count > 1; --count) ++each;
  return each == end ? kNever : each->second;
}

// A call, with the times from which the value that it put may be missing.
struct Step : Call {
  Time hidden_from = kNever;  // Evicted or past its ttl on a copy. Another may yet serve it.
  Time gone_from = kNever;    // Consumed or lost.
};

// Looks for an order, depth first. Calls with no answer are tried only when nothing else fits.
class Search {
 public:
  explicit Search(const std::vector<Step>& steps) : steps_(steps), done_(steps.size()) {}

  bool run() { return extend({}, 0, false); }
  bool gave_up() const { return tried_.size() >= kMaxStates; }
  const Step& furthest() const { return steps_[furthest_]; }

 private:
  struct Register {
    const Step* held = nullptr;
    Version version = 0;
  };

  static bool needed(const Step& step) { return step.answer != Answer::kNone; }

  // Whether the key may read as missing at the end of `step`.
  static bool lapse(Register& now, const Step& step) {
    if (now.held != nullptr && now.held->hidden_from <= step.ended) return true;
    if (now.held != nullptr && now.held->gone_from > step.ended) return false;
    now.held = nullptr;
    return true;
  }

  static bool apply(Register& now, const Step& step) {
    if (step.kind == Kind::kGet)
      return step.answer == Answer::kNo ? lapse(now, step)
                                        : now.held && now.held->value == step.value;
    if (step.answer == Answer::kNo && step.kind == Kind::kPut) return now.held != nullptr;
    if (step.kind == Kind::kRemove && step.answer == Answer::kYes && !now.held) return false;
    if ((step.if_absent || step.answer == Answer::kNo) && !lapse(now, step)) return false;
    if (step.version != 0 && step.version <= now.version) return false;
    now = {step.kind == Kind::kPut ? &step : nullptr, std::max(now.version, step.version)};
    return true;
  }

  // Two unanswered calls in a row are no better than the second alone, unless it is if-absent.
  bool extend(Register now, size_t first, bool after_guess) {
    while (first < steps_.size() && (done_[first] || !needed(steps_[first]))) ++first;
    if (first == steps_.size()) return true;
    furthest_ = std::max(furthest_, first);
    if (gave_up() || !tried_.emplace(hash_, now.held, now.version, after_guess).second)
      return false;
    Time limit = kNever;
    size_t end = first;
    for (; end < steps_.size() && steps_[end].began <= limit; ++end) {
      if (!done_[end]) limit = std::min(limit, steps_[end].ended);
    }
    for (size_t i = first; i < end; ++i) {
      if (needed(steps_[i]) && steps_[i].began <= limit && take(now, i, first)) return true;
    }
    for (size_t i = end; i-- > 0;) {
      const Step& step = steps_[i];
      if (!needed(step) && step.began <= limit && (!after_guess || step.if_absent) &&
          take(now, i, first)) {
        return true;
      }
    }
    return false;
  }

  bool take(Register now, size_t i, size_t first) {
    if (done_[i] || !apply(now, steps_[i])) return false;
    const uint64_t mark = std::hash<std::string>()(std::to_string(i));
    done_[i] = true;
    hash_ ^= mark;
    const bool found = extend(now, first, !needed(steps_[i]));
    done_[i] = false;
    hash_ ^= mark;
    return found;
  }

  const std::vector<Step>& steps_;
  std::vector<bool> done_;
  uint64_t hash_ = 0;  // Of `done_`.
  std::set<std::tuple<uint64_t, const Step*, Version, bool>> tried_;
  size_t furthest_ = 0;
};

class KeyCheck {
 public:
  KeyCheck(const std::string& name, const KeyHistory& key, Duration clock_jumps, World& world)
      : name_(name), key_(key), clock_jumps_(clock_jumps), world_(world) {
    for (const Call& call : key.calls) steps_.push_back({call});
  }

  void run() {
    match_reads();
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut && step.version != 0 && !versions_.insert(step.version).second)
        world_.violate("P6: {} had version {:x} twice", name_, step.version);
    }
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut) find_excuses(step);
    }
    std::erase_if(steps_, [](const Step& step) {
      return step.answer == Answer::kRefused ||
             (step.kind == Kind::kGet && step.answer == Answer::kNone);
    });
    if (!world_.violation().empty()) return;
    Search search(steps_);
    if (search.run()) return;
    world_.violate("P6: {} has no order of its calls{} that gets past: {}", name_,
                   search.gave_up() ? ", among those tried," : "", search.furthest().text());
    for (const Step& step : steps_) world_.trace("  {}", step.text());
  }

 private:
  void match_reads() {
    std::map<uint64_t, Step*> puts;
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut) puts[step.value] = &step;
    }
    for (const Step& get : steps_) {
      if (get.kind != Kind::kGet || get.answer != Answer::kYes) continue;
      Step* put = puts[get.value];
      if (put == nullptr) return world_.violate("P1: {} gave bytes that were never put", name_);
      if (put->answer == Answer::kNo || put->answer == Answer::kRefused)
        return world_.violate("P4: {} gave a value that was refused: {}", name_, put->text());
      if (put->version != 0 && put->version != get.version)
        return world_.violate("once: a put of {} took effect twice: {}", name_, put->text());
      put->version = get.version;
      if (put->answer == Answer::kNone) LH_PROBE("sim.unanswered_put_was_read");
      put->answer = Answer::kYes;
    }
  }

  void find_excuses(Step& put) {
    const Retention& retention = put.retention;
    put.hidden_from = nth(key_.evictions, put.version, 1);
    const Time ttl_ends =
        retention.ttl == 0s
            ? kNever
            : put.began + retention.ttl * (1000 - kDriftPermille) / 1000 - clock_jumps_;
    if (retention.keep && put.hidden_from < ttl_ends)
      world_.violate("keep: {} was evicted: {}", name_, put.text());
    if (retention.reads > 0 &&
        put.hidden_from < std::min(ttl_ends, nth(key_.grants, put.version, retention.reads))) {
      world_.violate("reads: {} was evicted with leases still to come: {}", name_, put.text());
    }
    for (const auto& [version, time] : key_.evictions) {
      if (put.version == 0 && time >= put.began && !versions_.contains(version))
        put.hidden_from = std::min(put.hidden_from, time);
    }
    put.hidden_from = std::min(put.hidden_from, ttl_ends);
    if (retention.reads > 0) put.gone_from = nth(key_.verified_reads, put.version, retention.reads);
    const auto loss = std::lower_bound(key_.losses.begin(), key_.losses.end(), put.began);
    if (loss != key_.losses.end()) put.gone_from = std::min(put.gone_from, *loss);
  }

  const std::string& name_;
  const KeyHistory& key_;
  Duration clock_jumps_;
  World& world_;
  std::vector<Step> steps_;
  std::set<Version> versions_;
};

}  // namespace

std::string Call::text() const {
  constexpr std::array kKinds{"put", "remove", "get"};
  constexpr std::array kAnswers{"no answer", "yes", "no", "refused"};
  std::string text = fmt::format("{:.6f} to {:.6f} {}{}: {}, value {}, version {:x}",
                                 World::seconds(began), ended == kNever ? 0 : World::seconds(ended),
                                 kKinds[static_cast<size_t>(kind)], if_absent ? " if absent" : "",
                                 kAnswers[static_cast<size_t>(answer)], value, version);
  if (kind != Kind::kPut) return text;
  return fmt::format("{}, keep {}, reads {}, ttl {:.3f}", text, retention.keep, retention.reads,
                     World::seconds(retention.ttl));
}

void check(const History& history, World& world) {
  for (const auto& [name, key] : history.keys) {
    if (world.violation().empty()) KeyCheck(name, key, history.clock_jumps, world).run();
  }
}

}  // namespace leasehold::sim
