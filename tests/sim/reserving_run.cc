// One seed of a queue with `max_items` and a `limit`. Samplers reserve, work and put under faults,
// and some never put. Trainers wait for stragglers or drop them. At the end the samplers exit, and
// every place must come back.
#include "base/probe.h"
#include "faults.h"
#include "program.h"
#include "run.h"
#include "wire/queue_messages.h"

namespace leasehold::sim {
namespace {

constexpr Duration kSamplingTime = 15s;
constexpr Duration kTimeToEmpty = 8min;
constexpr size_t kMostSamples = 200;  // The tables have room for their receipts.
constexpr uint64_t kDroppedStep = 0;
constexpr uint64_t kLargestSample = 400;

class ReservingRun final : private Wiretap {
 public:
  ReservingRun(World& world, bool moves)
      : world_(world),
        setting_(Setting::with_room(world, moves)),
        fleet_(world, setting_),
        faults_(fleet_),
        bounds_{.limit = world.one_of<uint64_t>({0, 2 * kLargestSample, 4 * kLargestSample}),
                .max_deliveries = 1000,
                .max_items = 1 + world.below(6)} {
    world.trace("{}, {} items and {} bytes", setting_.text(), bounds_.max_items, bounds_.limit);
    Wiretap& tap = *this;
    for (int i = 0; users_.size() <= setting_.clients; ++i)
      programs_.push_back(&users_.emplace_back(fleet_, kFirstClientHost - 1 + i, tap, 2s, i == 0));
  }

  Verdict judge() {
    users_[0].start_plot([this] { unfold(); });
    world_.run(ended_);
    if (!met_a_loss()) check();
    const auto done = std::ranges::count(samples_, 1, &Sample::dones);
    return {world_.violation(), world_.fingerprint(), samples_.size(), static_cast<uint64_t>(done)};
  }

 private:
  struct Sample {
    uint64_t step;
    uint64_t size;
    PartitionId partition = 0;
    Time sent{0};  // Its last reservation.
    Time reserved = kNever;
    Time put_began = kNever;
    Time put = kNever;     // When that was acknowledged.
    Time let_go = kNever;  // When the first done or unreserve began.
    bool refused = false;  // For the limit.
    int dones = 0;
    bool done_in_doubt = false;
  };
  struct Taken {  // By a take that waits for stragglers.
    Time began;
    Time ended;
    uint64_t min_step;
    uint64_t highest;
  };

  void sent(const Request& request) override {
    if (request.header.type != wire::Type::kPut) return;
    const std::string text(request.as<wire::Put>().key);
    const auto key = wire::ReservationKey::parse(text);
    if (!key || !fleet_.history.keys.try_emplace(text).second) return;
    Sample& sample = samples_[std::stoul(std::string(key->item))];
    sample.partition = Key(text).partition();
    if (sample.reserved == kNever) sample.sent = request.sent;
  }
  void heard(const Request& /*request*/, const wire::Frame& /*reply*/) override {}

  Queue queue_of(const Program& user) const { return user.queue(bounds_); }
  uint64_t step_now() const { return 1 + world_.now() / 1s; }

  void sample(Program& user) {
    if (samples_.size() == kMostSamples) return;
    const std::string name = std::to_string(samples_.size());
    Sample& own = samples_.emplace_back(
        Sample{world_.percent(10) ? kDroppedStep : step_now(), 1 + world_.below(kLargestSample)});
    const Queue queue = queue_of(user);
    const Result<bool> placed = queue.reserve(name, {own.step, own.size, world_.up_to(1s)});
    world_.trace("client {}: reserves {}", user.host(), name);
    if (!placed.ok() && placed.error().reason == Reason::kQueueLimit) LH_PROBE("sim.no_place");
    if (!placed.ok()) return void(user.answer_for(placed.error()));
    if (!*placed) return;
    own.reserved = world_.now();
    sleep(world_.up_to(world_.percent(10) ? 2 * kTiming.ttl : 200ms));
    if (!working_) return;  // It exits with its reservation.
    if (world_.percent(90) && put(world_.percent(20) ? users_[0] : user, name, own)) return;
    own.let_go = std::min(own.let_go, world_.now());
    if (const Result<> left = queue.unreserve(name); !left.ok()) user.answer_for(left.error());
  }

  // A client's calls are made on its own threads.
  bool put(Program& writer, const std::string& name, Sample& own) {
    std::optional<Result<bool>> stored;
    writer.spawn([&] {
      own.put_began = world_.now();
      const std::string bytes(own.size, '.');
      stored = queue_of(writer).put_named(name, {as_bytes(bytes)});
      world_.trace("client {}: puts {}", writer.host(), name);
      if (stored->ok() && **stored) own.put = world_.now();
      if (stored->ok()) return;
      own.refused = stored->error().reason == Reason::kQueueLimit && world_.now() < sure_until(own);
      writer.answer_for(stored->error());
    });
    while (!stored) sleep(5ms);
    return stored->ok();
  }

