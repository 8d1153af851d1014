#include "weights/delta/finisher.h"

#include <system_error>

#include "base/error.h"
#include "client/core/helpers.h"
#include "client/internals.h"

namespace leasehold::weights::delta {
namespace {

constexpr Duration kLastPatience = 2s;

}  // namespace

// The work is a task, which can be interrupted and runs none of the program's callbacks. The thread
// outlasts it to drop the writer, whose copy of the client may be the last.
class Finisher::Run {
 public:
  explicit Run(std::shared_ptr<StreamWriter> writer)
      : thread_([this, writer = std::move(writer)]() mutable {
          finish(*writer);
          ended_ = true;
          writer.reset();
        }) {}
  ~Run() { wake(); }

  bool has_ended() const { return ended_; }
  bool is_inherited() const { return forks_ != forks_so_far(); }

 private:
  void finish(StreamWriter& writer) {
    const client::Sideline task(*client::Internals::core(writer.client()), [&] {
      std::ignore = writer.finish();  // The next publish tries again.
      wake();
    });
    woken_.wait(false);
  }
  void wake() {
    woken_ = true;
    woken_.notify_one();
  }

  uint64_t forks_ = forks_so_far();
  std::atomic<bool> woken_{false};
  std::atomic<bool> ended_{false};
  rpc::Thread thread_;
};

Finisher::~Finisher() {
  const std::unique_ptr<Run> run = exchange(nullptr);
  keeper_->is_wanted = true;
  const Time until = boot_time() + kLastPatience;
  while (run && !run->has_ended() && boot_time() < until) rpc::sleep(1ms);
}

Result<> Finisher::start(std::shared_ptr<StreamWriter> writer) try {
  LH_TRY(
      client::Internals::core(writer->client())->part<client::HelperThreads>().helpers.prepare());
  keeper_->is_wanted = false;
  exchange(std::make_unique<Run>(std::move(writer)));
  return {};
} catch (const std::system_error& error) {
  return fail(Errc::kUnavailable, "no thread can be started for a new base: {}", error.what());
}

Result<> Finisher::settle(const Client& caller) {
  std::unique_ptr<Run> run = exchange(nullptr);
  if (!run) return {};
  keeper_->is_wanted = true;
  for (client::Call call(*client::Internals::core(caller)); !run->has_ended(); rpc::sleep(1ms)) {
    if (!call.interrupted(boot_time())) continue;
    exchange(std::move(run));
    return Error{Errc::kInterrupted, "interrupted"};
  }
  return {};
}

// A forked child has no such thread, and must leave all this alone.
std::unique_ptr<Finisher::Run> Finisher::exchange(std::unique_ptr<Run> other) {
  Run* const run = run_.exchange(other.release());
  return std::unique_ptr<Run>(run != nullptr && run->is_inherited() ? nullptr : run);
}

}  // namespace leasehold::weights::delta
