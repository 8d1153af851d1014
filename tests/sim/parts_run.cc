// One seed of a queue whose items are made of parts. Writers put and repeat parts at random under
// faults, each time with other bytes and another step. Then the parts that were never acknowledged
// are put, and the queue is drained. Last, samplers crowd another queue at its limit.
#include "faults.h"
#include "program.h"
#include "queue_crowd.h"
#include "run.h"
#include "wire/item_key.h"

namespace leasehold::sim {
namespace {

constexpr std::array<std::string_view, 3> kNames{"a", "b", "c"};
constexpr size_t kItems = 40;
constexpr uint64_t kFreshStep = 1;
constexpr Duration kFaultyTime = 15s;
constexpr Duration kDrainLimit = 8min;  // Within the life of a receipt.

class PartsRun final : private Wiretap {
 public:
  explicit PartsRun(World& world)
      : world_(world),
        setting_(Setting::with_room(world, false)),
        fleet_(world, setting_),
        faults_(fleet_),
        limit_(world.one_of<uint64_t>({0, 0, 2 * kKiB})) {
    world.trace("{}, and a limit of {}", setting_.text(), limit_);
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i)
      programs_.push_back(&users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, 2s, i == 0));
    for (size_t number = 0; number < kItems; ++number) {
      items_[number].history = &fleet_.history.keys[seal_of(number)];
      items_[number].may_be_stale = world.percent(15);
      items_[number].may_expire = world.percent(15);
    }
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    uint64_t done = 0;
    for (size_t number = 0; number < kItems; ++number) {
      if (const char* what = broken_by(items_[number]))
        world_.violate("queue: item {} {}", number, what);
      done += items_[number].dones;
    }
    return {world_.violation(), world_.fingerprint(), kItems, done};
  }

 private:
  struct Attempt {
    std::string bytes;
    uint64_t step;
    bool counts;  // It began before any put of its part had been acknowledged.
    std::optional<bool> said_stored;
    bool delivered = false;
  };
  struct Part {
    std::vector<Attempt> attempts;
    bool stored = false;
  };
  struct Item {
    const KeyHistory* history = nullptr;
    std::array<Part, kNames.size()> parts;
    bool may_be_stale = false;
    bool may_expire = false;
    int dones = 0;
    bool done_in_doubt = false;
    Time done_at = kNever;
    const char* complaint = nullptr;
  };

  static std::string seal_of(size_t item) {
    return wire::seal_key("q",
                          wire::AssemblyId::of("q", std::to_string(item), copies_of_items == 1));
  }
  static const char* broken_by(const Item& item) {
    if (!item.history->losses.empty()) return nullptr;
    if (item.dones > 1) return "was done twice";
    if (item.dones == 0 && !item.done_in_doubt && !item.may_be_stale && !item.may_expire)
      return "had all its parts, and was lost";
    // The loss of every copy in sync may free the name of an item that has just expired.
    for (const Part& part : item.parts) {
      if (const char* what = item.may_expire ? nullptr : lie_about(part)) return what;
    }
    return item.complaint;
  }
  static const char* lie_about(const Part& part) {
    const bool delivered = std::ranges::any_of(part.attempts, &Attempt::delivered);
    if (std::ranges::count(part.attempts, true, &Attempt::said_stored) > 1)
      return "had a part that two puts said they had stored";
    for (const Attempt& attempt : part.attempts) {
      if (delivered && attempt.said_stored && *attempt.said_stored != attempt.delivered)
        return "had a part whose put was wrong about being a repeat";
    }
    return nullptr;
  }
  void sent(const Request& /*request*/) override {}
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  Queue queue_of(const Program& user) const {
    return user.queue({.limit = &user == &users_[0] ? 0 : limit_, .max_deliveries = 1000});
  }

  void put(Program& user, size_t number, size_t index) {
    Item& item = items_[number];
    Part& part = item.parts[index];
    const std::string name = std::to_string(number);
    std::string bytes = fmt::format("{}{}{}", name, kNames[index], part.attempts.size());
    bytes.resize(world_.percent(5) ? 1200 : 8 + world_.below(60), '.');
    const uint64_t step = item.may_be_stale ? world_.below(3) : kFreshStep + world_.below(3);
    const size_t attempt = part.attempts.size();
    part.attempts.push_back({bytes, step, !part.stored});
    const QueueItem value{as_bytes(bytes), step};
    const Duration ttl = item.may_expire && world_.percent(50) ? 1ms + world_.up_to(3s) : 0s;
    const Result<bool> stored =
        queue_of(user).put_parts({name, kNames.size(), {&kNames[index], 1}, {&value, 1}},
                                 {.wait = world_.percent(20) ? 1s : 0s, .ttl = ttl})[0];
    world_.trace("client {}: puts {:.8}: {}", user.host(), bytes,
                 !stored.ok() ? stored.error().message
                 : *stored    ? "stored"
                              : "repeated");
    if (stored.ok()) part.attempts[attempt].said_stored = *stored;
    stored.ok() ? void(part.stored = true) : void(user.answer_for(stored.error()));
  }

