// One seed of a queue with three readers, under faults. Writers put and repeat each item's
// "tokens". "play" adds a part in each of two turns, and then a reward and its reason in one step.
// "train" waits for the reward, and "audit" drops what is old. Some takers stall until their leases
// end. Every third seed begins with a load of more items, to which writers add a "note" meanwhile.
#include "base/probe.h"
#include "faults.h"
#include "program.h"
#include "run.h"
#include "saving.h"
#include "wire/item_key.h"
#include "wire/load_messages.h"

namespace leasehold::sim {
namespace {

enum Role : uint8_t { kPlay, kTrain, kAudit };
constexpr std::array<const char*, 3> kRoles{"play", "train", "audit"};
constexpr size_t kEpisodes = 30;
constexpr size_t kSavedEpisodes = 8;  // Their numbers come after the others'.
constexpr size_t kTurns = 2;
constexpr Duration kFaultsLast = 15s;
constexpr Duration kFaultsInALoadLast = 3s;
constexpr Duration kStallThatALoadSurvives = 8s;
constexpr Duration kDrainLasts = 8min;  // Within the life of a receipt.

class PipelineRun final : private Wiretap {
 public:
  PipelineRun(World& world, bool moves, bool loads)
      : world_(world),
        setting_(Setting::with_room(world, moves)),
        fleet_(world, setting_),
        faults_(fleet_),
        limit_(world.one_of<uint64_t>({0, 0, 1 * kKiB})),
        items_(kEpisodes + (loads ? kSavedEpisodes : 0)) {
    world.trace("{}, and a limit of {}", setting_.text(), limit_);
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i)
      programs_.push_back(&users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, 2s, i == 0));
    if (loads) loader_.emplace(fleet_, kFirstClientHost + setting_.clients, tap, 2s, true);
    for (size_t number = 0; number < items_.size(); ++number) {
      const auto id = wire::AssemblyId::of("q", std::to_string(number), copies_of_items == 1);
      items_[number].history = &fleet_.history.keys[wire::seal_key("q", id)];
      items_[number].step = world.below(8);
    }
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    uint64_t done = 0;
    for (size_t number = 0; number < items_.size(); ++number) {
      if (const char* what = broken_by(items_[number]))
        world_.violate("queue: item {} {}", number, what);
      done += items_[number].readers[kTrain].dones;
    }
    return {world_.violation(), world_.fingerprint(), items_.size(), done};
  }

 private:
  // One call that has tried to store some parts. Their values all begin with its number.
  struct Attempt {
    std::optional<bool> said_stored;
    bool delivered = false;
  };
  struct Reader {
    int dones = 0;
    bool done_in_doubt = false;
    Time done_at = kNever;
    Time last_given{0};
  };
  struct Item {
    const KeyHistory* history = nullptr;
    uint64_t step = 0;
    std::map<std::string, std::map<size_t, Attempt>> attempts;  // By the name of a part.
    std::array<Reader, kRoles.size()> readers;
    bool stored = false;
    const char* complaint = nullptr;
  };

  static const char* broken_by(const Item& item) {
    if (!item.history->losses.empty()) return nullptr;
    for (const Role role : {kPlay, kTrain, kAudit}) {
      const Reader& reader = item.readers[role];
      if (reader.dones > 1) return "was done twice by one reader";
      if (reader.dones == 0 && !reader.done_in_doubt && (role != kAudit || item.step > 0))
        return "was lost to a reader";
    }
    for (const auto& [name, attempts] : item.attempts) {
      const auto was_seen = [](const auto& each) { return each.second.delivered; };
      const bool any_seen = std::ranges::any_of(attempts, was_seen);
      for (const auto& [number, attempt] : attempts) {
        if (any_seen && attempt.said_stored && *attempt.said_stored != attempt.delivered)
          return "had a part whose call was wrong about having stored it";
      }
    }
    return item.complaint;
  }
  // A load puts its mark once it has its lock, and has found the prefix empty.
  void sent(const Request& request) override {
    if (on_mark_ && request.header.type == wire::Put::kType &&
        request.as<wire::Put>().key.ends_with(wire::kLoadMark))
      std::exchange(on_mark_, {})();
  }
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  Queue queue_of(const Program& user) const {
    return user.queue({.limit = &user == &users_[0] ? 0 : limit_,
                       .max_deliveries = 1000,
                       .readers = {kRoles.begin(), kRoles.end()}});
  }

