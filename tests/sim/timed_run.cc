// One fault at a time on a quick network, with the time limits that docs/guarantees.md gives.
#include "run.h"
#include "user.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;

constexpr size_t kStillKeys = 64;  // They are put once, and then only read.
constexpr size_t kBusyKeys = 16;
constexpr Duration kPutsAfterAKill = 1s;
constexpr Duration kPutsAfterSilence = 2s;
constexpr Duration kReads = 100ms;  // Of a key that no write is waiting on.
constexpr Duration kPutsAfterACut = 2s;
constexpr Duration kToLeaveOutAStaller = 3500ms;
constexpr Duration kCallsBesideAStaller = 100ms;  // Once it is out.
constexpr Duration kToLeaveOutASlowNode = 10s;    // Its queue takes half of that to grow.
constexpr Duration kCatchUp = 10s;

Setting calm_setting(World& world) {
  Setting setting(world, false);
  setting.lone = setting.long_keys = false;
  setting.roomy = true;
  setting.copies = 2;
  setting.nodes = 4 + world.below(3);
  setting.log_entries = 1024;
  setting.repair_rate = 512 * kMiB;
  setting.latency = world.one_of<Duration>({100us, 1ms});
  setting.rejoin_wait = 75s;
  return setting;
}

class TimedRun {
 public:
  explicit TimedRun(World& world)
      : world_(world),
        setting_(calm_setting(world)),
        fleet_(world, setting_),
        user_(fleet_, kFirstClientHost, std::nullopt, 10s) {
    for (size_t i = 0; i < kStillKeys + kBusyKeys; ++i)
      fleet_.history.keys[keys_.emplace_back(fmt::format("k{}.{}", i, world.below(1000)))];
  }

  Verdict judge() {
    user_.program().start_plot([this] { unfold(); });
    world_.run(done_);
    check(fleet_.history, world_);
    return {world_.violation(), world_.fingerprint(), calls_, calls_};
  }

 private:
  void unfold() {
    while (!fleet_.whole()) sleep(100ms);
    for (size_t i = 0; i < keys_.size(); ++i) put(keys_[i], {{.keep = i % 2 == 0}});
    sleep(2s + world_.up_to(1s));
    Machine& victim = fleet_.machines[world_.below(fleet_.machines.size())];
    (this->*world_.one_of({&TimedRun::kill, &TimedRun::freeze, &TimedRun::stall,
                           &TimedRun::cut_from_peers, &TimedRun::cut_from_client,
                           &TimedRun::lag_to_client, &TimedRun::slow_down,
                           &TimedRun::fall_behind}))(victim);
    for (const Time back = world_.now(); !fleet_.whole(); sleep(100ms)) {
      if (world_.now() - back > kCatchUp) world_.violate("time: a node did not catch up");
    }
    if (const uint64_t sent = repaired(); sent > changed_)
      world_.violate("time: {} values were copied for {} keys that changed", sent, changed_);
    close_all(world_, {{&user_.program()}});
    done_ = true;
  }

  void kill(Machine& victim) {
    fleet_.kill(victim);
    work_for(3s, victim.refuses ? kPutsAfterAKill : kPutsAfterSilence);
    sleep(world_.up_to(55s));
    fleet_.start(victim);
  }

  // Requests still reach it, so their senders must take them to have been seen.
  void freeze(Machine& victim) {
    const Time end = world_.now() + 5s + world_.up_to(50s);
    victim.process->life()->paused_until = end;
    work_for(3s, kPutsAfterSilence);
    sleep(end - world_.now());
  }

  // It runs for 50 ms in each 500.
  void stall(Machine& victim) {
    const std::shared_ptr<Life> life = victim.process->life();
    const int pauses = 30 + static_cast<int>(world_.below(60));
    for (int i = 0; i < pauses; ++i)
      world_.after(i * 500ms, [this, life] { life->paused_until = world_.now() + 450ms; });
    const Time end = world_.now() + pauses * 500ms;
    work_for(kToLeaveOutAStaller, kPutsAfterSilence);
    work_for(5s, kCallsBesideAStaller);
    sleep(end - world_.now());
  }

  // All that it sends and gets takes longer, but less than a failover would. So it keeps its
  // copies, and nothing is repaired.
  void slow_down(Machine& victim) {
    fleet_.network.slow_hosts[victim.host] = 60ms + world_.up_to(40ms);
    write_for(6s, kPutsAfterSilence, 0s);
    fleet_.network.slow_hosts.clear();
    sleep(15s);
  }

