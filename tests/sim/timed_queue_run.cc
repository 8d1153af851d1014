// A work queue on a quick network with no faults, held to the times and the order that
// docs/guarantees.md gives. Its users are beside nodes or apart, and its takers keep up or do not.
#include "program.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr Duration kPrompt = 20ms;
constexpr Duration kLongestTakerWait = 3s;
constexpr Duration kLoadTime = 6s;
constexpr Duration kDrainLimit = 1min;
constexpr size_t kMostQueued = 150;  // The nodes have room for these.

// How old an item may be while a batch is delivered whose oldest has that age.
Duration oldest_passed_over(Duration age) { return age * 5 / 4 + 1500ms; }

Setting calm_setting(World& world) {
  Setting setting(world, false);
  setting.lone = setting.long_keys = false;
  setting.roomy = true;
  setting.copies = 2;
  setting.nodes = 2 + world.below(7);
  setting.keys = 40;
  setting.largest_value = 3000;
  setting.log_entries = 1024;
  setting.repair_rate = 512 * kMiB;
  setting.latency = world.one_of<Duration>({100us, 500us});
  return setting;
}

class TimedQueueRun final : private Wiretap {
 public:
  explicit TimedQueueRun(World& world)
      : world_(world), setting_(calm_setting(world)), fleet_(world, setting_) {}

  Verdict judge() {
    add_program().start_plot([this] { unfold(); });
    world_.run(done_);
    for (const Take& take : takes_) check(take);
    return {world_.violation(), world_.fingerprint(), items_.size(), items_.size()};
  }

 private:
  struct Item {
    Time put = kNever;  // When the call returned, as with the next.
    Time taken = kNever;
  };
  struct Take {
    Time began;
    Time ended;
    std::vector<uint64_t> items;
  };

  void sent(const Request& /*request*/) override {}
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  Program& add_program() {
    Program& program =
        programs_.emplace_back(fleet_, static_cast<int>(kFirstClientHost + programs_.size()),
                               static_cast<Wiretap&>(*this), 10s, true);
    if (world_.percent(beside_percent_))
      program.place_beside(fleet_.machines[world_.below(fleet_.machines.size())]);
    everyone_.push_back(&program);
    return program;
  }

  void unfold() {
    while (!fleet_.whole()) sleep(100ms);
    sleep(3s);
    for (size_t takers = 1 + world_.below(8); takers > 0; --takers) {
      Program& taker = add_program();
      const size_t count = world_.one_of({1, 4, 256});
      const auto step = world_.one_of<Duration>({0s, 0s, 30ms, 300ms});
      taker.repeat(taking_, step, [this, &taker, count] { take(taker, count); });
    }
    for (size_t writers = 1 + world_.below(4); writers > 0; --writers) {
      Program& writer = add_program();
      writer.repeat(writing_, 100ms, [this, &writer] { put(writer); });
    }
    sleep(kLoadTime);
    writing_ = false;
    for (const Time ended = world_.now(); queued_ > 0; sleep(100ms)) {
      if (world_.now() - ended > kDrainLimit) world_.violate("time: an item was never delivered");
    }
    taking_ = false;
    close_all(world_, everyone_);
    done_ = true;
  }

  void put(const Program& writer) {
    if (queued_ >= kMostQueued) return;
    std::vector<QueueItem> items(world_.one_of({1, 1, 5}));
    queued_ += items.size();
    for (QueueItem& item : items) item = {as_bytes("rollout"), ++last_item_};
    for (const Result<>& result : writer.client().queue("q")->put_many(items)) {
      if (!result.ok()) world_.violate("time: a put failed: {}", result.error().message);
    }
    for (const QueueItem& item : items) items_[*item.step].put = world_.now();
    world_.trace("client {}: puts up to item {}", writer.host(), *items.back().step);
  }

  void take(const Program& taker, size_t count) {
    const Time began = world_.now();
    Result<Batch> batch = taker.client().queue("q")->take(count, {.wait = kLongestTakerWait});
    if (!batch.ok()) return world_.violate("time: a take failed: {}", batch.error().message);
    Take& take = takes_.emplace_back(Take{began, world_.now()});
    if (batch->items().empty() && writing_)
      world_.violate("time: client {} starved from {:.6f}", taker.host(), World::seconds(began));
    for (const TakenItem& item : batch->items()) {
      world_.trace("client {}: takes item {}", taker.host(), *item.step);
      take.items.push_back(*item.step);
      if (std::exchange(items_[*item.step].taken, world_.now()) != kNever)
        world_.violate("queue: item {} was delivered twice", *item.step);
    }
    queued_ -= batch->items().size();
    batch->done();
  }

  void check(const Take& take) {
    if (!world_.violation().empty()) return;
    Time first_put = kNever;
    for (const uint64_t number : take.items) first_put = std::min(first_put, items_[number].put);
    for (const auto& [number, item] : items_) {
      const Time from = std::max(item.put, take.began);
      const Duration both_waited = std::min(item.taken, take.ended) - from;
      if (both_waited > kPrompt) {
        world_.violate("time: from {:.6f}, item {} and a taker both waited for {:.3f} s",
                       World::seconds(from), number, World::seconds(both_waited));
      }
      if (!take.items.empty() && item.taken > take.ended &&
          take.ended - item.put > oldest_passed_over(take.ended - first_put)) {
        world_.violate("order: at {:.6f}, item {} was passed over for one {:.3f} s younger",
                       World::seconds(take.ended), number, World::seconds(first_put - item.put));
      }
    }
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  size_t beside_percent_ = world_.one_of({0, 50, 100});
  std::deque<Program> programs_;
  std::vector<Program*> everyone_;
  std::map<uint64_t, Item> items_;  // By their steps.
  std::vector<Take> takes_;
  uint64_t last_item_ = 0;
  size_t queued_ = 0;
  bool writing_ = true;
  bool taking_ = true;
  bool done_ = false;
};

}  // namespace

Verdict run_timed_queue_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return TimedQueueRun(world).judge();
}

}  // namespace leasehold::sim
