// One seed of a work queue: writers and takers under faults, and then a taker that drains it.
#include "faults.h"
#include "queue_client.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr Duration kFaultyTime = 15s;
constexpr Duration kDrainLimit = 10min;  // A node that had no room is left alone for minutes.
constexpr Duration kQuietTime = 3s;      // A write that was given up may land this much later.
constexpr size_t kMostItems = 400;       // The tables have room for their receipts.

class QueueRun {
 public:
  explicit QueueRun(World& world)
      : world_(world),
        setting_(without_long_keys(world)),
        fleet_(world, setting_),
        faults_(fleet_) {
    world.trace("{}", setting_.text());
    for (int i = 0; clients_.size() < setting_.clients; ++i)
      clients_.emplace_back(fleet_, history_, kFirstClientHost + i);
  }

  Verdict judge() {
    Tasks plot;
    plot.spawn(unfold());
    world_.run(done_);
    check(history_, fleet_.history, world_);
    Verdict verdict{world_.violation(), world_.fingerprint(), history_.size()};
    for (const auto& [value, item] : history_)
      verdict.answered += item.put == Call::Answer::kYes ? 1 : 0;
    return verdict;
  }

 private:
  static Setting without_long_keys(World& world) {
    Setting setting(world, false);
    setting.long_keys = false;
    return setting;
  }

  Task<> unfold() {
    for (QueueClient& client : clients_) {
      workers_.spawn(write(client));
      workers_.spawn(take(client));
    }
    co_await Sleep(world_, 1s + world_.up_to(2s));
    co_await faults_.run(kFaultyTime);
    working_ = false;
    while (!workers_.finished()) co_await Sleep(world_, 100ms);
    world_.trace("the faults and the load have stopped");
    co_await drain();
    done_ = true;
    co_return {};
  }

  Task<> write(QueueClient& client) {
    while (working_ && history_.size() < kMostItems) {
      co_await Sleep(world_, world_.up_to(4 * setting_.think_time));
      co_await client.put(8 + world_.below(setting_.largest_value), world_.percent(10));
    }
    co_return {};
  }

  Task<> take(QueueClient& client) {
    while (working_) {
      co_await Sleep(world_, world_.up_to(setting_.think_time));
      const Duration wait = world_.one_of<Duration>({0s, 300ms, 1s});
      co_await client.take(world_.below(fleet_.machines.size()), wait, false);
    }
    co_return {};
  }

  // The taker stays on one node, so every other must bring its items to it.
  Task<> drain() {
    const Time began = world_.now();
    const size_t home = world_.below(fleet_.machines.size());
    for (Time busy_at = began; world_.now() < busy_at + kQuietTime;) {
      for (const Member& member : fleet_.map().members) {
        if (member.draining) fleet_.order("undrain", fleet_.machines[std::stoul(member.address)]);
      }
      co_await clients_[0].take(home, 300ms, true);
      co_await Sleep(world_, 1ms + (world_.now() - began) / 500);
      if (!fleet_.whole() || holds_bytes()) busy_at = world_.now();
      if (world_.now() - began < kDrainLimit) continue;
      // Full nodes may need things removed before they can take their copies, as they do of keys.
      if (setting_.roomy || fleet_.whole())
        world_.violate("service: the queue was not drained once the faults had stopped");
      note_what_is_stored();
      break;
    }
    co_return {};
  }

  void note_what_is_stored() {
    for (const Machine& machine : fleet_.machines) {
      store::Store& store = machine.process->engine().replica.store();
      store::Guard guard(store);
      for (auto& [value, item] : history_) {
        for (const std::string& text : item.keys) {
          const Key key(text);
          const store::Shard& shard = guard.lock(store::shard_of(store.partition_of(key.hash)));
          item.still_stored |= shard.readable(shard.find(key)) && shard.find(key).size() > 0;
        }
      }
    }
  }

  bool holds_bytes() const {
    return std::any_of(fleet_.machines.begin(), fleet_.machines.end(), [](const Machine& machine) {
      return machine.process->engine().replica.store().counters()[store::kPayloadBytes] > 0;
    });
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  QueueHistory history_;
  std::deque<QueueClient> clients_;
  Tasks workers_;
  bool working_ = true;
  bool done_ = false;
};

}  // namespace

Verdict run_queue_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return QueueRun(world).judge();
}

}  // namespace leasehold::sim
