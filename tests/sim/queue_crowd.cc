#include "queue_crowd.h"

namespace leasehold::sim {
namespace {

constexpr std::array<std::string_view, 5> kPartNames{"a", "b", "c", "d", "e"};
constexpr size_t kCrowdedItems = 48;
constexpr uint64_t kSmallestPart = 8;  // The simulated network names a value by its first bytes.
constexpr uint64_t kLargestPart = 400;
constexpr uint64_t kLargestItem = kPartNames.size() * kLargestPart;
constexpr size_t kMostDeaths = 3;
constexpr size_t kBatch = 2;
constexpr Duration kCrowdLimit = 5min;

class Crowd {
 public:
  Crowd(World& world, Program& trainer) : world_(world), trainer_(trainer) {}

  void run(size_t nodes, std::span<Program* const> samplers) {
    const size_t small_percent = world_.one_of<size_t>({50, 100, 100});
    for (Program* sampler : samplers) sampler->stop_refusing_maps();
    std::vector<size_t> begun;
    for (size_t item = 0; item < kCrowdedItems; ++item) {
      const uint64_t size = world_.percent(small_percent) ? kSmallestPart : kLargestPart;
      if (put(trainer_, item, 0, size, 0s)) begun.push_back(item);
    }
    owed_ = begun.size();
    for (const size_t item : begun) go_on(*samplers[item % samplers.size()], item, 1, 50ms);
    const Time began = world_.now();
    for (; owed_ > 0 && world_.now() - began < kCrowdLimit; sleep(world_.up_to(200ms))) {
      const Result<QueueStats> stats = queue_of(trainer_).stats();
      const uint64_t most = limit_ + (nodes + kBatch + deaths_) * kLargestItem;
      if (stats.ok() && stats->bytes > most)
        world_.violate("queue: it holds {} bytes, under a limit of {}", stats->bytes, limit_);
      if (world_.now() - began > trainer_starts_) train();
    }
    if (owed_ > 0) world_.violate("queue: {} begun items could not be finished", owed_);
    going_ = false;
    while (attempts_ > 0) sleep(100ms);
    await_idle(world_, samplers);
  }

 private:
  Queue queue_of(const Program& user) const {
    return *user.client().queue("crowded", {.limit = limit_, .max_deliveries = 1000});
  }

  bool put(Program& user, size_t item, size_t part, uint64_t size, Duration wait) {
    const std::string name = std::to_string(item);
    const std::string bytes(size, '.');
    const QueueItem value{as_bytes(bytes)};
    const QueueParts parts{name, kPartNames.size(), {&kPartNames[part], 1}, {&value, 1}};
    const Result<bool> stored = queue_of(user).put_parts(parts, {.wait = wait})[0];
    world_.trace("client {}: puts {} bytes as {}{}: {}", user.host(), size, name, kPartNames[part],
                 stored.ok() ? "ok" : stored.error().message);
    return stored.ok();
  }

  // Each attempt is a task of its own, since one that is interrupted stays so.
  void go_on(Program& sampler, size_t item, size_t part, Duration longest_pause) {
    ++attempts_;
    world_.after(world_.up_to(longest_pause), [=, this, &sampler] {
      sampler.spawn([=, this, &sampler] {
        if (going_) attempt(sampler, item, part);
        --attempts_;
      });
    });
  }

  void attempt(Program& sampler, size_t item, size_t part) {
    const uint64_t size = world_.percent(70)
                              ? kLargestPart
                              : kSmallestPart + world_.below(kLargestPart - kSmallestPart);
    if (!put(sampler, item, part, size, world_.one_of<Duration>({0s, 10s, 10s, 10s})))
      return go_on(sampler, item, part, 300ms);
    if (part + 1 == kPartNames.size()) return;
    if (deaths_ == kMostDeaths || !world_.percent(10)) return go_on(sampler, item, part + 1, 50ms);
    ++deaths_;
    --owed_;
  }

  // It needs whole batches, which fit in the limit.
  void train() {
    const size_t count = std::min(kBatch, owed_);
    Result<Batch> batch = queue_of(trainer_).take(count, {.wait = 3s, .at_least = count});
    if (!batch.ok() || batch->items().size() < count) return;
    owed_ -= count;
    batch->done();
  }

  World& world_;
  Program& trainer_;
  const uint64_t limit_ = kLargestItem * world_.one_of<uint64_t>({kBatch, 4, 10});
  const Duration trainer_starts_ = world_.up_to(5s);
  size_t owed_ = 0;  // Begun items that have a live sampler, or have yet to be taken.
  size_t deaths_ = 0;
  size_t attempts_ = 0;  // That are due, or under way.
  bool going_ = true;
};

}  // namespace

void crowd_a_queue(World& world, Fleet& fleet, Program& trainer,
                   std::span<Program* const> samplers) {
  Crowd(world, trainer).run(fleet.machines.size(), samplers);
}

}  // namespace leasehold::sim
