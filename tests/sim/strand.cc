#include "strand.h"

namespace leasehold {
namespace sim {
namespace {

constexpr Duration kLongestWakeUp = 50us;
constexpr size_t kBusyLoop = 100'000;

thread_local Strand* running_strand = nullptr;
thread_local std::vector<std::unique_ptr<rpc::Fiber>> spare_fibers;

}  // namespace

std::shared_ptr<Strand> Strand::start(Host& host, Action body) {
  auto strand = std::make_shared<Strand>(host, std::move(body));
  strand->self_ = strand;
  strand->wake();
  return strand;
}

Strand* Strand::running() { return running_strand; }

void Strand::block(Time until) {
  if (until != kNever) resume_after(until - world_.now());
  fiber_->suspend();
}

Time Strand::read_clock() {
  const bool in_a_busy_loop = ++readings_ == kBusyLoop;
  LH_CHECK(!in_a_busy_loop);
  return world_.now();
}

void Strand::wake() {
  if (self_ && !std::exchange(woken_, true)) resume_after(world_.up_to(kLongestWakeUp));
}

void Strand::join() {
  joiner_ = running_strand->self_;
  while (self_) running_strand->block(kNever);
}

void Strand::resume_after(Duration delay) {
  world_.after(delay, host.life, [strand = self_, turn = turns_] {
    if (strand->turns_ == turn) strand->resume();
  });
}

void Strand::resume() {
  ++turns_;
  readings_ = 0;
  woken_ = false;
  if (!fiber_ && spare_fibers.empty()) {
    fiber_ = rpc::Fiber::make([] { std::exchange(running_strand->body_, {})(); });
  } else if (!fiber_) {
    fiber_ = std::move(spare_fibers.back());
    spare_fibers.pop_back();
  }
  running_strand = this;
  std::swap(state_, rpc::this_thread);
  const bool finished = fiber_->resume();
  std::swap(state_, rpc::this_thread);
  running_strand = nullptr;
  if (!finished) return;
  ++turns_;
  spare_fibers.push_back(std::move(fiber_));
  if (joiner_) joiner_->wake();
  self_.reset();
}

}  // namespace sim

struct rpc::Thread::Handle {
  std::shared_ptr<sim::Strand> strand;
};

rpc::Thread::Thread(std::function<void()> body)
    : handle_(new Handle{sim::Strand::start(sim::Strand::running()->host, std::move(body))}) {}

rpc::Thread::~Thread() { handle_->strand->join(); }

}  // namespace leasehold
