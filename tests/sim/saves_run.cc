// One seed of a prefix that clients load, remove and save at once, under faults. Only loads store
// its keys, so a save must have none of them, or all of one load's. Once the faults have stopped, a
// finished load or removal must leave the prefix fit to be saved, and leave no marker behind.
#include "base/probe.h"
#include "faults.h"
#include "program.h"
#include "run.h"
#include "save/file.h"
#include "saving.h"

namespace leasehold::sim {
namespace {

constexpr std::string_view kSavedPrefix = "runs/job/";
constexpr std::string_view kWiderPrefix = "runs/";
constexpr size_t kSavedKeys = 24;
constexpr size_t kGenerations = 2;
constexpr Duration kTimeOfFaults = 15s;
constexpr Duration kTimeToFinish = 10min;

class SavesRun final : private Wiretap {
 public:
  explicit SavesRun(World& world)
      : world_(world),
        setting_(Setting::with_room(world, false)),
        fleet_(world, setting_),
        faults_(fleet_) {
    world.trace("{}", setting_.text());
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i) {
      const Duration timeout = i == 0 ? 2s : world.one_of<Duration>({300ms, 2s, 10s});
      programs_.push_back(
          &users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, timeout, i == 0));
    }
    // A prefix of this length has no room for the key that marks a load.
    if (world.percent(30)) prefix_.resize(kMaxKeySize - 4, '-');
    while (keys_.size() < kSavedKeys)
      fleet_.history.keys[keys_.emplace_back(prefix_ + std::to_string(keys_.size()))];
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    return {world_.violation(), world_.fingerprint(), calls_, answered_};
  }

 private:
  void sent(const Request& /*request*/) override {}
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  // A save cannot tell such a fragment, and relies on its folder to refuse it.
  bool has_lost_data() const {
    return std::ranges::any_of(fleet_.history.keys, [](const auto& each) {
      return !each.second.losses.empty() || !each.second.reversions.empty();
    });
  }

  // Loads refuse each other, and saves refuse fragments.
  template <typename Value>
  bool succeeded(Program& user, std::string_view call, const Result<Value>& result) {
    world_.trace("client {}: {}: {}", user.host(), call,
                 result.ok() ? "ok" : result.error().message);
    ++calls_;
    answered_ += result.ok() ? 1 : 0;
    if (!result.ok() && result.error().code != Errc::kInvalidArgument)
      user.answer_for(result.error());
    return result.ok();
  }

  bool load(Program& user, size_t generation) {
    world_.trace("client {}: loads generation {}", user.host(), generation);
    const auto call = [&] { return user.client().load(saves_[generation], {.replace = true}); };
    return succeeded(user, "load", on_a_task(call));
  }

  bool remove(Program& user, std::string_view prefix) {
    world_.trace("client {}: removes {:.12}", user.host(), prefix);
    return succeeded(user, "remove_prefix", user.client().remove_prefix(prefix));
  }

  // Gives the size of the values, which names their generation, or 0 if there are none.
  Result<uint64_t> save(Program& user, const std::string& folder) {
    const Result<SaveSummary> saved =
        on_a_task([&] { return user.client().save(prefix_, folder); });
    if (!succeeded(user, "save", saved)) {
      if (saved.error().code == Errc::kInvalidArgument) LH_PROBE("sim.fragment_refused");
      return saved.error();
    }
    const save::Entries entries = save::FileReader().open(folder)->entries;
    if (entries.empty()) return 0;
    const bool is_whole = std::cmp_equal(
        std::ranges::count(entries, entries[0].size, &save::Entry::size), keys_.size());
    if ((!is_whole || entries.size() != keys_.size()) && !has_lost_data())
      world_.violate("save: it has {} of {} keys, or two loads'", entries.size(), keys_.size());
    LH_PROBE("sim.prefix_saved_whole");
    return entries[0].size;
  }

  void work(Program& user) {
    if (world_.percent(50)) return void(save(user, scratch_.new_folder()));
    if (world_.percent(50)) return void(load(user, world_.below(kGenerations)));
    remove(user, world_.percent(70) ? std::string_view(prefix_) : kWiderPrefix);
  }

  void persist(const char* goal, absl::FunctionRef<bool()> attempt) {
    for (const Time began = world_.now(); !attempt(); sleep(200ms)) {
      fleet_.operate();
      fleet_.forget_lost_partner();
      if (world_.now() - began > kTimeToFinish) world_.violate("service: {}", goal);
    }
  }

  void make_saves() {
    for (size_t generation = 0; generation < kGenerations; ++generation) {
      const std::string value(generation + 1, 'v');
      for (const std::string& key : keys_) {
        const PutItem put{key, as_bytes(value), {.retention = {.keep = true}}};
        persist("a key was not put", [&] {
          return users_[0].client().put_many({&put, 1})[0].ok();
        });
      }
      saves_.push_back(scratch_.new_folder());
      persist("nothing was saved", [&] { return save(users_[0], saves_.back()).ok(); });
    }
  }

  void expect_saved(uint64_t size) {
    persist("the prefix was not saved at the end", [&] {
      const Result<uint64_t> saved = save(users_[0], scratch_.new_folder());
      if (has_lost_data()) return true;
      if (!saved.ok() && saved.error().code == Errc::kInvalidArgument)
        world_.violate("save: it was refused after finished work: {}", saved.error().message);
      if (saved.ok() && *saved != size) world_.violate("save: it is not what the last call left");
      return saved.ok();
    });
  }

  bool is_empty() const {
    return std::ranges::all_of(fleet_.machines, [](const Machine& machine) {
      return !machine.process ||
             machine.process->engine().replica.store().counters()[store::kObjects] == 0;
    });
  }

  // The last call may come while nodes are still away, and they must bring nothing back.
  void finish() {
    Program& user = users_[0];
    const size_t generation = world_.below(kGenerations + 1);
    persist("the last call did not finish", [&] {
      return generation < kGenerations ? load(user, generation) : remove(user, prefix_);
    });
    persist("the cluster did not become whole", [&] { return fleet_.whole(); });
    expect_saved(generation < kGenerations ? generation + 1 : 0);
    persist("the prefix was not removed", [&] { return remove(user, kWiderPrefix); });
    persist("a marker or a key was left", [&] { return is_empty() || has_lost_data(); });
  }

  void unfold() {
    make_saves();
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    for (Program* user : others)
      user->repeat(working_, 4 * setting_.think_time, [this, user] { work(*user); });
    sleep(1s + world_.up_to(2s));
    faults_.run(kTimeOfFaults);
    working_ = false;
    persist("a call did not end", [&] { return std::ranges::all_of(others, &Program::idle); });
    world_.trace("the faults and the load have stopped");
    finish();
    close_all(world_, programs_);
    ended_ = true;
  }

  Scratch scratch_;
  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  std::string prefix_{kSavedPrefix};
  std::vector<std::string> keys_;
  std::vector<std::string> saves_;  // Their folders, by generation.
  std::deque<Program> users_;       // The first is calm, and only begins and ends the run.
  std::vector<Program*> programs_;
  uint64_t calls_ = 0;
  uint64_t answered_ = 0;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_saves_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return SavesRun(world).judge();
}

}  // namespace leasehold::sim
