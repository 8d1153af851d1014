// A client that waits must send less than one that works. One kind of call is made again and again,
// first in a calm cluster and then while nodes answer late. What leaves the client is counted.
#include <fmt/ranges.h>

#include "program.h"
#include "run.h"

namespace leasehold::sim {
namespace {

constexpr Duration kBetweenCalls = 1500ms;
constexpr Duration kWait = 4s;  // Of the calls that wait for what never comes.
constexpr Duration kCalm = 90s;
// A client cannot tell the first lateness from a failure, and looks at the map six times a second.
constexpr Duration kOnset = 60s;
constexpr double kMoreInTheOnset = 6;
constexpr Duration kLate = 150s;
// Some looks at the map are made by chance, and a phase has only so many calls.
constexpr double kMostAfterwards = 1.1;
// While other nodes are prompt, a call leaves a late one. Now and then, one must try it again.
constexpr double kTrialsOfLateNodes = 0.5;
constexpr std::array<Duration, 5> kLatenesses{300ms, 600ms, 1200ms, 2500ms, 5s};
constexpr Retention kKept{.keep = true};

Bytes value() { return as_bytes("rollout"); }

template <typename T>
Result<> outcome_of(const Result<T>& result) {
  return result.ok() ? Result<>() : result.error();
}

// It has found no room, after waiting for some.
Result<> refusal_of(const Result<>& result) {
  return !result.ok() && result.error().code == Errc::kFull ? Result<>() : result;
}

Result<> put_and_take(const Queue& queue, const TakeOptions& options = {}) {
  LH_TRY(queue.put({value()}, {.wait = kWait}));
  Result<Batch> batch = queue.take(8, options);
  LH_TRY(batch);
  for (const Result<bool>& done : batch->done()) LH_TRY(done);
  return {};
}

struct Kind {
  const char* name;
  int steps;  // How many answers one call needs in turn, within one timeout.
  Result<> (*call)(const Client& client, const std::string& key);
};

constexpr std::array kKinds{
    Kind{"put", 1,
         [](const Client& c, const std::string& key) { return outcome_of(c.put(key, value())); }},
    Kind{"put that reserves", 3,
         [](const Client& c, const std::string& key) {
           return outcome_of(c.put(key, as_bytes(std::string(2000, 'x')), {.wait = kWait}));
         }},
    Kind{"placed put", 1,
         [](const Client& c, const std::string& /*key*/) {
           return outcome_of(c.put_under("placed/", value()));
         }},
    Kind{"get", 1, [](const Client& c, const std::string& key) { return outcome_of(c.get(key)); }},
    Kind{"miss", 3,
         [](const Client& c, const std::string& key) { return outcome_of(c.get("no " + key)); }},
    Kind{"get that waits", 3,
         [](const Client& c, const std::string& key) {
           return outcome_of(c.get("no " + key, kWait));
         }},
    Kind{"counted get", 2,
         [](const Client& c, const std::string& key) -> Result<> {
           LH_TRY(c.put(key, value(), {{.reads = 1}}));
           return outcome_of(c.get(key));
         }},
    Kind{"lease and read", 2,
         [](const Client& c, const std::string& key) -> Result<> {
           const Maybe<Lease> lease = c.lease(key);
           LH_TRY(lease);
           std::array<std::byte, 7> bytes{};
           const ReadItem item{&**lease, bytes};
           return outcome_of(c.read_many({&item, 1})[0]);
         }},
    Kind{"contains", 1,
         [](const Client& c, const std::string& key) { return outcome_of(c.contains(key)); }},
    Kind{"remove", 1,
         [](const Client& c, const std::string& key) { return outcome_of(c.remove(key)); }},
    Kind{"list", 3,
         [](const Client& c, const std::string& /*key*/) { return outcome_of(c.list("key")); }},
    Kind{"remove_prefix", 8,
         [](const Client& c, const std::string& key) -> Result<> {
           LH_TRY(c.put("old/" + key, value()));
           return outcome_of(c.remove_prefix("old/"));
         }},
    Kind{"queue put", 1,
         [](const Client& c, const std::string& /*key*/) { return c.queue("q")->put({value()}); }},
    Kind{"empty take", 2,
         [](const Client& c, const std::string& /*key*/) {
           return outcome_of(c.queue("q")->take(8));
         }},
    Kind{"take that waits", 2,
         [](const Client& c, const std::string& /*key*/) {
           return outcome_of(c.queue("q")->take(8, {.wait = kWait}));
         }},
    Kind{"take that waits for stragglers", 2,
         [](const Client& c, const std::string& /*key*/) {
           return outcome_of(c.queue("q")->take(8, {.wait = 1s, .stale = Stale::kWait}));
         }},
    Kind{"put, take and done", 3,
         [](const Client& c, const std::string& /*key*/) { return put_and_take(*c.queue("q")); }},
    Kind{"put under a limit", 3,
         [](const Client& c, const std::string& /*key*/) {
           return put_and_take(*c.queue("q", {.limit = kMiB}));
         }},
    Kind{"put under max_items", 4,
         [](const Client& c, const std::string& /*key*/) {
           return put_and_take(*c.queue("q", {.max_items = 100}));
         }},
    Kind{"put that waits under max_items", 4,
         [](const Client& c, const std::string& /*key*/) {
           return refusal_of(c.queue("q", {.max_items = 1})->put({value()}, {.wait = 1s}));
         }},
    Kind{"queue stats", 1,
         [](const Client& c, const std::string& /*key*/) {
           return outcome_of(c.queue("q")->stats());
         }},
};

class LatenessRun final : private Wiretap {
 public:
  // Consecutive seeds go through every kind at every lateness, with all nodes late and with some.
  LatenessRun(World& world, uint64_t seed)
      : world_(world),
        kind_(kKinds[seed % kKinds.size()]),
        lateness_(kLatenesses[seed / kKinds.size() % kLatenesses.size()]),
        are_all_late_(seed / kKinds.size() / kLatenesses.size() % 2 == 0),
        setting_(Setting::as_deployed(world, 6)),
        fleet_(world, setting_),
        program_(fleet_, kFirstClientHost, *this, kTimeout, true) {}

