// Readers touch every stored object within each TTL. Each follows one writer, reads its new objects
// at once, and goes round the older ones until they miss, which here is no fault.
#include <deque>

#include "bench/relay_load.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

class Sweep {
 public:
  explicit Sweep(const Settings& settings)
      : stage_(settings),
        objects_(stage_.objects()),
        writers_(settings.positive("writers")),
        first_(Stage::take_lanes(writers_)),
        ends_(writers_) {}

  Tally run() {
    const double count = 1.1 * stage_.capacity() / objects_.mean_size();
    for (size_t writer = 0; writer < writers_; ++writer) {
      const uint64_t share = static_cast<uint64_t>(count) / writers_;
      stage_.load(objects_, lane(writer), share);
      ends_[writer] = lane(writer) + share;
    }
    Crew crew;
    crew.add(writers_, [this](Worker& worker) { write(worker); });
    crew.add(writers_, [this](Worker& worker) { read(worker); });
    return stage_.measure(crew);
  }

 private:
  struct Touch {
    ObjectId id;
    Time due;
  };

  ObjectId lane(size_t writer) const { return first_ + writer * Stage::kLane; }
  Window window(Time start) const {
    const Time begin = start + stage_.settings().time("warmup");
    return {begin, begin + stage_.settings().time("duration")};
  }

  void write(Worker& worker) const {
    std::atomic<ObjectId>& end = ends_[worker.index];
    PacedWriter writer(stage_.settings(), objects_, end, worker.tally);
    const Time start = worker.start();
    const Window measured = window(start);
    writer.begin_at(start);
    const auto publish = [&](const Stored& run) {
      end = std::max(end.load(), run.first + run.count);
    };
    while (writer.put_next(measured, publish)) {
    }
    worker.tally.values["seconds"] = seconds(measured.end - measured.begin);
  }

  void read(Worker& worker) const {
    Session session(stage_.settings(), objects_, worker.tally);
    const uint64_t batch = stage_.settings().positive("batch");
    const Duration period = stage_.settings().time("lease_ttl") / 2;
    const Window measured = window(worker.start());
    ObjectId unseen = lane(worker.index);
    std::deque<Touch> stored;
    std::vector<ObjectId> ids;
    for (Time now = boot_time(); now < measured.end; now = boot_time()) {
      ids.clear();
      for (; ids.size() < batch && !stored.empty() && stored[0].due <= now; stored.pop_front()) {
        ids.push_back(stored[0].id);
      }
      while (ids.size() < batch && unseen < ends_[worker.index]) ids.push_back(unseen++);
      if (ids.empty()) wait_until(now + 1ms);
      for (const ObjectId id : ids) session.add_read(id);
      const auto ops = session.read();
      for (size_t i = 0; i < ops.size(); ++i) {
        if (ops[i].outcome != Outcome::kDone) continue;
        stored.push_back({ids[i], now + period});
        if (measured.holds(now)) ++worker.tally.counts["reads"];
      }
    }
  }

  Stage stage_;
  Objects objects_;
  size_t writers_;
  ObjectId first_;
  Shared<std::atomic<ObjectId>> ends_;  // One past each writer's newest object.
};

}  // namespace

Rows run_sweep(const Settings& settings) {
  Rows rows;
  rows.push_back({"release", Sweep(settings.with("release", "true")).run()});
  rows.push_back({"expiry only", Sweep(settings.with("release", "false")).run()});
  return rows;
}

}  // namespace leasehold::bench
