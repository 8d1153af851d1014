// One seed of puts whose keys the system names. Writers put kept values under faults, and readers
// check and remove them. No name may be used twice, each key that was returned must be readable,
// and nothing else may be left. Then one node is paused, and puts must go round it in time. Or
// one host writes alone, and no head may evict an unread value while some chain is half empty.
#include "base/partition_tag.h"
#include "base/probe.h"
#include "faults.h"
#include "program.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr std::string_view kPlacedPrefix = "job/";
constexpr Duration kTimeOfFaults = 15s;
constexpr Duration kEmptyingLimit = 10min;  // A node that had no room is left alone for minutes.
constexpr Duration kTimeToBecomeWhole = 1min;
constexpr Duration kLatestLanding = 10s;  // A write that was given up may land this much later.
constexpr size_t kMostValues = 300;       // The tables have room for them and their tombstones.
constexpr int kWarmUpPuts = 100;
constexpr Duration kNodesPause = 1s;
constexpr Duration kQuickLink = 100us;
constexpr Duration kOneDetour = 30ms;
constexpr Duration kManyDetours = 400ms;
constexpr size_t kChainsCompared = 12;
constexpr size_t kLargestOfALoneWriter = 300;

class PlacedRun final : private Wiretap {
 public:
  explicit PlacedRun(World& world)
      : world_(world), setting_(setting_of(world)), fleet_(world, setting_), faults_(fleet_) {
    world.trace("{}", setting_.text());
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i) {
      const Duration timeout =
          i == 0 ? 2s : world.one_of<Duration>({setting_.latency * 4, 1s, 10s});
      Program& user = users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, timeout, i == 0);
      if (world.percent(70)) user.place_beside(any_machine());
      programs_.push_back(&user);
    }
  }

  Verdict judge() {
    auditor().start_plot([this] { unfold(); });
    world_.run(ended_);
    return {world_.violation(), world_.fingerprint(), values_, given_.size()};
  }

 private:
  using Holders = std::set<uint16_t>;  // Members of the map.

  struct Sent {
    std::string key;
    uint64_t write;
    size_t reversions = 0;  // When it was last removed for one.
  };

  static Setting setting_of(World& world) {
    Setting setting(world, false);
    setting.long_keys = false;
    if (!setting.lone && world.percent(30)) setting.nodes = 6 + world.below(2);
    return setting;
  }

  Program& auditor() { return users_[0]; }
  Machine& any_machine() { return fleet_.machines[world_.below(fleet_.machines.size())]; }
  bool may_be_lost(const std::string& key) { return !fleet_.history.keys[key].losses.empty(); }

  void sent(const Request& request) override {
    if (request.header.type == wire::Type::kRemove)
      world_.trace("{} is being removed", request.as<wire::Remove>().key);
    if (request.header.type != wire::Type::kPut) return;
    const auto put = request.as<wire::Put>();
    const std::string name(put.key.substr(0, put.key.size() - kPartitionTagSize));
    const Sent& first = sent_.try_emplace(name, Sent{std::string(put.key), put.id}).first->second;
    if (first.key != put.key || first.write != put.id)
      world_.violate("placed: the name {} was used for two puts", name);
    fleet_.history.keys[first.key];
    world_.trace("{} is sent, as write {} in term {}", put.key, put.id, put.term);
  }
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  // Says whether all were stored.
  bool put(Program& user, size_t count, size_t largest, const PlaceOptions& options) {
    std::vector<std::string> texts;
    while (texts.size() < count) texts.push_back(bytes_of(++values_, 8 + world_.below(largest)));
    std::vector<PutValue> values;
    values.reserve(count);
    for (const std::string& text : texts) values.push_back({as_bytes(text)});
    const auto keys = user.client().put_many_under(kPlacedPrefix, values, options);
    for (size_t i = 0; i < count; ++i) {
      if (keys[i].ok()) {
        world_.trace("client {}: puts {} under {}", user.host(), value_of(texts[i]), *keys[i]);
        if (!given_.emplace(*keys[i], texts[i]).second || !keys[i]->starts_with(kPlacedPrefix))
          world_.violate("placed: {} is no new key under the prefix", *keys[i]);
        unread_.push_back(*keys[i]);
      } else if (user.answer_for(keys[i].error()) == Call::Answer::kRefused && setting_.roomy) {
        world_.violate("placed: a put was refused by a cluster with room");
      }
    }
    return std::ranges::all_of(keys, &Result<std::string>::ok);
  }

  void write(Program& user) {
    if (values_ >= kMostValues) return;
    const std::string near = world_.percent(15) ? fleet_.host_name(any_machine()) : "";
    put(user, world_.percent(20) ? 2 + world_.below(4) : 1, setting_.largest_value,
        {{.keep = true}, world_.percent(15) ? world_.up_to(2s) : 0s, near});
  }

  // Checks one value and removes it. What fails is left for later.
  void consume(Program& user) {
    if (unread_.empty()) return;
    std::swap(unread_[world_.below(unread_.size())], unread_.back());
    const std::string key = std::move(unread_.back());
    unread_.pop_back();
    const Maybe<std::string> value = user.client().get(key);
    if (!value.ok()) {
      user.answer_for(value.error());
      return unread_.push_back(key);
    }
    if (*value ? **value != given_[key] : !may_be_lost(key))
      world_.violate("placed: {} {}", key, *value ? "has the wrong bytes" : "was lost");
    if (!user.client().remove(key).ok()) unremoved_.push_back(key);
  }

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    for (Program* user : others) {
      user->repeat(working_, 4 * setting_.think_time, [this, user] { write(*user); });
      user->repeat(working_, 8 * setting_.think_time, [this, user] { consume(*user); });
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kTimeOfFaults);
    working_ = false;
    await_idle(world_, others);
    world_.trace("the faults and the load have stopped");
    for (Program* user : others) user->stop_refusing_maps();
    become_empty();
    expect_no_room_held();
    if (setting_.roomy && setting_.latency == kQuickLink) go_round_a_paused_node();
    if (!setting_.roomy) write_from_one_host();
    close_all(world_, programs_);
    ended_ = true;
  }

  // No one but their writers knows of the abandoned values, so only they can remove them.
  void become_empty() {
    const Time began = world_.now();
    for (Time busy_at = began; world_.now() < busy_at + kLatestLanding;) {
      fleet_.operate();
      fleet_.forget_lost_partner();
      for (size_t left = unread_.size(); left > 0; --left) consume(auditor());
      if (!setting_.roomy && unread_.empty() && world_.now() - began > kTimeToBecomeWhole)
        remove_what_came_back();
      for (const std::string& key : std::exchange(unremoved_, {})) {
        if (!auditor().client().remove(key).ok()) unremoved_.push_back(key);
      }
      sleep(100ms + (world_.now() - began) / 20);
      const bool is_whole = unread_.empty() && unremoved_.empty() && fleet_.whole();
      const std::optional<std::string> left = is_whole ? any_stored() : std::nullopt;
      if (!is_whole || left) busy_at = world_.now();
      if (world_.now() - began < kEmptyingLimit) continue;
      if (left) return world_.violate("placed: {} was left behind", *left);
      if (!is_whole) return world_.violate("service: the cluster did not become whole");
    }
  }

  // Removed values that an operator has brought back may leave no room for their second copies.
  void remove_what_came_back() {
    for (auto& [name, sent] : sent_) {
      const size_t reversions = fleet_.history.keys[sent.key].reversions.size();
      if (std::exchange(sent.reversions, reversions) < reversions) unremoved_.push_back(sent.key);
    }
  }

  void expect_no_room_held() {
    for (const Machine& machine : fleet_.machines) {
      if (machine.process && machine.process->engine().replica.store().usage().writing > 0)
        world_.violate("placed: node {} still holds room for a put", machine.host);
    }
  }

  static bool holds(const Machine& machine, std::string_view text) {
    const Key key(text);
    store::Guard guard(machine.process->engine().replica.store());
    const store::Shard& shard = guard.lock(store::shard_of(key.partition()));
    return shard.readable(shard.find(key));
  }

  // An operator who goes back to older copies may bring back what has been removed.
  std::optional<std::string> any_stored() {
    for (const auto& [name, sent] : sent_) {
      if (!fleet_.history.keys[sent.key].reversions.empty()) continue;
      for (const Machine& machine : fleet_.machines) {
        if (holds(machine, sent.key)) return sent.key;
      }
    }
    return std::nullopt;
  }

  static Holders holders_of(const Partition& partition) {
    Holders members;
    for (const Copy& copy : partition.chain) members.insert(copy.member);
    return members;
  }

  std::set<Holders> chains() const {
    std::set<Holders> all;
    for (const Partition& partition : fleet_.map().partitions) all.insert(holders_of(partition));
    return all;
  }

  void write_from_one_host() {
    const std::set<Holders> all = chains();
    if (setting_.lone || all.size() > kChainsCompared) return;
    Wiretap& tap = *this;
    Program& writer = users_.emplace_back(fleet_, users_.back().host() + 1, tap, 10s, true);
    programs_.push_back(&writer);
    writer.place_beside(any_machine());
    writer.spawn([&] { write_while_there_is_room(all, writer); });
    await_idle(world_, programs_);
  }

  std::vector<std::vector<std::string>> unread_on_each_node() {
    std::vector<std::vector<std::string>> held;
    for (const Machine& machine : fleet_.machines) {
      std::ranges::copy_if(unread_, std::back_inserter(held.emplace_back()),
                           [&](const std::string& key) { return holds(machine, key); });
    }
    return held;
  }

  void write_while_there_is_room(const std::set<Holders>& all, Program& writer) {
    const auto is_half_empty = [&](uint16_t index) {
      const Member& member = fleet_.map().members[index];
      const store::Store& store = fleet_.process_at(member.address)->engine().replica.store();
      return 2 * store.free_for(kLargestOfALoneWriter) > member.memory;
    };
    const auto has_room = [&](const Holders& it) { return std::ranges::all_of(it, is_half_empty); };
    const uint32_t epoch = fleet_.map().epoch;
    for (size_t left = kMostValues; left > 0 && std::ranges::any_of(all, has_room); --left) {
      const std::vector<std::vector<std::string>> held = unread_on_each_node();
      if (!put(writer, 1, kLargestOfALoneWriter, {}))
        return world_.violate("placed: a put failed beside a chain with room");
      if (fleet_.map().epoch != epoch || !fleet_.whole()) return;  // A move erases, and may evict.
      // A later copy is not told the put's bounds, and may evict.
      const Partition& partition = fleet_.map().partitions[Key(unread_.back()).partition()];
      const size_t head = std::stoul(fleet_.map().members[partition.chain[0].member].address);
      for (const std::string& key : held[head]) {
        if (!holds(fleet_.machines[head], key))
          return world_.violate("placed: {} was evicted unread beside a chain with room", key);
      }
    }
    LH_PROBE("sim.one_host_wrote");
  }

  void go_round_a_paused_node() {
    const Machine& paused = any_machine();
    const auto has_it = [&](uint16_t member) {
      return fleet_.map().members[member].address == paused.address();
    };
    const std::set<Holders> all = chains();
    const auto struck = std::ranges::count_if(
        all, [&](const Holders& chain) { return std::ranges::any_of(chain, has_it); });
    if (setting_.lone || struck == std::ssize(all)) return;
    for (int i = 0; i < kWarmUpPuts; ++i) put(auditor(), 1, 1, {{.keep = true}});
    paused.process->life()->paused_until = world_.now() + kNodesPause;
    world_.trace("node {} pauses", paused.host);
    for (const Time end = world_.now() + kNodesPause / 2; world_.now() < end; sleep(10ms)) {
      const Time began = world_.now();
      if (!put(auditor(), 1, 1, {{.keep = true}}))
        return world_.violate("placed: a put failed for one paused node");
      const Duration took = world_.now() - began;
      if (took > 10ms) LH_PROBE("sim.put_went_round");
      if (took > (struck == 1 ? kOneDetour : kManyDetours))
        return world_.violate("placed: a put took {:.3f} s for one paused node",
                              World::seconds(took));
    }
    become_empty();
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  std::deque<Program> users_;  // The first is calm, and works only once the faults have stopped.
  std::vector<Program*> programs_;
  std::map<std::string, Sent> sent_;          // By name.
  std::map<std::string, std::string> given_;  // The value of each key that was returned.
  std::vector<std::string> unread_;
  std::vector<std::string> unremoved_;
  uint64_t values_ = 0;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_placed_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return PlacedRun(world).judge();
}

}  // namespace leasehold::sim
