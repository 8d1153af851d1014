// The main job. A rate is sustained only if puts wait little, readers keep up, and nothing is lost.
#include <cmath>
#include <cstdio>

#include "bench/failure.h"
#include "bench/queue_load.h"
#include "bench/relay_load.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr int kBisections = 4;
constexpr double kStepDown = 0.93;
constexpr double kLowestShare = 0.02;  // Of the closed loop's rate. A search gives up below it.
constexpr uint64_t kFewestPuts = 100;  // With fewer, a p99 means nothing.

Tally measure(const Stage& stage, const Settings& settings, const Objects& objects) {
  if (settings.entries().contains("queue")) return QueueLoad(settings, objects).measure(stage);
  const RelayLoad load(settings, objects);
  Crew crew;
  load.join(crew);
  return stage.measure(crew);
}

Tally trial(Stage& stage, const Settings& settings, const Objects& objects) {
  Tally tally = measure(stage, settings, objects);
  if (settings.count("rate") == 0) return tally;
  tally.counts["offered_per_second"] = settings.count("rate");
  const bool missed = tally.count("wrong") + tally.count("failed") + tally.count("lost") > 0 ||
                      tally.count("objects_not_handed_over") > 0 ||
                      tally.count("puts") < kFewestPuts ||
                      tally.times["put_wait"].quantile(0.99) > settings.time("put_wait_limit") ||
                      tally.times["read_wait"].quantile(0.99) > settings.time("read_wait_limit");
  tally.values["missed_limits"] = missed ? 1 : 0;
  return tally;
}

// Short trials bracket the rate. Only a run of the full duration confirms one.
class Search {
 public:
  Search(Stage& stage, const Objects& objects) : stage_(stage), objects_(objects) {}

  Rows run() && {
    const Settings& given = stage_.settings();
    const Settings closed = given.with("duration", given.text("trial")).with("rate", "0");
    const Settings full = given.with("writers", given.text("search_writers"))
                              .with("readers", given.text("search_readers"));
    const Settings brief = full.with("duration", full.text("trial"));
    rows_.push_back({"closed loop", trial(stage_, closed, objects_)});
    double high = 1.25 * rows_.back().tally.relayed_per_second();
    const double lowest = std::max(kLowestShare * high, 1.0);
    double low = high * 0.6;
    for (; low >= lowest && !sustains(brief, low, "trial"); low *= 0.6) high = low;
    for (int step = 0; low >= lowest && step < kBisections; ++step) {
      const double middle = std::sqrt(low * high);
      (sustains(brief, middle, "trial") ? low : high) = middle;
    }
    const bool held = confirm(full, low, lowest);
    rows_.back().label = held ? "sustained" : "none sustained";
    return std::move(rows_);
  }

 private:
  // Leaves the best run as the last row. A long step down is halved once it has held.
  bool confirm(const Settings& full, double rate, double lowest) {
    double step = 1;
    for (uint64_t attempt = 0; rate >= lowest && attempt < full.count("attempts"); ++attempt) {
      if (sustains(full, rate, "full run")) {
        if (step < kStepDown && !sustains(full, rate / std::sqrt(step), "full run"))
          std::iter_swap(rows_.end() - 2, rows_.end() - 1);
        return true;
      }
      step *= kStepDown;
      rate *= step;
    }
    return false;
  }

  bool sustains(const Settings& settings, double rate, const char* label) {
    const std::string whole = std::to_string(std::llround(rate));
    Tally tally = trial(stage_, settings.with("rate", whole), objects_);
    const bool held = tally.values["missed_limits"] == 0;
    fmt::print(stderr, "{} at {}/s: {} (p99 put {:.2f} ms, p99 read {:.1f} ms, {} lost)\n", label,
               whole, held ? "held" : "missed",
               1e3 * seconds(tally.times["put_wait"].quantile(0.99)),
               1e3 * seconds(tally.times["read_wait"].quantile(0.99)), tally.count("lost"));
    rows_.push_back({label, std::move(tally)});
    return held;
  }

  Stage& stage_;
  const Objects& objects_;
  Rows rows_;
};

}  // namespace

Rows run_relay(const Settings& settings) {
  Stage stage(settings);
  const Objects objects = stage.objects();
  stage.fill(objects);
  if (settings.flag("search")) return Search(stage, objects).run();
  return {{settings.count("rate") == 0 ? "closed loop" : "fixed rate",
           trial(stage, stage.settings(), objects)}};
}

Rows run_demo(const Settings& settings) {
  Rows rows;
  for (const std::string transport : {"shm", "tcp"}) {
    for (const bool release : {true, false}) {
      const std::string label = transport + (release ? ", release" : ", expiry only");
      fmt::print(stderr, "Relaying rollouts through a full node: {}\n", label);
      const Settings chosen =
          settings.with("transport", transport).with("release", release ? "true" : "false");
      rows.push_back({label, run_relay(chosen).back().tally});
    }
  }
  return rows;
}

}  // namespace leasehold::bench