  std::string new_value() {
    std::string bytes = fmt::format("{} ", ++attempts_);
    bytes.resize(world_.percent(5) ? 1200 : 8 + world_.below(60), '.');
    return bytes;
  }
  static size_t attempt_in(const TakenItem& part) {
    return std::stoul(std::string(as_text(part.value())));
  }

  void note(Program& user, Attempt& attempt, const Result<bool>& stored) {
    world_.trace("client {}: {}", user.host(),
                 !stored.ok() ? stored.error().message
                 : *stored    ? "true"
                              : "false");
    if (stored.ok()) {
      attempt.said_stored = *stored;
    } else if (stored.error().code == Errc::kLeaseInvalid) {
      attempt.said_stored = false;
    } else {
      user.answer_for(stored.error());
    }
  }

  void put(Program& user, size_t number) {
    Item& item = items_[number];
    const std::string bytes = new_value();
    Attempt& attempt = item.attempts["tokens"][attempts_];
    world_.trace("client {}: puts item {} as {}", user.host(), number, attempts_);
    const std::string_view name = "tokens";
    const QueueItem value{as_bytes(bytes), item.step};
    const Result<bool> stored =
        queue_of(user).put_parts({std::to_string(number), 0, {&name, 1}, {&value, 1}})[0];
    note(user, attempt, stored);
    item.stored |= stored.ok();
  }

  // A counted loss can take an earlier turn and leave a later one.
  static size_t next_turn(const TakenItem& taken) {
    size_t turn = 0;
    while (std::ranges::count(taken.parts, fmt::format("turn{}", turn), &TakenItem::name) > 0)
      ++turn;
    return turn;
  }

  void check(const TakenItem& taken, Item& item, Role role) {
    std::map<std::string, size_t> seen;
    const size_t parts =
        taken.parts.size() - std::ranges::count(taken.parts, "note", &TakenItem::name);
    for (const TakenItem& part : taken.parts) {
      if (part.name == "note") continue;
      const std::string name = part.name == "reason" ? "reward" : part.name;
      const auto attempt = item.attempts[name].find(seen[part.name] = attempt_in(part));
      if (attempt == item.attempts[name].end())
        return world_.violate("queue: item {} had the wrong bytes", taken.name);
      attempt->second.delivered = true;
    }
    if (seen["reason"] != seen["reward"]) item.complaint = "had a part of an addition";
    if (role == kPlay && next_turn(taken) + 1 != parts) item.complaint = "had a gap in its turns";
    if (taken.step != item.step) item.complaint = "had the wrong step";
    const size_t wanted = role == kTrain ? kTurns + 3 : 1;
    if (role == kPlay ? seen["reward"] != 0 : parts != wanted)
      item.complaint = "was given to a reader with the wrong parts";
    if (!seen.contains("tokens")) item.complaint = "was given to a reader without its tokens";
  }

  // `turn` is the batch, or a share of it.
  template <typename Turn>
  Result<bool> play(Program& user, Turn& turn, size_t index, Item& item, size_t turns) {
    const std::string bytes = new_value();
    const QueueItem value{as_bytes(bytes)};
    const std::string name = turns < kTurns ? fmt::format("turn{}", turns) : "reward";
    Attempt& attempt = item.attempts[name][attempts_];
    world_.trace("client {}: adds {} as {}", user.host(), name, attempts_);
    const std::array<AddedPart, 2> parts{{{name, {&value, 1}}, {"reason", {&value, 1}}}};
    Result<bool> added = turns < kTurns ? turn.hand_back({&index, 1}, {{parts.data(), 1}})[0]
                                        : turn.done({&index, 1}, {parts})[0];
    note(user, attempt, added);
    if (turns >= kTurns) note_done(item.readers[kPlay], added);
    return added;
  }