  Verdict judge() {
    program_.start_plot([this] { unfold(); });
    world_.run(done_);
    return {world_.violation(), world_.fingerprint(), calls_, answered_};
  }

 private:
  static constexpr Duration kTimeout = 10s;
  static constexpr int kKeys = 16;

  struct Phase {
    double rate() const { return (requests + dials) / seconds; }

    double seconds = 0;
    int requests = 0;
    int dials = 0;
    int failures = 0;
    std::map<int, int> types;
  };

  void sent(const Request& request) override {
    ++phase_.requests;
    ++phase_.types[static_cast<int>(request.header.type)];
  }
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}
  void dialled() override { ++phase_.dials; }

  void unfold() {
    while (!fleet_.whole()) sleep(100ms);
    sleep(3s);
    for (int i = 0; i < kKeys; ++i) std::ignore = program_.client().put(key(i), value(), {kKept});
    phase_ = {};
    const Phase calm = call_for("calm", kCalm);
    for (const Machine& machine : fleet_.machines) {
      if (are_all_late_ || world_.percent(40))
        fleet_.network.lags[{kFirstClientHost, machine.host}] = lateness_;
    }
    const Phase onset = call_for("onset", kOnset);
    const Phase late = call_for("late", kLate);
    check("in the onset", onset.rate(), calm.rate() + kMoreInTheOnset);
    const double trials = are_all_late_ ? 0 : kTrialsOfLateNodes;
    check("a second", late.rate(), kMostAfterwards * calm.rate() + trials);
    // A look at the map may be the first call on a node, or on a seed.
    check("dials a second", late.dials / late.seconds,
          (calm.dials + static_cast<double>(setting_.nodes)) / calm.seconds);
    // A handshake takes two more answers.
    if (kind_.steps * lateness_ < kTimeout * 3 / 4) check("failures", late.failures, late.dials);
    fleet_.network.lags.clear();
    close_all(world_, {{&program_}});
    done_ = true;
  }

  static std::string key(uint64_t number) { return fmt::format("key{}", number % kKeys); }

  Phase call_for(const char* name, Duration time) {
    const Time began = world_.now();
    for (; world_.now() < began + time; sleep(kBetweenCalls)) {
      program_.spawn([this] {
        const Result<> result = kind_.call(program_.client(), key(calls_++));
        if (!result.ok()) world_.trace("it fails: {}", result.error().message);
        result.ok() ? void(++answered_) : void(++phase_.failures);
      });
      await_idle(world_, {{&program_}});
    }
    phase_.seconds = World::seconds(world_.now() - began);
    world_.trace("{}: {:.2f} a second, {} dials, {} failures, and these types: {}", name,
                 phase_.rate(), phase_.dials, phase_.failures, phase_.types);
    return std::exchange(phase_, {});
  }

  void check(const char* what, double found, double most) {
    if (found <= most) return;
    world_.violate("load: {}, with {} nodes {:.1f} s late: {:.2f} {}, and not {:.2f}", kind_.name,
                   are_all_late_ ? "all" : "some", World::seconds(lateness_), found, what, most);
  }

  World& world_;
  const Kind& kind_;
  const Duration lateness_;
  const bool are_all_late_;
  Setting setting_;
  Fleet fleet_;
  Program program_;
  Phase phase_;
  uint64_t calls_ = 0;
  uint64_t answered_ = 0;
  bool done_ = false;
};

}  // namespace

Verdict run_lateness_seed(uint64_t seed, bool tracing) {
  World world(seed, tracing);
  return LatenessRun(world, seed).judge();
}

}  // namespace leasehold::sim
