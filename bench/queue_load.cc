#include "bench/queue_load.h"

#include <algorithm>

#include "base/key.h"
#include "bench/queue_stores.h"

namespace leasehold::bench {
namespace {

constexpr uint64_t kLeak = 100;  // A purpose for Objects::draw.
constexpr Duration kPause = 1ms;
constexpr Duration kThrottleLag = 250ms;  // The mean delay of a read in the relay.

}  // namespace

QueueLoad::QueueLoad(const Settings& settings, const Objects& objects)
    : settings_(settings.with("queue", settings.text("name"))),
      objects_(objects),
      writers_(settings.count("writers")),
      // Machines share a seed, and not a prefix.
      first_(Stage::take_lanes(writers_) + (hash_bytes(settings.text("prefix")) << 48)) {}

Tally QueueLoad::measure(const Stage& stage) const {
  Crew crew;
  crew.add(writers_, [this](Worker& worker) { write(worker); });
  crew.add(settings_.count("readers"), [this](Worker& worker) { take(worker); });
  Tally tally = stage.measure(crew);
  tally.values["seconds"] = seconds(settings_.time("duration"));
  if (settings_.count("machines") > 1) return tally;
  const uint64_t left = run_alone([this](Worker& worker) {
                          worker.tally.counts["left"] = open_queue(settings_)->clear();
                        }).count("left");
  const uint64_t put = tally.count("objects_put");
  const uint64_t found = tally.count("objects_done") + left;
  tally.counts[put > found ? "lost" : "wrong"] += put > found ? put - found : found - put;
  return tally;
}

Window QueueLoad::window(Time start) const {
  const Time begin = start + settings_.time("warmup");
  return {begin, begin + settings_.time("duration")};
}

void QueueLoad::write(Worker& worker) const {
  PacedWriter writer(settings_, objects_, first_ + worker.index * Stage::kLane, worker.tally);
  const bool closed_loop = settings_.count("rate") == 0;
  const Time start = worker.start();
  const Window measured = window(start);
  writer.begin_at(start);
  do {
    while (closed_loop && control_->lag.load() > kThrottleLag) wait_until(boot_time() + kPause);
  } while (writer.put_next(measured, [](const Stored& /*run*/) {}));
  ++control_->writers_done;
}

void QueueLoad::take(Worker& worker) const {
  const std::unique_ptr<QueueStore> store = open_queue(settings_, worker.index);
  const size_t count = settings_.positive("take");
  const Duration wait = settings_.time("take_wait");
  const double leak_share = settings_.number("leak_share");
  Waits waits(settings_, "read_wait", worker.tally);
  auto& counts = worker.tally.counts;
  const Window measured = window(worker.start());
  for (bool more = true; more;) {
    const bool writing = control_->writers_done < writers_ || boot_time() < measured.end;
    const std::span<Taken> items = store->take(count, wait);
    const Time now = boot_time();
    const uint64_t wall = wall_microseconds();
    Duration lag{0};
    uint64_t bytes = 0;
    for (Taken& item : items) {
      const ObjectId id = objects_.id_of(item.value);
      if (!objects_.matches(id, item.value)) ++counts["wrong"];
      bytes += item.value.size();
      if (!item.put_at) continue;
      item.abandon = fraction(objects_.draw(id, kLeak)) < leak_share;
      const Duration waited = std::chrono::microseconds(wall - std::min(wall, *item.put_at));
      if (measured.holds(now - waited)) waits.add(measured, now - waited, {now, now}, 1);
      lag = std::max(lag, waited);
    }
    control_->lag = lag;
    more = writing || !items.empty();
    if (items.empty()) continue;
    store->finish();
    const auto ended = [&](Outcome outcome) {
      return std::ranges::count_if(
          items, [&](const Taken& item) { return !item.abandon && item.outcome == outcome; });
    };
    counts["objects_done"] += ended(Outcome::kDone);
    counts["failed"] += ended(Outcome::kFailed);
    counts["operations"] += items.size();
    if (!measured.holds(now)) continue;
    ++counts["takes"];
    counts["reads"] += items.size();
    counts["read_bytes"] += bytes;
    counts["objects_finished"] += ended(Outcome::kDone);
  }
}

}  // namespace leasehold::bench
