#include "bench/single_gets.h"

#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr Duration kSpin = 100us;  // Keeps the timer's own lateness out of the figures.

}  // namespace

Tally single_gets(Stage& stage, const Objects& objects, ObjectId first, uint64_t count) {
  const Settings& settings = stage.settings();
  const double rate = settings.number("rate");
  const Duration gap = from_seconds(rate > 0 ? settings.number("clients") / rate : 0);
  Crew crew;
  crew.add(settings.positive("clients"), [&](Worker& worker) {
    Session session(settings, objects, worker.tally);
    Histogram& waits = worker.tally.times["get"];
    const Time start = worker.start();
    const Window window{start + settings.time("warmup"),
                        start + settings.time("warmup") + settings.time("duration")};
    Time due = start + gap * worker.index / settings.count("clients");
    for (uint64_t step = worker.index * Stage::kLane; boot_time() < window.end; ++step) {
      session.add_read(first + objects.draw(step, 1) % count);
      due = rate > 0 ? due + gap : boot_time();
      if (rate > 0) wait_until(due, kSpin);
      if (session.read()[0].outcome == Outcome::kMiss) ++worker.tally.counts["lost"];
      if (window.holds(session.arrival())) waits.add(session.arrival() - due);
    }
    worker.tally.counts["reads"] = waits.total();
    worker.tally.counts["read_bytes"] = waits.total() * static_cast<uint64_t>(objects.mean_size());
    worker.tally.values["seconds"] = seconds(window.end - window.begin);
  });
  return stage.measure(crew);
}

Rows run_get(const Settings& settings) {
  Stage stage(settings);
  Rows rows;
  for (const std::string& size : settings.list("size")) {
    const Objects objects = stage.objects(size);
    const ObjectId first = Stage::take_lanes(1);
    const uint64_t count = std::max<uint64_t>(settings.count("working_set") / objects.size(0), 1);
    stage.load(objects, first, count, true);
    rows.push_back({size, single_gets(stage, objects, first, count)});
  }
  return rows;
}

}  // namespace leasehold::bench
