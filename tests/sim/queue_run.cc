// One seed of a work queue: writers and takers under faults, and then a taker that drains it.
#include "base/probe.h"
#include "faults.h"
#include "queue_user.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr Duration kFaultyTime = 15s;
constexpr Duration kDrainLimit = 10min;  // A node that had no room is left alone for minutes.
constexpr Duration kQuietTime = 3s;      // A write that was given up may land this much later.
constexpr size_t kMostItems = 400;       // The tables have room for their receipts.

class QueueRun {
 public:
  QueueRun(World& world, bool moves)
      : world_(world),
        setting_(without_long_keys(world, moves)),
        fleet_(world, setting_),
        faults_(fleet_),
        auditor_(fleet_, history_, kFirstClientHost - 1, true) {
    world.trace("{}", setting_.text());
    for (int i = 0; users_.size() < setting_.clients; ++i)
      programs_.push_back(
          &users_.emplace_back(fleet_, history_, kFirstClientHost + i, false).program());
    for (Program* each : programs_) {
      if (world.percent(50))
        each->place_beside(fleet_.machines[world.below(fleet_.machines.size())]);
    }
  }

  Verdict judge() {
    auditor_.program().start_plot([this] { unfold(); });
    world_.run(done_);
    for (auto& [value, item] : history_) std::ranges::stable_sort(item.handouts, {}, &Handout::got);
    check(history_, fleet_.history, world_);
    Verdict verdict{world_.violation(), world_.fingerprint(), history_.size()};
    for (const auto& [value, item] : history_)
      verdict.answered += item.put == Call::Answer::kYes ? 1 : 0;
    return verdict;
  }

 private:
  static Setting without_long_keys(World& world, bool moves) {
    Setting setting(world, false);
    setting.long_keys = false;
    if (moves) setting.favour_moves(world);
    return setting;
  }

  void unfold() {
    for (QueueUser& user : users_) {
      user.program().repeat(working_, 4 * setting_.think_time, [this, &user] {
        if (history_.size() < kMostItems) user.put(world_.percent(10) ? 3 : 1);
      });
      user.program().repeat(working_, setting_.think_time, [this, &user] {
        user.take(world_.one_of<Duration>({0s, 300ms, 1s}), false);
      });
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kFaultyTime);
    working_ = false;
    await_idle(world_, programs_);
    world_.trace("the faults and the load have stopped");
    drain();
    programs_.push_back(&auditor_.program());
    close_all(world_, programs_);
    done_ = true;
  }

  // The taker stays on one node, so every other must bring its items to it.
  void drain() {
    const Time began = world_.now();
    for (Time busy_at = began; world_.now() < busy_at + kQuietTime;) {
      fleet_.operate();
      auditor_.take(300ms, true);
      sleep(1ms + (world_.now() - began) / 500);
      if (!fleet_.whole() || holds_bytes()) busy_at = world_.now();
      if (world_.now() - began < kDrainLimit) continue;
      // Full nodes may need things removed before they can take their copies, as they do of keys.
      if (setting_.roomy || fleet_.whole())
        world_.violate("service: the queue was not drained once the faults had stopped");
      note_what_is_stored();
      return make_room();
    }
  }

  // If a lack of room was all that held the repair up, this ends it.
  void make_room() {
    LH_PROBE("sim.queue_stalled");
    std::vector<std::string_view> keys;
    for (const auto& [key, history] : fleet_.history.keys) keys.emplace_back(key);
    for (const Time began = world_.now(); !fleet_.whole() || holds_bytes(); sleep(5s)) {
      if (world_.now() - began > kDrainLimit)
        return world_.violate("service: a stalled queue did not recover once it was emptied");
      fleet_.operate();
      auditor_.program().client().remove_many(keys);
    }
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
  QueueUser auditor_;
  std::deque<QueueUser> users_;
  std::vector<Program*> programs_;
  bool working_ = true;
  bool done_ = false;
};

}  // namespace

Verdict run_queue_seed(uint64_t seed, bool moves, bool tracing) {
  World world(seed, tracing);
  return QueueRun(world, moves).judge();
}

}  // namespace leasehold::sim