  void train(Program& user, Stale stale) {
    const Time began = world_.now();
    const uint64_t min_step = stale == Stale::kWait ? step_now() - 1 : kDroppedStep + 1;
    Result<Batch> batch = queue_of(user).take(
        1 + world_.below(3), {.wait = 300ms, .min_step = min_step, .stale = stale});
    if (!batch.ok()) return void(user.answer_for(batch.error()));
    for (const std::string& name : batch->dropped()) {
      LH_PROBE("sim.reservation_dropped");
      if (stale == Stale::kWait || samples_[std::stoul(name)].step != kDroppedStep)
        world_.violate("queue: item {} was dropped for no reason", name);
    }
    for (const TakenItem& item : batch->items()) {
      Sample& own = samples_[std::stoul(item.name)];
      if (item.step ? item.step != own.step : own.put < sure_until(own)) step_is_wrong_ = true;
      if (stale == Stale::kWait && item.step)
        taken_.push_back({began, world_.now(), min_step, *item.step});
      own.let_go = std::min(own.let_go, world_.now());
    }
    const std::vector<Result<bool>> done = batch->done();
    for (size_t i = 0; i < done.size(); ++i) {
      Sample& own = samples_[std::stoul(batch->items()[i].name)];
      own.done_in_doubt |= !done[i].ok();
      own.dones += done[i].ok() && *done[i] ? 1 : 0;
    }
  }

  void unfold() {
    const std::vector<Program*> others(programs_.begin() + 1, programs_.end());
    for (Program* user : others) {
      for (int i = 0; i < 2; ++i) user->repeat(working_, 300ms, [this, user] { sample(*user); });
      user->repeat(working_, 300ms, [this, user] {
        train(*user, world_.percent(70) ? Stale::kWait : Stale::kDrop);
      });
    }
    sleep(1s + world_.up_to(2s));
    faults_.run(kSamplingTime);
    working_ = false;
    await_idle(world_, others);
    close_all(world_, others);
    world_.trace("the faults and the load have stopped");
    drain();
    close_all(world_, std::span(programs_).first(1));
    ended_ = true;
  }

  void drain() {
    for (const Time began = world_.now(); world_.now() - began < kTimeToEmpty; sleep(100ms)) {
      fleet_.operate();
      if (!fleet_.whole()) continue;
      train(users_[0], Stale::kWait);
      const Result<QueueStats> stats = queue_of(users_[0]).stats();
      if (stats.ok() && stats->bytes + stats->reserved == 0) return;
    }
    world_.violate("service: places did not come back once the samplers had gone");
  }

  bool met_a_loss() const {
    return std::ranges::any_of(fleet_.history.keys,
                               [](const auto& each) { return !each.second.losses.empty(); });
  }
  // Its renewals may all have failed.
  Time sure_until(const Sample& sample) const {
    return sample.sent + kTiming.ttl - fleet_.history.clock_jumps;
  }
  bool has_a_place(const Sample& sample, Time at) const {
    const bool was_put_in_time = sample.put < sure_until(sample);
    return sample.step != kDroppedStep && sample.reserved <= at && at < sample.let_go &&
           (was_put_in_time || at < sure_until(sample));
  }
  // A queue goes on without the items whose only copy is down, and nodes hear late of a return.
  bool was_away(const Sample& sample, Time from, Time to) const {
    return fleet_.lacked_its_only_copy(sample.partition, from - control::kFenceWait, to);
  }

  const char* broken_by(const Sample& sample) const {
    if (sample.dones > 1) return "was done twice";
    if (sample.step == kDroppedStep || sample.reserved == kNever) return nullptr;
    if (sample.put != kNever && sample.dones == 0 && !sample.done_in_doubt) return "was lost";
    if (sample.refused) return "did not fit in the place that it had reserved";
    uint64_t items = 0;
    uint64_t bytes = 0;
    for (const Sample& other : samples_) {
      if (!has_a_place(other, sample.reserved) || was_away(other, sample.sent, sample.reserved))
        continue;
      ++items;
      bytes += other.size;
    }
    if (items > bounds_.max_items) return "had a place beyond max_items";
    if (bounds_.limit != 0 && bytes > bounds_.limit) return "had a place beyond the limit";
    const auto passed_over = [&](const Taken& take) {
      return sample.step <= take.min_step && sample.step < take.highest &&
             has_a_place(sample, take.began) && !was_away(sample, take.began, take.ended) &&
             take.ended < std::min({sample.put_began, sample.let_go, sure_until(sample)});
    };
    return std::ranges::any_of(taken_, passed_over) ? "was not waited for" : nullptr;
  }

  void check() {
    if (step_is_wrong_) world_.violate("queue: an item did not have its reservation's step");
    for (size_t i = 0; i < samples_.size(); ++i) {
      if (const char* what = broken_by(samples_[i])) world_.violate("queue: item {} {}", i, what);
    }
  }

  World& world_;
  Setting setting_;
  Fleet fleet_;
  Faults faults_;
  const QueueOptions bounds_;
  std::deque<Sample> samples_;
  std::vector<Taken> taken_;
  std::deque<Program> users_;  // The first puts for others, and drains.
  std::vector<Program*> programs_;
  bool step_is_wrong_ = false;
  bool working_ = true;
  bool ended_ = false;
};

}  // namespace

Verdict run_reserving_seed(uint64_t seed, bool moves, bool tracing) {
  World world(seed, tracing);
  return ReservingRun(world, moves).judge();
}

}  // namespace leasehold::sim
