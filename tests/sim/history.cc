#include "history.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/probe.h"
#include "setting.h"
#include "wire/partition_map.h"

namespace leasehold::sim {
namespace {

using Kind = Call::Kind;
using Answer = Call::Answer;
using Times = std::multimap<Version, Time>;

constexpr size_t kMaxStates = 2'000'000;
constexpr size_t kStatesInASparingPass = 50'000;
constexpr size_t kGuessesBefore = 16;  // So many calls before one that a pass could not place.

// When `version` had been noted `count` times. A get notes its start once it ends, so out of order.
Time nth(const Times& times, Version version, size_t count) {
  std::vector<Time> noted;
  for (auto [each, end] = times.equal_range(version); each != end; ++each)
    noted.push_back(each->second);
  std::ranges::sort(noted);
  return count <= noted.size() ? noted[count - 1] : kNever;
}

// A call, with the time from which the value that it put may be missing.
struct Step : Call {
  Time gone_from = kNever;
};

// Looks for an order, depth first. Puts go in the order of their versions, a value stays until all
// its reads are placed, and a call with no answer is tried only when nothing else fits.
class Search {
 public:
  // It tries a call with no answer only while the first call left is one of `may_guess`.
  Search(const std::vector<Step>& steps, std::vector<bool> may_guess, size_t max_states)
      : steps_(steps),
        may_guess_(std::move(may_guess)),
        max_states_(max_states),
        done_(steps.size()) {
    for (const Step& step : steps) {
      if (step.kind == Kind::kPut && step.version != 0) versions_.push_back(step.version);
      if (is_hit(step)) ++reads_[step.value];
    }
    std::sort(versions_.begin(), versions_.end());
  }

  bool run() { return extend({}, 0, false); }
  bool gave_up() const { return tried_.size() >= max_states_; }
  size_t furthest() const { return furthest_; }

 private:
  struct Register {
    const Step* held = nullptr;
    size_t reads_left = 0;
    size_t versions = 0;  // How many have been put.
  };

  static bool needed(const Step& step) { return step.answer != Answer::kNone; }
  static bool is_hit(const Step& step) {
    return step.kind == Kind::kGet && step.answer == Answer::kYes;
  }

  // Whether `step` is answered rightly, and changes nothing.
  static bool observes(const Register& now, const Step& step) {
    if (is_hit(step)) return now.held != nullptr && now.held->value == step.value;
    return step.answer == Answer::kNo && (step.kind == Kind::kPut) == (now.held != nullptr);
  }

  bool changes(Register& now, const Step& step) {
    if (now.reads_left > 0 || is_hit(step)) return false;
    const bool may_be_missing = now.held == nullptr || now.held->gone_from <= step.ended;
    if (step.kind != Kind::kPut) {
      if (now.held == nullptr || (step.answer == Answer::kNo && !may_be_missing)) return false;
      now.held = nullptr;
      return true;
    }
    if (step.answer == Answer::kNo || (step.if_absent && !may_be_missing)) return false;
    if (step.version != 0 && step.version != versions_[now.versions++]) return false;
    now.held = &step;
    now.reads_left = reads_[step.value];
    return true;
  }

  bool extend(const Register& now, size_t first, bool after_guess) {
    while (first < steps_.size() && (done_[first] || !needed(steps_[first]))) ++first;
    if (first == steps_.size()) return true;
    furthest_ = std::max(furthest_, first);
    if (gave_up() || !tried_.emplace(hash_, now.held, after_guess).second) return false;
    Time limit = kNever;
    size_t end = first;
    for (; end < steps_.size() && steps_[end].began <= limit; ++end) {
      if (!done_[end]) limit = std::min(limit, steps_[end].ended);
    }
    for (size_t i = first; i < end; ++i) {
      if (done_[i] || !observes(now, steps_[i])) continue;
      return take({now.held, now.reads_left - (is_hit(steps_[i]) ? 1 : 0), now.versions}, i, first);
    }
    const auto fits = [&](size_t i) {
      const Step& step = steps_[i];
      const bool undoes_guess = after_guess && step.kind == Kind::kPut && !step.if_absent;
      Register next = now;
      return !done_[i] && !undoes_guess && changes(next, step) && take(next, i, first);
    };
    for (size_t i = first; i < end; ++i) {
      if (needed(steps_[i]) && fits(i)) return true;
    }
    for (size_t i = may_guess_[first] ? end : 0; i-- > 0;) {
      if (!needed(steps_[i]) && fits(i)) return true;
    }
    return false;
  }

  bool take(const Register& next, size_t i, size_t first) {
    const uint64_t mark = std::hash<std::string>()(std::to_string(i));
    done_[i] = true;
    hash_ ^= mark;
    const bool found = extend(next, first, !needed(steps_[i]));
    done_[i] = false;
    hash_ ^= mark;
    return found;
  }

