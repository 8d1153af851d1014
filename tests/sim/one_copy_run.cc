// One seed of kept values with one copy, beside some with all. Under faults, a value that has not
// been removed is read whole, or its read fails: it never misses, and is called lost only if its
// partition was given up. Whole listings have it, and a removed prefix stays removed. The cluster
// must then become whole with no operator's word on those partitions, and keep each put near.
#include "base/probe.h"
#include "faults.h"
#include "program.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr Duration kTimeOfSingleFaults = 20s;
constexpr Duration kHealingLimit = 10min;
constexpr size_t kMostSingleValues = 250;  // The tables have room for them and their tombstones.
constexpr int kCalmPuts = 20;

class OneCopyRun final : private Wiretap {
 public:
  OneCopyRun(World& world, bool moves)
      : world_(world),
        setting_(setting_of(world, moves)),
        fleet_(world, setting_),
        faults_(fleet_) {
    world.trace("{}", setting_.text());
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i) {
      const Duration timeout = i == 0 ? 2s : world.one_of<Duration>({1s, 10s});
      Program& user = users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, timeout, i == 0);
      if (world.percent(70)) user.place_beside(fleet_.machines[world.below(setting_.nodes)]);
      programs_.push_back(&user);
    }
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    return {world_.violation(), world_.fingerprint(), sent_, values_.size()};
  }

 private:
  struct Value {
    std::string key;
    std::string bytes;
    size_t step = 0;
    uint64_t holder = 0;  // The process that headed its partition when it was stored.
    Time stored_at{0};
    Time removal_began = kNever;
    Time removed_at = kNever;
  };

  static Setting setting_of(World& world, bool moves) {
    Setting setting(world, false);
    if (moves) setting.favour_moves(world);
    setting.long_keys = false;
    return setting;
  }
  // Each job is new to the map.
  static std::string job_in(size_t step) { return fmt::format("job{}/", step / 2); }
  static std::string prefix_of(size_t step) { return fmt::format("{}{}/", job_in(step), step); }

  void sent(const Request& request) override {
    if (request.header.type == wire::Type::kPut)
      fleet_.history.keys[std::string(request.as<wire::Put>().key)];
  }
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  bool met_a_loss(const Value& value) { return !fleet_.history.keys[value.key].losses.empty(); }
  // A node with no etcd, or a count of losses, says so for no key.
  bool may_vanish(const Value& value) {
    return met_a_loss(value) && (setting_.lone || !is_single_hash(hash_key(value.key)));
  }
  uint64_t head_of(const Value& value) const {
    const PartitionMap& map = fleet_.map();
    const PartitionId id = Key(value.key).partition();
    if (id >= map.partition_count() || map.partitions[id].chain.empty()) return 0;
    return map.members[map.partitions[id].chain[0].member].incarnation;
  }

  void write(Program& user) {
    if (sent_ >= kMostSingleValues) return;
    const size_t step = step_;
    const uint32_t copies = world_.percent(75) ? 1 : 0;
    const std::string bytes = bytes_of(++sent_, 8 + world_.below(setting_.largest_value));
    const Result<std::string> key = user.client().put_under(
        prefix_of(step), as_bytes(bytes), {.retention = {.keep = true}, .copies = copies});
    if (!key.ok()) return void(user.answer_for(key.error()));
    world_.trace("client {}: puts {} under {}", user.host(), value_of(bytes), *key);
    if (is_single_hash(hash_key(*key)) != (copies == 1))
      world_.violate("single: {} has the wrong number of copies", *key);
    Value& value = values_.emplace_back(Value{*key, bytes, step, 0, world_.now()});
    value.holder = head_of(value);
    if (step != step_) value.removal_began = world_.now();
  }

  // Says whether it had an answer.
  bool check(Program& user, const Value& value) {
    const Time began = world_.now();
    const Maybe<std::string> read = user.client().get(value.key);
    if (!read.ok()) {
      user.answer_for(read.error());
      if (read.error().reason != Reason::kLost) return false;
      // A writer's map may be from before a loss, so its key may be too.
      if (!met_a_loss(value) && value.removal_began == kNever)
        world_.violate("single: {} was called lost", value.key);
    } else if (!*read) {
      if (value.removal_began == kNever && !may_vanish(value))
        world_.violate("single: {} was a plain miss", value.key);
    } else if (**read != value.bytes) {
      world_.violate("single: {} has the wrong bytes", value.key);
    } else if (value.removed_at < began && fleet_.history.keys[value.key].reversions.empty()) {
      world_.violate("single: {} came back", value.key);
    } else if (is_single_hash(hash_key(value.key)) && head_of(value) != value.holder) {
      LH_PROBE("sim.single_outlived_a_restart");
    }
    return true;
  }

  void read(Program& user) {
    if (values_.empty()) return;
    const size_t recent =
        world_.percent(70) ? std::min<size_t>(values_.size(), 20) : values_.size();
    Value& value = values_[values_.size() - 1 - world_.below(recent)];
    if (!check(user, value) || !world_.percent(30)) return;
    value.removal_began = std::min(value.removal_began, world_.now());
    if (user.client().remove(value.key).ok())
      value.removed_at = std::min(value.removed_at, world_.now());
  }

  void list(Program& user) {
    const Time began = world_.now();
    const std::string prefix = world_.percent(50) ? "job" : job_in(step_);
    const Result<ListPage> page = user.client().list(prefix, 0, 2 * kMostSingleValues);
    if (!page.ok()) return void(user.answer_for(page.error()));
    world_.trace("client {}: has listed {} keys since {:.3f}", user.host(), page->objects.size(),
                 World::seconds(began));
    for (const Value& value : values_) {
      if (!value.key.starts_with(prefix)) continue;
      const bool listed = std::ranges::count(page->objects, value.key, &ObjectInfo::key) > 0;
      if (listed ? value.removed_at < began && fleet_.history.keys[value.key].reversions.empty()
                 : !page->partial && value.stored_at < began && value.removal_began == kNever &&
                       !met_a_loss(value))
        world_.violate("single: a listing {} {}", listed ? "had" : "left out", value.key);
    }
  }

  void clear(Program& user) {
    const size_t step = step_++;
    const size_t stored = values_.size();
    for (Value& value : values_) {
      if (value.step == step) value.removal_began = std::min(value.removal_began, world_.now());
    }
    const Result<uint64_t> removed = user.client().remove_prefix(prefix_of(step));
    if (!removed.ok()) return void(user.answer_for(removed.error()));
    for (size_t i = 0; i < stored; ++i) {
      if (values_[i].step == step)
        values_[i].removed_at = std::min(values_[i].removed_at, world_.now());
    }
  }

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    for (Program* user : others) {
      user->repeat(working_, 6 * setting_.think_time, [this, user] { write(*user); });
      user->repeat(working_, 4 * setting_.think_time, [this, user] { read(*user); });
      user->repeat(working_, 6s, [this, user] { world_.percent(70) ? list(*user) : clear(*user); });
    }
    sleep(world_.up_to(3s));
    faults_.run(kTimeOfSingleFaults);
    working_ = false;
    await_idle(world_, others);
    world_.trace("the faults and the load have stopped");
    for (Program* user : others) user->stop_refusing_maps();
    audit();
    if (setting_.roomy && !setting_.lone) write_beside_a_holder();
    close_all(world_, programs_);
    ended_ = true;
  }

  // Full nodes may have no room for a repair, so each value is removed once it has been checked.
  void audit() {
    std::vector<Value*> left;
    for (Value& value : values_) left.push_back(&value);
    for (const Time began = world_.now(); !left.empty() || !fleet_.whole();) {
      fleet_.operate();
      std::erase_if(left, [&](Value* value) {
        if (!check(users_[0], *value)) return false;
        value->removal_began = std::min(value->removal_began, world_.now());
        return users_[0].client().remove(value->key).ok();
      });
      sleep(100ms + (world_.now() - began) / 20);
      if (world_.now() - began < kHealingLimit) continue;
      return left.empty() ? world_.violate("service: the cluster did not become whole")
                          : world_.violate("single: {} has no answer", left[0]->key);
    }
  }

  void write_beside_a_holder() {
    // The first use of a prefix edits the map.
    if (!users_[0].client().put_under("calm/", as_bytes(bytes_of(++sent_, 8)), {.copies = 1}).ok())
      return world_.violate("single: a put failed in a calm cluster");
    sleep(2s);
    if (!fleet_.whole()) return;
    const PartitionMap map = fleet_.map();
    const auto holder_of = [&](PartitionId id) {
      return std::stoul(map.members[map.partitions[id].chain[0].member].address);
    };
    const size_t host = holder_of(kPartitions + world_.below(kPartitions));
    Wiretap& tap = *this;
    Program& writer = users_.emplace_back(fleet_, users_.back().host() + 1, tap, 10s, true);
    programs_.push_back(&writer);
    writer.place_beside(fleet_.machines[host]);
    writer.spawn([&] {
      for (int i = 0; i < kCalmPuts; ++i) {
        const Result<std::string> key =
            writer.client().put_under("calm/", as_bytes(bytes_of(++sent_, 8)), {.copies = 1});
        if (fleet_.map().epoch != map.epoch) return;
        if (!key.ok() || holder_of(Key(*key).partition()) != host)
          return world_.violate("single: a put left its writer's node, which was calm");
      }
      LH_PROBE("sim.singles_stayed_near");
    });
    await_idle(world_, programs_);
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  std::deque<Program> users_;  // The first is calm, and works only once the faults have stopped.
  std::vector<Program*> programs_;
  std::deque<Value> values_;
  size_t step_ = 0;  // Writers use its prefix.
  uint64_t sent_ = 0;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_one_copy_seed(uint64_t seed, bool moves, bool tracing) {
  World world(seed, tracing);
  return OneCopyRun(world, moves).judge();
}

}  // namespace leasehold::sim