  // Writes also queue for it, for longer than that.
  void fall_behind(Machine& victim) {
    fleet_.network.slow_hosts[victim.host] = 60ms + world_.up_to(40ms);
    for (Duration queue = 50ms; queue <= 2800ms; queue += 50ms)  // Its answers never stop.
      world_.after(queue, [&, queue] { fleet_.network.write_queues[victim.address()] = queue; });
    write_for(kToLeaveOutASlowNode, kToLeaveOutASlowNode, 3s);
    write_for(3s, kCallsBesideAStaller, 0s);
    fleet_.network.slow_hosts.clear();
    fleet_.network.write_queues.clear();
    changed_ = keys_.size();
    sleep(15s);
  }

  // Keys enough to spread the work evenly are written, each at a pace of its own within `spread`.
  void write_for(Duration time, Duration limit, Duration spread) {
    working_ = true;
    for (size_t i = 0; i < keys_.size(); ++i) {
      user_.program().repeat(working_, 100ms + world_.up_to(spread), [this, i, limit] {
        timed("put", limit, [&] { return put(keys_[i]); });
      });
    }
    sleep(time);
    working_ = false;
    await_idle(world_, {{&user_.program()}});
  }

  // Clients and etcd still reach it.
  void cut_from_peers(Machine& victim) {
    for (const Machine& other : fleet_.machines)
      fleet_.network.cuts.insert({{victim.host, other.host}, {other.host, victim.host}});
    work_for(4s, kPutsAfterACut);
    sleep(world_.up_to(55s));
    fleet_.network.cuts.clear();
  }

  // The map never changes, so only the client's own choice of copy spares it the wait.
  void cut_from_client(Machine& victim) {
    fleet_.network.cuts.insert({victim.host, kFirstClientHost});
    if (world_.percent(50)) fleet_.network.cuts.insert({kFirstClientHost, victim.host});
    read_for(4s);
    fleet_.network.cuts.clear();
  }

  // The least lag is too little for a second try. Nine reads in ten must not meet it.
  void lag_to_client(Machine& victim) {
    const Duration lag = world_.one_of<Duration>({9ms, 30ms, 300ms});
    fleet_.network.lags[{victim.host, kFirstClientHost}] = lag;
    read_for(1s);
    read_waits_.clear();
    read_for(6s);
    const size_t late =
        std::ranges::count_if(read_waits_, [](Duration wait) { return wait >= 9ms; });
    if (late * 10 > read_waits_.size())
      world_.violate("time: {} of {} reads waited for a slow copy", late, read_waits_.size());
    fleet_.network.lags.clear();
  }

  void read_for(Duration time) {
    working_ = true;
    for (int worker = 0; worker < 4; ++worker)
      user_.program().repeat(working_, 40ms, [this] { read(); });
    sleep(time);
    working_ = false;
    await_idle(world_, {{&user_.program()}});
  }

  void read() {
    const size_t count = world_.one_of({1, 1, 16});
    const std::span<const std::string> keys(&keys_[world_.below(kStillKeys - count + 1)], count);
    read_waits_.push_back(timed("get", kReads, [&] { return user_.get(keys); }));
  }

  void work_for(Duration time, Duration put_limit) {
    working_ = true;
    for (int worker = 0; worker < 4; ++worker) {
      user_.program().repeat(working_, 40ms, [this, put_limit] {
        timed("put", put_limit, [&] { return put(keys_[kStillKeys + world_.below(kBusyKeys)]); });
      });
      user_.program().repeat(working_, 40ms, [this, put_limit] {
        timed(
            "put if absent", put_limit,
            [&] { return put(keys_[world_.below(kStillKeys)], {.if_absent = true}); }, Answer::kNo);
      });
      user_.program().repeat(working_, 40ms, [this] { read(); });
    }
    sleep(time);
    working_ = false;
    await_idle(world_, {{&user_.program()}});
  }

  Answer put(const std::string& key, const PutOptions& options = {{.keep = true}}) {
    const Put put{key, 100, options};
    return user_.put({&put, 1});
  }

  Duration timed(const char* name, Duration limit, const std::function<Answer()>& call,
                 Answer expected = Answer::kYes) {
    const Time began = world_.now();
    const Answer answer = call();
    ++calls_;
    if (answer != expected) world_.violate("time: a {} failed", name);
    if (world_.now() - began > limit)
      world_.violate("time: a {} took {:.3f} s", name, World::seconds(world_.now() - began));
    return world_.now() - began;
  }

  uint64_t repaired() {
    uint64_t objects = 0;
    for (const Machine& machine : fleet_.machines)
      objects += machine.process->engine().replica.store().counters()[store::kRepairObjects];
    return objects;
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  User user_;
  std::vector<std::string> keys_;
  std::vector<Duration> read_waits_;
  bool working_ = false;  // A worker that is in its pause reads it after the work has ended.
  size_t changed_ = kBusyKeys;
  uint64_t calls_ = 0;
  bool done_ = false;
};

}  // namespace

Verdict run_timed_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return TimedRun(world).judge();
}

}  // namespace leasehold::sim