  void note_done(Reader& reader, const Result<bool>& done) {
    reader.done_in_doubt |= !done.ok() && done.error().code != Errc::kLeaseInvalid;
    if (done.ok() && *done && reader.dones++ == 0) reader.done_at = world_.now();
  }

  void stall(Program& user, Batch& batch, Item& item, size_t turns) {
    const size_t first = 0;
    Share share = *batch.share({&first, 1});
    batch.abandon();
    const Time stalled = world_.now();
    sleep(2 * kTiming.span());
    const bool is_anothers = item.readers[kPlay].last_given > stalled;
    if (const Result<bool> added = play(user, share, 0, item, turns);
        added.ok() && *added && is_anothers)
      item.complaint = "took an addition from a taker whose lease had passed to another";
  }

  void take(Program& user, Role role, uint64_t min_step) {
    TakeOptions options{.wait = 300ms, .min_step = min_step, .reader = kRoles[role]};
    if (role == kTrain) options.after = {"reward"};
    if (role == kAudit) options.parts = {"tokens"};
    const Time asked = world_.now();
    Result<Batch> batch = queue_of(user).take(1 + world_.below(4), options);
    if (!batch.ok()) return void(user.answer_for(batch.error()));
    for (size_t i = 0; i < batch->items().size(); ++i) {
      const TakenItem& taken = batch->items()[i];
      world_.trace("client {}: takes item {} for {}", user.host(), taken.name, kRoles[role]);
      Item& item = items_[std::stoul(taken.name)];
      Reader& reader = item.readers[role];
      check(taken, item, role);
      if (reader.done_at < asked) item.complaint = "was delivered to a reader that was done";
      reader.last_given = std::max(reader.last_given, asked);
      if (world_.percent(20)) continue;
      if (role == kPlay && i == 0 && working_ && world_.percent(10))
        return stall(user, *batch, item, next_turn(taken));
      role == kPlay ? void(play(user, *batch, i, item, next_turn(taken)))
                    : note_done(reader, batch->done({&i, 1})[0]);
    }
  }

  void persist(const char* goal, absl::FunctionRef<bool()> attempt) {
    for (const Time began = world_.now(); !attempt(); sleep(100ms)) {
      fleet_.operate();
      if (world_.now() - began > kDrainLasts) world_.violate("service: {}", goal);
    }
  }

  // "train" has had none of them, so none has ended.
  void save_some_items(const std::string& folder) {
    Program& user = users_[0];
    for (size_t number = kEpisodes; number < items_.size(); ++number) {
      persist("an item was not put", [&] {
        put(user, number);
        return items_[number].stored;
      });
    }
    for (size_t left = world_.below(12); left > 0; --left)
      take(user, world_.percent(75) ? kPlay : kAudit, 0);
    persist("the queue was not saved",
            [&] { return on_a_task([&] { return user.client().save("q/", folder); }).ok(); });
  }

  void put_note(Program& user) {
    const size_t number = kEpisodes + world_.below(kSavedEpisodes);
    const std::string_view name = "note";
    const QueueItem value{as_bytes(name), items_[number].step};
    const Result<bool> stored =
        queue_of(user).put_parts({std::to_string(number), 0, {&name, 1}, {&value, 1}})[0];
    if (!stored.ok()) user.answer_for(stored.error());
  }