  void check(const TakenItem& taken, Item& item, uint64_t min_step) {
    if (taken.parts.size() != kNames.size())
      return world_.violate("queue: item {} was not whole", taken.name);
    uint64_t lowest = UINT64_MAX;
    for (size_t i = 0; i < kNames.size(); ++i) {
      std::vector<Attempt>& attempts = item.parts[i].attempts;
      const auto put =
          std::ranges::find(attempts, as_text(taken.parts[i].value()), &Attempt::bytes);
      if (taken.parts[i].name != kNames[i] || put == attempts.end())
        return world_.violate("queue: item {} had the wrong bytes", taken.name);
      put->delivered = true;
      if (!put->counts && !item.may_expire) item.complaint = "had a part that was a repeat";
      lowest = std::min(lowest, put->step);
    }
    if (taken.step != lowest || lowest < min_step)
      world_.violate("queue: item {} had the wrong step", taken.name);
  }

  void take(Program& user, uint64_t min_step) {
    const Time asked = world_.now();
    Result<Batch> batch =
        queue_of(user).take(1 + world_.below(4), {.wait = 300ms, .min_step = min_step});
    if (!batch.ok()) return void(user.answer_for(batch.error()));
    for (size_t i = 0; i < batch->items().size(); ++i) {
      const TakenItem& taken = batch->items()[i];
      world_.trace("client {}: takes item {}", user.host(), taken.name);
      Item& item = items_[std::stoul(taken.name)];
      check(taken, item, min_step);
      if (item.done_at < asked) item.complaint = "was delivered after it was done";
      if (world_.percent(20)) continue;
      const Result<bool> done = batch->done({&i, 1})[0];
      item.done_in_doubt |= !done.ok();
      if (done.ok() && *done && item.dones++ == 0) item.done_at = world_.now();
    }
  }

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    for (Program* user : others) {
      user->repeat(working_, 200ms, [this, user, began = world_.now()] {
        const size_t item = (world_.now() - began) / 500ms + world_.below(4);
        put(*user, item % kItems, world_.below(kNames.size()));
      });
      user->repeat(working_, 100ms, [this, user] { take(*user, world_.below(kFreshStep + 1)); });
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kFaultyTime);
    working_ = false;
    await_idle(world_, others);
    world_.trace("the faults and the load have stopped");
    drain();
    crowd_a_queue(world_, fleet_, users_[0], others);
    close_all(world_, programs_);
    ended_ = true;
  }

  bool put_what_is_missing() {
    bool all = true;
    for (size_t item = 0; item < kItems; ++item) {
      for (size_t part = 0; part < kNames.size(); ++part) {
        if (!items_[item].parts[part].stored) put(users_[0], item, part);
        all &= items_[item].parts[part].stored;
      }
    }
    return all;
  }

  // What a counted loss or a ttl has left unfinished goes by its step, once the rest is done.
  void drain() {
    uint64_t min_step = 0;
    for (const Time began = world_.now(); world_.now() - began < kDrainLimit; sleep(100ms)) {
      fleet_.operate();
      if (!fleet_.whole() || !put_what_is_missing()) continue;
      take(users_[0], min_step);
      const Result<QueueStats> stats = queue_of(users_[0]).stats();
      if (stats.ok() && stats->bytes == 0) return;
      calm_since_ = stats.ok() && stats->ready + stats->taken == 0 ? calm_since_ : world_.now();
      if (world_.now() > std::max(calm_since_, began) + 5s) min_step = wire::kNoStep - 1;
    }
    world_.violate("service: the queue was not drained once the faults had stopped");
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  uint64_t limit_;
  std::array<Item, kItems> items_;
  std::deque<Program> users_;  // The first only drains.
  std::vector<Program*> programs_;
  Time calm_since_{0};
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_parts_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return PartsRun(world).judge();
}

}  // namespace leasehold::sim
