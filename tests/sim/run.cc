#include "run.h"

#include "faults.h"
#include "user.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;

constexpr Duration kFaultyTime = 15s;
// The editor leaves a node that had no room alone for 30 s, and for twice as long each time.
constexpr Duration kSettleLimit = 10min;
constexpr Duration kRoomySettleLimit = 1min;
constexpr Duration kLeasesEnd = 8s;
constexpr Duration kAuditorsTimeout = 2s;
constexpr int kRushedCalls = 40;  // More than a client has connections.

class Run {
 public:
  Run(World& world, const Setting& setting)
      : world_(world),
        setting_(setting),
        fleet_(world, setting_),
        faults_(fleet_),
        auditor_(fleet_, kFirstClientHost - 1, {}, kAuditorsTimeout) {
    world.trace("{}", setting_.text());
    fleet_.history.never_full = setting_.roomy;
    while (keys_.size() < setting_.keys) {
      const std::string& key = keys_.emplace_back(
          fmt::format("k{}.{:<{}}", world.below(100000), "", setting_.long_keys ? 1000 : 0));
      world.trace("{} is in partition {}", key, partition_of(hash_key(key)));
      fleet_.history.keys[key];
    }
    for (int i = 0; users_.size() < setting_.clients; ++i) {
      const auto share = [&] { return world.one_of<size_t>({0, 0, 10, 60}); };
      users_.emplace_back(fleet_, kFirstClientHost + i, Temper{share(), share(), share(), share()},
                          world.one_of<Duration>({setting_.latency * 4, 1s, 5s, 10s}));
      programs_.push_back(&users_.back().program());
    }
  }