  bool load(const std::string& folder, std::span<Program* const> others, Duration stall,
            bool faults) {
    bool& going = going_in_loads_.emplace_back(true);
    on_mark_ = [&] {
      world_.after(world_.up_to(world_.one_of({4, 30}) * setting_.latency),
                   [this, stall] { loader_->pause_for(stall); });
      for (Program* user : others) {
        user->repeat(going, 1s, [this, user] { put_note(*user); });
        user->repeat(going, 1s,
                     [this, user] { take(*user, Role(world_.below(kRoles.size())), 0); });
      }
    };
    std::optional<Result<SaveSummary>> loaded;
    loader_->spawn([&] { loaded = on_a_task([&] { return loader_->client().load(folder); }); });
    if (faults) faults_.run(kFaultsInALoadLast);
    persist("a load did not end", [&] { return loaded.has_value(); });
    world_.trace("load with a stall of {:.0f}: {}", World::seconds(stall),
                 loaded->ok() ? "ok" : loaded->error().message);
    on_mark_ = {};
    going = false;
    await_idle(world_, others);
    if (loaded->ok() && stall > 0s) LH_PROBE("sim.stalled_load_finished");
    if (!loaded->ok() && !faults && stall <= kStallThatALoadSurvives && going_in_loads_.size() == 1)
      world_.violate("service: a load failed with no fault: {}", loaded->error().message);
    return loaded->ok();
  }

  // What readers were given counts only if the load succeeds.
  void save_and_load(std::span<Program* const> others) {
    Scratch scratch;
    const std::string folder = scratch.new_folder();
    save_some_items(folder);
    const std::vector<Item> saved = items_;
    auto stall =
        world_.one_of<Duration>({0s, kStallThatALoadSurvives, kStallThatALoadSurvives, 35s});
    bool faults = world_.percent(60);
    persist("the queue was not loaded", [&] {
      if (!users_[0].client().remove_prefix("q/").ok()) return false;
      std::ranges::copy(saved, items_.begin());
      return load(folder, others, std::exchange(stall, 0s), std::exchange(faults, false));
    });
    programs_.push_back(&*loader_);
  }

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    if (loader_) save_and_load(others);
    for (Program* user : others) {
      user->repeat(working_, 400ms, [this, user, began = world_.now()] {
        put(*user, ((world_.now() - began) / 600ms + world_.below(4)) % kEpisodes);
      });
      user->repeat(working_, 50ms, [this, user] { take(*user, kPlay, 0); });
      user->repeat(working_, 100ms, [this, user] { take(*user, kTrain, 0); });
      user->repeat(working_, 300ms, [this, user] { take(*user, kAudit, world_.below(2)); });
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kFaultsLast);
    working_ = false;
    await_idle(world_, others);
    world_.trace("the faults and the load have stopped");
    drain();
    close_all(world_, programs_);
    ended_ = true;
  }

  bool put_what_is_missing() {
    for (size_t number = 0; number < kEpisodes; ++number) {
      if (!items_[number].stored) put(users_[0], number);
    }
    return std::ranges::all_of(items_, &Item::stored);
  }

  // An item that a counted loss has left with some of its parts may never be finished.
  void drain() {
    const auto has_lost = [](const Item& item) { return !item.history->losses.empty(); };
    for (const Time began = world_.now(); world_.now() - began < kDrainLasts; sleep(100ms)) {
      fleet_.operate();
      if (!fleet_.whole() || !put_what_is_missing()) continue;
      for (const Role role : {kPlay, kTrain, kAudit}) take(users_[0], role, 0);
      const Result<QueueStats> stats = queue_of(users_[0]).stats();
      if (stats.ok() && stats->bytes == 0 && stats->ready + stats->taken + stats->unfinished == 0)
        return;
      if (world_.now() - began > kDrainLasts / 2 && std::ranges::any_of(items_, has_lost)) return;
    }
    world_.violate("service: the queue was not drained once the faults had stopped");
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  uint64_t limit_;
  std::vector<Item> items_;
  std::deque<Program> users_;  // The first only drains.
  std::vector<Program*> programs_;
  std::optional<Program> loader_;
  Action on_mark_;
  std::deque<bool> going_in_loads_;  // One for each attempt.
  size_t attempts_ = 0;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_pipeline_seed(uint64_t seed, bool moves, bool tracing) {
  World world(seed, tracing);
  return PipelineRun(world, moves, seed % 3 == 0).judge();
}

}  // namespace leasehold::sim
