// One seed of a queue with three readers, under faults. Writers put and repeat each item's
// "tokens". "play" adds a part in each of two turns, and then a reward and its reason in one step.
// "train" waits for the reward, and "audit" drops what is old. Some takers stall until their leases
// end.
#include "faults.h"
#include "program.h"
#include "run.h"
#include "wire/item_key.h"

namespace leasehold::sim {
namespace {

enum Role : uint8_t { kPlay, kTrain, kAudit };
constexpr std::array<const char*, 3> kRoles{"play", "train", "audit"};
constexpr size_t kEpisodes = 30;
constexpr size_t kTurns = 2;
constexpr Duration kFaultsLast = 15s;
constexpr Duration kDrainLasts = 8min;  // Within the life of a receipt.

class PipelineRun final : private Wiretap {
 public:
  PipelineRun(World& world, bool moves)
      : world_(world),
        setting_(Setting::with_room(world, moves)),
        fleet_(world, setting_),
        faults_(fleet_),
        limit_(world.one_of<uint64_t>({0, 0, 1 * kKiB})) {
    world.trace("{}, and a limit of {}", setting_.text(), limit_);
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i)
      programs_.push_back(&users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, 2s, i == 0));
    for (size_t number = 0; number < kEpisodes; ++number) {
      const auto id = wire::AssemblyId::of("q", std::to_string(number), copies_of_items == 1);
      items_[number].history = &fleet_.history.keys[wire::seal_key("q", id)];
      items_[number].step = world.below(8);
    }
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    uint64_t done = 0;
    for (size_t number = 0; number < kEpisodes; ++number) {
      if (const char* what = broken_by(items_[number]))
        world_.violate("queue: item {} {}", number, what);
      done += items_[number].readers[kTrain].dones;
    }
    return {world_.violation(), world_.fingerprint(), kEpisodes, done};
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
  void sent(const Request& /*request*/) override {}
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
    for (const TakenItem& part : taken.parts) {
      const std::string name = part.name == "reason" ? "reward" : part.name;
      const auto attempt = item.attempts[name].find(seen[part.name] = attempt_in(part));
      if (attempt == item.attempts[name].end())
        return world_.violate("queue: item {} had the wrong bytes", taken.name);
      attempt->second.delivered = true;
    }
    if (seen["reason"] != seen["reward"]) item.complaint = "had a part of an addition";
    if (role == kPlay && next_turn(taken) + 1 != taken.parts.size())
      item.complaint = "had a gap in its turns";
    if (taken.step != item.step) item.complaint = "had the wrong step";
    const size_t wanted = role == kTrain ? kTurns + 3 : 1;
    if (role == kPlay ? seen["reward"] != 0 : taken.parts.size() != wanted)
      item.complaint = "was given to a reader with the wrong parts";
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

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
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
  std::array<Item, kEpisodes> items_;
  std::deque<Program> users_;  // The first only drains.
  std::vector<Program*> programs_;
  size_t attempts_ = 0;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_pipeline_seed(uint64_t seed, bool moves, bool tracing) {
  World world(seed, tracing);
  return PipelineRun(world, moves).judge();
}

}  // namespace leasehold::sim