  Verdict judge() {
    auditor_.program().start_plot([this] { unfold(); });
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
  void unfold() {
    for (User& user : users_) {
      // Nothing makes a client that only reads give up an old map, while its nodes answer.
      const size_t gets_percent = &user != &users_[0] && world_.percent(30) ? 100 : 50;
      for (int worker = 0; worker < 2; ++worker) {
        user.program().repeat(working_, 2 * setting_.think_time,
                              [this, &user, gets_percent] { work(user, gets_percent); });
      }
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kFaultyTime);
    sleep(world_.up_to(3s));
    working_ = false;
    await_idle(world_, programs_);
    world_.trace("the faults and the load have stopped");

    // Full nodes may need keys removed before they can take their copies.
    if (setting_.roomy) become_whole();
    read_all();
    if (setting_.roomy && !setting_.lone) compare_copies();
    if (setting_.roomy && !setting_.lone) compare_leases();
    if (setting_.roomy) rush();
    remove_all();
    become_whole();
    consume_one();
    become_empty();
    await_releases();
    programs_.push_back(&auditor_.program());
    close_all(world_, programs_);
    done_ = true;
  }

  void work(User& user, size_t gets_percent) {
    std::vector<std::string> keys(world_.percent(10) ? 2 + world_.below(3) : 1);
    for (std::string& key : keys) key = keys_[world_.below(world_.below(keys_.size()) + 1)];
    if (setting_.prefix_percent > 0 && world_.percent(setting_.prefix_percent)) {
      user.remove_prefix(keys[0].substr(0, world_.below(4)));
    } else if (world_.percent(gets_percent)) {
      world_.percent(setting_.whole_gets_percent) ? user.get(keys) : user.lease(keys);
    } else if (world_.percent(setting_.remove_percent)) {
      user.remove(keys[0]);
    } else {
      std::vector<Put> puts;
      puts.reserve(keys.size());
      for (const std::string& key : keys) puts.push_back(draw_put(key));
      user.put(puts);
    }
  }

  Put draw_put(const std::string& key) {
    PutOptions put{.if_absent = world_.percent(setting_.if_absent_percent)};
    if (world_.percent(setting_.kept_percent)) {
      put.retention.keep = world_.percent(setting_.keep_percent);
      if (!put.retention.keep || world_.percent(10)) put.retention.reads = 1 + world_.below(3);
    }
    if (world_.percent(10)) put.retention.ttl = 1ms + world_.up_to(3s);
    if (world_.percent(10)) put.wait = world_.up_to(1s);
    return {key, 8 + world_.below(setting_.largest_value), put};
  }

  // Polls up to a limit, ever more slowly.
  void patience(Time began, const char* goal) {
    fleet_.operate();
    fleet_.forget_lost_partner();
    if (world_.now() - began > (setting_.roomy ? kRoomySettleLimit : kSettleLimit))
      world_.violate("service: {} once the faults had stopped", goal);
    sleep(100ms + (world_.now() - began) / 20);
  }

  void become_whole() {
    for (const Time began = world_.now(); !fleet_.whole();) {
      patience(began, "the cluster did not become whole");
    }
  }

  void read_all() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now();;) {
        if (auditor_.lease({&key, 1}) != Answer::kNone || !setting_.roomy) break;
        patience(began, "a key could not be read");
      }
    }
  }

  // Nothing is evicted here, so only a ttl or a late frame parts the copies, and not for long.
  void compare_copies() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now(); versions_of(Key(key)).size() != 1;) {
        patience(began, "the copies of a key did not agree");
      }
    }
  }

  // On the copies that are in sync. It is 0 on one that has none.
  std::set<Version> versions_of(const Key& key) {
    std::set<Version> versions;
    for_each_copy(key, [&](const Copy& copy, const store::Shard& shard, store::Object entry) {
      if (copy.state == CopyState::kInSync)
        versions.insert(shard.readable(entry) ? entry.version() : 0);
    });
    return versions;
  }

  template <typename Visit>
  void for_each_copy(const Key& key, Visit visit) {
    for (const Copy& copy : fleet_.map().partitions[key.partition()].chain) {
      Process& process = *fleet_.process_at(fleet_.map().members[copy.member].address);
      store::Guard guard(process.engine().replica.store());
      const store::Shard& shard = guard.lock(store::shard_of(key.partition()));
      visit(copy, shard, shard.find(key));
    }
  }

  // Once one copy knows that a `reads` object has had all its leases, none may keep it for ever.
  void compare_leases() {
    for (const std::string& key : keys_) {
      for (const Time began = world_.now(); verdicts_on(Key(key)).size() > 1;) {
        patience(began, "a copy kept an object that had had all its leases");
      }
      for (const Time began = world_.now(); outlives_its_reads(key);) {
        patience(began, "a copy kept an object whose reads had all been made");
      }
    }
  }

  // Its readers are its witnesses, whichever nodes have failed since.
  bool outlives_its_reads(const std::string& key) {
    const auto& reads = fleet_.history.keys[key].whole_reads;
    bool found = false;
    for_each_copy(Key(key), [&](const Copy&, const store::Shard& shard, store::Object entry) {
      found |= shard.readable(entry) && entry.counted() &&
               reads.count(entry.version()) >= entry.terms().reads;
    });
    return found && fleet_.history.keys[key].losses.empty();
  }

  std::set<bool> verdicts_on(const Key& key) {
    std::set<bool> spent;
    for_each_copy(key, [&](const Copy& /*copy*/, const store::Shard& shard, store::Object entry) {
      if (shard.readable(entry) && entry.counted() && !entry.has(store::kKeep))
        spent.insert(entry.terms().ended >= entry.terms().reads);
    });
    return spent;
  }

  // A wake-up that is lost shows only as a call that waits out its timeout.
  void rush() {
    const uint32_t epoch = fleet_.map().epoch;
    for (int i = 0; i < kRushedCalls; ++i) {
      auditor_.program().spawn([this, epoch, began = world_.now()] {
        const Put put{keys_[world_.below(keys_.size())], 8 + world_.below(setting_.largest_value)};
        const Answer answer =
            world_.percent(50) ? auditor_.put({&put, 1}) : auditor_.lease({&put.key, 1});
        if ((answer == Answer::kNone || world_.now() - began >= kAuditorsTimeout) &&
            fleet_.map().epoch == epoch)
          world_.violate("service: a call was held up, with no fault");
      });
    }
    await_idle(world_, {{&auditor_.program()}});
  }

  void remove_all() {
    std::vector<std::string> left = keys_;
    for (const Time began = world_.now(); !left.empty();) {
      const std::vector<std::string> round = std::exchange(left, {});
      for (const std::string& key : round) {
        const Answer answer = auditor_.remove(key);
        if (answer != Answer::kYes && answer != Answer::kNo) left.push_back(key);
      }
      if (!left.empty()) patience(began, "a key could not be removed");
    }
  }

  // Without faults, the k-th verified read frees the object.
  void consume_one() {
    const std::string key = "consumed";
    Put put{key};
    put.options.retention.reads = 1 + world_.below(3);
    auditor_.put({&put, 1});
    uint32_t hits = 0;
    for (uint32_t i = 0; i < put.options.retention.reads; ++i)
      hits += auditor_.get({&key, 1}) == Answer::kYes ? 1 : 0;
    sleep(500ms);
    if (auditor_.get({&key, 1}) == Answer::kYes && hits == put.options.retention.reads)
      world_.violate("reads: an object outlived its last read");
  }

  // A write that was given up may still land, so this removes again until nothing is left.
  void become_empty() {
    keys_.emplace_back("consumed");
    for (const Time began = world_.now();;) {
      for (const Time end = world_.now() + kLeasesEnd; world_.now() < end;) {
        if (std::all_of(fleet_.machines.begin(), fleet_.machines.end(), is_empty)) return;
        sleep(200ms);
      }
      remove_all();
      if (setting_.prefix_percent > 0) auditor_.remove_prefix("");  // Failed ones leave markers.
      patience(began, "memory did not come back");
    }
  }

  // Expiry would hide a release that a client has dropped. A count needs the head, and so the map.
  void await_releases() {
    for (Program* program : programs_) program->stop_refusing_maps();
    for (const Time began = world_.now(); std::ranges::any_of(users_, &User::has_leaked);) {
      patience(began, "a client did not release a lease");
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
  User auditor_;
  std::deque<User> users_;
  std::vector<Program*> programs_;
  std::vector<std::string> keys_;
  bool working_ = true;
  bool done_ = false;
};

}  // namespace