  const std::vector<Step>& steps_;  // In the order in which they began.
  std::vector<bool> may_guess_;
  size_t max_states_;
  std::vector<Version> versions_;
  std::map<uint64_t, size_t> reads_;
  std::vector<bool> done_;
  uint64_t hash_ = 0;  // Of `done_`.
  std::set<std::tuple<uint64_t, const Step*, bool>> tried_;
  size_t furthest_ = 0;
};

// A search may spend a call with no answer on mending a poor order, need it much later, and have
// too far to go back. These passes guess only where the one before was stuck.
bool has_an_order_with_few_guesses(const std::vector<Step>& steps) {
  for (std::vector<bool> may_guess(steps.size());;) {
    Search search(steps, may_guess, kStatesInASparingPass);
    if (search.run()) return true;
    const size_t stuck = search.furthest();
    if (may_guess[stuck]) return false;
    for (size_t i = stuck - std::min(stuck, kGuessesBefore); i <= stuck; ++i) may_guess[i] = true;
  }
}

class KeyCheck {
 public:
  KeyCheck(const std::string& name, const KeyHistory& key, const History& history, World& world)
      : name_(name), key_(key), history_(history), world_(world) {
    for (const Call& call : key.calls) steps_.push_back({call});
    std::stable_sort(steps_.begin(), steps_.end(),
                     [](const Step& a, const Step& b) { return a.began < b.began; });
  }

