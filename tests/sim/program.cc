#include "program.h"

#include <fmt/ranges.h>

#include "base/probe.h"
#include "front.h"

namespace leasehold::sim {
namespace {

// Beyond what any call may take, with its retries of retries.
constexpr Duration kLongestWork = 2min;

std::string seeds_of(Fleet& fleet) {
  std::vector<std::string> seeds;
  for (const Machine& machine : fleet.machines) seeds.push_back(machine.address());
  std::swap(seeds[0], seeds[fleet.world.below(seeds.size())]);
  return fmt::to_string(fmt::join(seeds, ","));
}

}  // namespace

Program::Program(Fleet& fleet, int host, Wiretap& wiretap, Duration timeout, bool calm)
    : world_(fleet.world),
      host_{fleet, std::make_shared<Life>(Life{host}), wiretap, world_.one_of<size_t>({0, 5, 40})},
      uses_tasks_(world_.percent(50)),
      pause_permille_(calm ? 0 : world_.one_of({0, 0, 10})),
      interrupt_permille_(calm ? 0 : world_.one_of({0, 10, 100})),
      clock_steps_left_(calm ? 0 : world_.one_of({0, 8})) {
  if (!calm) host_.stale_percent = world_.one_of({0, 0, 90, 99});
  ClientOptions options{.transport = Transport::kTcp,
                        .timeout = timeout,
                        .secret = std::string(kSecret),
                        .name = "simulated"};
  options.interrupted = [this] { return world_.below(1000) < interrupt_permille_; };
  inside_.reset(new Inside{*Client::open(seeds_of(fleet), options), rpc::Executor()});
}

// After a broken promise the client is in the middle of its calls, and is leaked.
Program::~Program() { std::ignore = inside_.release(); }

void Program::spawn(Action work) {
  if (world_.below(1000) < pause_permille_) {
    world_.after(world_.up_to(2 * host_.fleet.setting.latency), host_.life, [this] {
      host_.life->paused_until = world_.now() + world_.up_to(2s);
      world_.trace("client {} pauses until {:.6f}", host(),
                   World::seconds(host_.life->paused_until));
    });
  }
  // This puts its estimates of the nodes' ticks ahead of them.
  if (clock_steps_left_ > 0 && world_.percent(5)) {
    --clock_steps_left_;
    host_.clock_origin += world_.up_to(3s);
    world_.trace("client {} has its clock stepped", host());
  }
  uses_tasks_ ? start_task(std::move(work)) : start_thread(std::move(work));
}

void Program::start_thread(Action work) {
  ++running_;
  Strand::start(host_, [this, work = std::move(work)]() mutable {
    std::exchange(work, {})();
    --running_;
  });
}

void Program::start_task(Action work) {
  ++running_;
  start_thread([this, work = std::move(work)]() mutable {
    const auto task = inside_->executor.start([this, work = std::move(work)]() mutable {
      std::exchange(work, {})();
      --running_;
    });
    if (world_.below(1000) >= interrupt_permille_) return;
    sleep(world_.up_to(4 * host_.fleet.setting.latency));
    task->interrupt();
  });
}

void Program::repeat(const bool& going, Duration longest_pause, const Action& step) {
  world_.after(world_.up_to(longest_pause), [this, &going, longest_pause, step] {
    if (!going) return;
    spawn([this, &going, longest_pause, step] {
      step();
      repeat(going, longest_pause, step);
    });
  });
}

Call::Answer Program::answer_for(const Error& error) const {
  world_.trace("client {}: {}", host(), error.message);
  if (error.code == Errc::kFull) return Call::Answer::kRefused;
  if (error.code == Errc::kInterrupted) LH_PROBE("sim.call_interrupted");
  if (error.code != Errc::kUnavailable && error.code != Errc::kInterrupted)
    world_.violate("a sound call failed: {}", error.message);
  return Call::Answer::kNone;
}

void Program::close() {
  start_thread([this] {
    inside_.reset();
    if (!host_.descriptors.empty()) world_.violate("client {} left a descriptor open", host());
  });
}

void await_idle(World& world, std::span<Program* const> programs) {
  for (const Time began = world.now(); !std::ranges::all_of(programs, &Program::idle);) {
    if (world.now() - began > kLongestWork) world.violate("service: a client's call did not end");
    sleep(100ms);
  }
}

void close_all(World& world, std::span<Program* const> programs) {
  await_idle(world, programs);
  for (Program* program : programs) program->close();
  await_idle(world, programs);
}

}  // namespace leasehold::sim