Verdict run_seed(uint64_t seed, bool large_puts, bool tracing) {
  World world(seed, tracing);
  return Run(world, Setting(world, large_puts)).judge();
}

// A key that is seldom written keeps what a late frame has left.
Verdict run_moves_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, world.percent(25));
  setting.favour_moves(world);
  setting.keys = world.one_of({16, 40});
  setting.think_time = 30ms;
  setting.remove_percent = 50;
  return Run(world, setting).judge();
}

Verdict run_hosts_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.lone = false;
  setting.nodes_per_host = world.one_of({2, 2, 3});
  setting.nodes = setting.nodes_per_host * (setting.copies - 1) + 1 + world.below(3);
  return Run(world, setting).judge();
}

Verdict run_racks_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.lone = false;
  setting.hosts_are_racks = true;
  setting.copies = std::max(setting.copies, 2);
  setting.nodes_per_host = world.one_of({2, 3});
  setting.nodes = 6 + world.below(3);
  return Run(world, setting).judge();
}

Verdict run_etcd_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.loses_etcd = !setting.lone;
  return Run(world, setting).judge();
}

Verdict run_readers_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.keys = world.one_of({2, 4, 16});
  setting.clients = 5;
  setting.think_time = world.one_of<Duration>({30ms, 100ms});
  setting.kept_percent = 100;
  setting.keep_percent = 0;
  setting.whole_gets_percent = 70;
  setting.stops_in_turn = !setting.lone && seed % 2 == 1;
  setting.if_absent_percent = world.one_of({12, 95});
  setting.remove_percent = 2;
  setting.prefix_percent = 0;
  return Run(world, setting).judge();
}

Verdict run_damage_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.damages_slots = setting.copies > 1;
  return Run(world, setting).judge();
}

// Few writes leave many values that only an old copy has.
Verdict run_merge_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  Setting setting(world, false);
  setting.lone = setting.roomy = setting.long_keys = false;
  setting.copies = world.one_of({2, 2, 3});
  setting.nodes = setting.copies + 1 + world.below(2);
  setting.keys = world.one_of({16, 40, 80});
  setting.largest_value = world.one_of({600, 1500, 3000});
  setting.kept_percent = world.one_of({0, 0, 30});
  setting.if_absent_percent = world.one_of({12, 70, 95});
  setting.rejoin_wait = 20s;
  setting.repair_rate = 8 * kKiB;
  setting.fault_gap = 8s;
  setting.loses_survivors = true;
  return Run(world, setting).judge();
}

}  // namespace leasehold::sim
