#include "run.h"

#include "client.h"
#include "faults.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;

constexpr Duration kFaultyTime = 15s;
// The editor leaves a node that had no room alone for 30 s, and for twice as long each time.
constexpr Duration kSettleLimit = 10min;
constexpr Duration kRoomySettleLimit = 1min;
constexpr Duration kLeasesEnd = 8s;

class Run {
 public:
  Run(World& world, bool large_puts)
      : world_(world),
        setting_(world, large_puts),
        fleet_(world, setting_),
        faults_(fleet_),
        auditor_(fleet_, kFirstClientHost - 1, {}, 2s) {
    world.trace("{}", setting_.text());
    fleet_.history.never_full = setting_.roomy;
    while (keys_.size() < setting_.keys) {
      const std::string& key = keys_.emplace_back(
          fmt::format("k{}.{:<{}}", world.below(100000), "", setting_.long_keys ? 1000 : 0));
      world.trace("{} is in partition {}", key, partition_of(hash_key(key)));
      fleet_.history.keys[key];
    }
    for (int i = 0; clients_.size() < setting_.clients; ++i) {
      const auto share = [&] { return world.one_of<size_t>({0, 0, 10, 60}); };
      clients_.emplace_back(fleet_, kFirstClientHost + i,
                            Temper{share(), share(), share(), share()},
                            world.one_of<Duration>({1s, 5s, 10s}));
    }
  }

  Verdict judge() {
    Tasks plot;
    plot.spawn(unfold());
    world_.run(done_);
    check(fleet_.history, world_);
    Verdict verdict{world_.violation(), world_.fingerprint()};
    for (const auto& [name, key] : fleet_.history.keys) {
      verdict.calls += key.calls.size();
      for (const Call& call : key.calls) verdict.answered += call.ended != kNever ? 1 : 0;
    }
    return verdict;
  }

 private:
  Task<> unfold() {
    for (Client& client : clients_) {
      // Nothing makes a client that only reads give up an old map, while its nodes answer.
      const size_t gets_percent = &client != &clients_[0] && world_.percent(30) ? 100 : 50;
      workers_.spawn(work(client, gets_percent));
      workers_.spawn(work(client, gets_percent));
    }
    co_await Sleep(world_, 1s + world_.up_to(2s));
    co_await faults_.run(kFaultyTime);
    co_await Sleep(world_, world_.up_to(3s));
    working_ = false;
    while (!workers_.finished()) co_await Sleep(world_, 100ms);
    world_.trace("the faults and the load have stopped");

    // Full nodes may need keys removed before they can take their copies.
    if (setting_.roomy) co_await become_whole();
    co_await read_all();
    if (setting_.roomy) co_await compare_copies();
    if (setting_.roomy && !setting_.lone) co_await compare_leases();
    co_await remove_all();
    co_await become_whole();
    co_await consume_one();
    co_await become_empty();
    done_ = true;
    co_return {};
  }

  Task<> work(Client& client, size_t gets_percent) {
    while (working_) {
      co_await Sleep(world_, world_.up_to(2 * setting_.think_time));
      const std::string& key = keys_[world_.below(world_.below(keys_.size()) + 1)];
      if (setting_.prefix_percent > 0 && world_.percent(setting_.prefix_percent)) {
        const std::string prefix = key.substr(0, world_.below(4));
        co_await client.remove_prefix(prefix);
      } else if (world_.percent(gets_percent)) {
        co_await client.get(key);
      } else if (world_.percent(setting_.remove_percent)) {
        co_await client.remove(key);
      } else {
        const Put put = draw_put();
        co_await client.put(key, put);
      }
    }
    co_return {};
  }

  Put draw_put() {
    Put put{.size = 8 + world_.below(setting_.largest_value), .if_absent = world_.percent(12)};
    if (world_.percent(setting_.kept_percent)) {
      put.retention.keep = world_.percent(55);
      if (!put.retention.keep || world_.percent(10)) put.retention.reads = 1 + world_.below(3);
    }
    if (world_.percent(10)) put.retention.ttl = 1ms + world_.up_to(3s);
    if (world_.percent(10)) put.wait = world_.up_to(1s);
    return put;
  }

  // Polls up to a limit, ever more slowly. An order to end a drain may have been lost.
  Task<> patience(Time began, const char* goal) {
    for (const Member& member : fleet_.map().members) {
      if (member.draining) fleet_.order("undrain", fleet_.machines[std::stoul(member.address)]);
    }
    if (world_.now() - began > (setting_.roomy ? kRoomySettleLimit : kSettleLimit))
      world_.violate("service: {} once the faults had stopped", goal);
    co_await Sleep(world_, 100ms + (world_.now() - began) / 20);
    co_return {};
  }