  void run() {
    match_reads();
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut && step.version != 0 && !versions_.insert(step.version).second)
        world_.violate("P6: {} had version {:x} twice", name_, step.version);
    }
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut) find_excuses(step);
      if (step.kind == Kind::kPut && step.retention.ttl > 0s) check_ttl(step);
      if (step.kind == Kind::kPut && step.retention.reads > 0) check_consumed(step);
    }
    const std::vector<Reversion>& reversions = key_.reversions;
    for (size_t i = 0; i < reversions.size(); ++i)
      allow_reversion(reversions[i], i + 1 < reversions.size() ? reversions[i + 1].at : kNever);
    std::erase_if(steps_, [](const Step& step) {
      return step.answer == Answer::kRefused ||
             (step.kind == Kind::kGet && step.answer == Answer::kNone);
    });
    if (!world_.violation().empty()) return;
    Search search(steps_, std::vector(steps_.size(), true), kMaxStates);
    if (search.run() || (search.gave_up() && has_an_order_with_few_guesses(steps_))) return;
    world_.violate("P6: {} has no order of its calls{} that gets past: {}", name_,
                   search.gave_up() ? ", among those tried," : "",
                   steps_[search.furthest()].text());
    for (const Step& step : steps_) world_.trace("  {}", step.text());
  }

 private:
  void match_reads() {
    std::map<uint64_t, Step*> puts;
    for (Step& step : steps_) {
      if (step.kind == Kind::kPut) puts[step.value] = &step;
    }
    std::vector<Call> sightings;
    for (const Step& step : steps_) {
      if (step.kind != Kind::kRemove && step.answer == Answer::kYes) sightings.push_back(step);
    }
    for (const Call& get : sightings) {
      if (get.kind != Kind::kGet) continue;
      Step* put = puts[get.value];
      if (put == nullptr) return world_.violate("P1: {} gave bytes that were never put", name_);
      if (put->answer == Answer::kNo || put->answer == Answer::kRefused)
        return world_.violate("P4: {} gave a value that was refused: {}", name_, put->text());
      put->version = std::max(put->version, get.version);
      if (put->answer == Answer::kNone) LH_PROBE("sim.unanswered_put_was_read");
      put->answer = Answer::kYes;
    }
    for (const Call& seen : sightings) {
      const Step& put = *puts[seen.value];
      if (seen.version != put.version && !key_.went_back(put.version, seen.version, seen.ended))
        return world_.violate("once: a put of {} took effect twice: {}", name_, put.text());
    }
  }

  // A chain goes on in its old term until it hears of the operator's choice. Its head may then
  // start a put whose client has given up. One that was read before the choice is no such put.
  bool reads_a_later_put(const Step& get, const Reversion& reversion) const {
    if (reversion.survivors.upper_bound(get.version) != reversion.survivors.end()) return false;
    const bool is_of_old_term =
        (get.version >> kTermShift) + 1 == reversion.first_after >> kTermShift;
    const bool was_read = std::ranges::any_of(key_.calls, [&](const Call& read) {
      return read.kind == Kind::kGet && read.answer == Answer::kYes &&
             read.version == get.version && read.ended < reversion.at;
    });
    return std::ranges::any_of(key_.calls, [&](const Call& put) {
      const Time last_open = put.answer == Answer::kYes ? put.ended : put.began;
      const bool was_waiting = put.answer == Answer::kNone && is_of_old_term && !was_read;
      return put.kind == Kind::kPut && put.value == get.value &&
             (last_open > reversion.at || was_waiting);
    });
  }

  // It counts as a put of whichever earlier value is read last before the `next` one. It must not
  // undo a write that began after it, or that was waiting for it.
  void allow_reversion(const Reversion& reversion, Time next) {
    const Time time = reversion.at;
    Step again{{.kind = Kind::kPut, .began = time, .value = UINT64_MAX - steps_.size()}, time};
    std::set<uint64_t> earlier;
    std::optional<uint64_t> returned;
    for (const Step& step : steps_) {
      const bool is_later = step.began > time || step.version >= reversion.first_after;
      if (step.kind == Kind::kPut && step.began < time && !is_later) earlier.insert(step.value);
      if (step.answer != Answer::kYes || step.ended < time || step.ended >= next) continue;
      if (step.kind == Kind::kGet && earlier.contains(step.value)) returned = step.value;
      if (step.kind == Kind::kGet && step.began > time && step.version != 0 &&
          step.version < reversion.first_after) {
        LH_PROBE("sim.read_after_recover");
        if (!reversion.survivors.contains(step.version) && !reads_a_later_put(step, reversion))
          world_.violate("recover: {} lost the newest version that remained: {}", name_,
                         step.text());
      }
      if (step.kind != Kind::kGet && is_later) again.ended = std::min(again.ended, step.ended);
    }
    for (Step& get : steps_) {
      if (get.kind == Kind::kGet && get.ended >= time && get.ended < next && get.value == returned)
        get.value = again.value;
    }
    again.answer = returned ? Answer::kYes : Answer::kNone;
    if (!returned) again.ended = kNever;
    steps_.insert(std::ranges::lower_bound(steps_, time, {}, &Step::began), again);
  }

  // A put has been stored by the time that it is acknowledged or read.
  void check_ttl(const Step& put) {
    Time stored = put.ended;
    Time last_read{0};
    for (const Step& get : steps_) {
      if (get.kind != Kind::kGet || get.answer != Answer::kYes || get.value != put.value) continue;
      stored = std::min(stored, get.ended);
      last_read = std::max(last_read, get.began);
    }
    if (last_read - stored > put.retention.ttl + kTiming.skew)
      world_.violate("ttl: {} was read at {:.6f}: {}", name_, World::seconds(last_read),
                     put.text());
  }

  // At most k readers are told that they have the value, and no get that begins after the last read
  // was acknowledged may have it.
  void check_consumed(const Step& put) {
    if (std::ranges::lower_bound(key_.losses, put.began) != key_.losses.end()) return;
    if (key_.whole_reads.count(put.version) > put.retention.reads)
      return world_.violate("reads: {} had a reader too many: {}", name_, put.text());
    for (const Step& get : steps_) {
      if (get.kind != Kind::kGet || get.answer != Answer::kYes || get.value != put.value) continue;
      uint32_t added = 0;
      for (const auto& [id, read] : key_.acknowledged_reads) {
        if (read.version != put.version || read.at >= get.began) continue;
        ++added;
      }
      if (added >= put.retention.reads)
        return world_.violate("reads: {} outlived its last read: {}", name_, get.text());
    }
  }

  // A count uses a read only if its reader has the value.
  Time consumed_from(const Step& put) const {
    Times readers = key_.whole_reads;
    readers.insert(key_.unconfirmed_reads.begin(), key_.unconfirmed_reads.end());
    return std::max(nth(key_.verified_reads, put.version, put.retention.reads),
                    nth(readers, put.version, put.retention.reads));
  }

  void find_excuses(Step& put) {
    const Retention& retention = put.retention;
    const Time evicted = nth(key_.evictions, put.version, 1);
    const Time ttl_ends =
        retention.ttl == 0s
            ? kNever
            : put.began + retention.ttl * (1000 - kDriftPermille) / 1000 - history_.clock_jumps;
    if (history_.never_full && (evicted < ttl_ends || put.found_full))
      world_.violate("P4: {} was evicted or refused with room to spare: {}", name_, put.text());
    if (retention.keep && evicted < ttl_ends)
      world_.violate("keep: {} was evicted: {}", name_, put.text());
    if (retention.reads > 0 &&
        evicted < std::min(ttl_ends, nth(key_.had, put.version, retention.reads))) {
      world_.violate("reads: {} was evicted with reads still to come: {}", name_, put.text());
    }
    put.gone_from = std::min(evicted, ttl_ends);
    for (const auto& [version, time] : key_.evictions) {
      if (put.version == 0 && time >= put.began && !versions_.contains(version))
        put.gone_from = std::min(put.gone_from, time);
    }
    if (retention.reads > 0) put.gone_from = std::min(put.gone_from, consumed_from(put));
    const auto loss = std::lower_bound(key_.losses.begin(), key_.losses.end(), put.began);
    if (loss != key_.losses.end()) put.gone_from = std::min(put.gone_from, *loss);
  }

  const std::string& name_;
  const KeyHistory& key_;
  const History& history_;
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

bool KeyHistory::went_back(Version lost, Version older, Time by) const {
  const auto undid_it = [&](const Reversion& reversion) {
    return reversion.at <= by && lost < reversion.first_after &&
           !reversion.survivors.contains(lost) && reversion.survivors.contains(older);
  };
  if (older >= lost || std::ranges::none_of(reversions, undid_it)) return false;
  LH_PROBE("sim.earlier_attempt_recovered");
  return true;
}

void check(const History& history, World& world) {
  for (const auto& [name, key] : history.keys) {
    if (world.violation().empty()) KeyCheck(name, key, history, world).run();
  }
}

}  // namespace leasehold::sim