  Task<> become_whole() {
    for (const Time began = world_.now(); !fleet_.whole();) {
      co_await patience(began, "the cluster did not become whole");
    }
    co_return {};
  }

  Task<> read_all() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now();;) {
        const Call call = co_await auditor_.get(key);
        if (call.answer != Answer::kNone || !setting_.roomy) break;
        co_await patience(began, "a key could not be read");
      }
    }
    co_return {};
  }

  // Nothing is evicted here, so only a ttl or a late frame parts the copies, and not for long.
  Task<> compare_copies() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now();;) {
        const std::vector<Version> held = co_await auditor_.survey(key);
        if (!held.empty() && std::equal(held.begin() + 1, held.end(), held.begin())) break;
        co_await patience(began, "the copies of a key did not agree");
      }
    }
    co_return {};
  }

  // Once one copy knows that a `reads` object has had all its leases, none may keep it for ever.
  Task<> compare_leases() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now(); verdicts_on(Key(key)).size() > 1;) {
        co_await patience(began, "a copy kept an object that had had all its leases");
      }
    }
    co_return {};
  }

  std::set<bool> verdicts_on(const Key& key) {
    std::set<bool> spent;
    for (const Copy& copy : fleet_.map().partitions[key.partition()].chain) {
      Process& process = *fleet_.process_at(fleet_.map().members[copy.member].address);
      store::Guard guard(process.engine().replica.store());
      const store::Shard& shard = guard.lock(store::shard_of(key.partition()));
      const store::Object entry = shard.find(key);
      if (shard.readable(entry) && entry.counted() && !entry.has(store::kKeep))
        spent.insert(entry.terms().granted >= int64_t{entry.terms().reads});
    }
    return spent;
  }

  Task<> remove_all() {
    std::vector<std::string> left = keys_;
    for (const Time began = world_.now(); !left.empty();) {
      const std::vector<std::string> round = std::exchange(left, {});
      for (const std::string& key : round) {
        const Call call = co_await auditor_.remove(key);
        if (call.answer != Answer::kYes && call.answer != Answer::kNo) left.push_back(key);
      }
      if (!left.empty()) co_await patience(began, "a key could not be removed");
    }
    co_return {};
  }

  // Without faults, the k-th verified read frees the object. A change of the map may lose a count.
  Task<> consume_one() {
    const std::string key = "consumed";
    const uint32_t epoch = fleet_.map().epoch;
    Put put;
    put.retention.reads = 1 + world_.below(3);
    co_await auditor_.put(key, put);
    for (uint32_t i = 0; i < put.retention.reads; ++i) co_await auditor_.get(key);
    co_await Sleep(world_, 500ms);
    const Call last = co_await auditor_.get(key);
    if (last.answer == Answer::kYes && fleet_.map().epoch == epoch)
      world_.violate("reads: an object outlived its last read");
    co_return {};
  }

  // A write that was given up may still land, so this removes again until nothing is left.
  Task<> become_empty() {
    keys_.emplace_back("consumed");
    for (const Time began = world_.now();;) {
      for (const Time end = world_.now() + kLeasesEnd; world_.now() < end;) {
        if (std::all_of(fleet_.machines.begin(), fleet_.machines.end(), is_empty)) co_return {};
        co_await Sleep(world_, 200ms);
      }
      co_await remove_all();
      co_await patience(began, "memory did not come back");
    }
  }

  // No byte is in use, and no slot, not even for a tombstone.
  static bool is_empty(const Machine& machine) {
    store::Store& store = machine.process->engine().replica.store();
    for (uint32_t shard = 0; shard < store::kShards; ++shard) {
      const auto* slots =
          machine.segment->at<store::Slot>(machine.segment->geometry().slots_offset(shard));
      if (std::any_of(slots, slots + store.state().shards[shard].slots_used,
                      [](const store::Slot& slot) {
                        return slot.seal != store::seal_of(store::State::kFree);
                      })) {
        return false;
      }
    }
    const store::Counters counters = store.counters();
    return store.usage().free == store.capacity() && counters[store::kObjects] == 0 &&
           counters[store::kPayloadBytes] == 0 && counters[store::kSealedWindows] == 0 &&
           machine.process->engine().replica.repair_bytes_in_flight == 0;
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  Client auditor_;
  std::deque<Client> clients_;
  std::vector<std::string> keys_;
  Tasks workers_;
  bool working_ = true;
  bool done_ = false;
};

}  // namespace

Verdict run_seed(uint64_t seed, bool large_puts, bool tracing) {
  World world(seed, tracing);
  return Run(world, large_puts).judge();
}

}  // namespace leasehold::sim
