#include "rpc/dialer.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <list>
#include <map>
#include <set>

#include "rpc/dial.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kConnectTime = 1s;  // TCP repeats a lost first packet then, and later rarely.
constexpr Duration kDialTime = 3s;
constexpr int kTimerMs = 10;

bool is_ready(int fd, int16_t events) {
  pollfd state{.fd = fd, .events = events};
  return poll(&state, 1, 0) > 0;
}

}  // namespace

class Dialer::Thread {
 public:
  struct Attempt {
    const Dialer* owner = nullptr;
    std::string address;
    wire::Identity wanted;
    Done done;
    Duration pause{0};
    std::unique_ptr<Dial> dial;
    Time began = boot_time();
    enum class State : uint8_t { kQueued, kDialing, kFailed } state = State::kQueued;
    Error error;
    Time report_at = kNever;
  };

  static std::shared_ptr<Thread> shared() {
    static Mutex mutex;
    static std::weak_ptr<Thread> running;
    const Lock lock(mutex);
    std::shared_ptr<Thread> thread = running.lock();
    if (!thread) running = thread = std::make_shared<Thread>();
    return thread;
  }

  void add(Attempt attempt) {
    const Lock lock(arrivals_mutex_);
    arrivals_.push_back(std::move(attempt));
    ring();
  }

  void cancel(const Dialer* owner) {
    const Lock lock(mutex_);
    take_arrivals();
    attempts_.remove_if([owner](const Attempt& attempt) { return attempt.owner == owner; });
    ring();
  }

 private:
  using enum Attempt::State;

  void ring() { eventfd_write(bell_.get(), 1); }

  void take_arrivals() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const Lock lock(arrivals_mutex_);
    attempts_.splice(attempts_.end(), arrivals_);
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "dialer");
    const std::stop_callback wake(stop, [this] { ring(); });
    std::set<int> readable;
    while (!stop.stop_requested()) {
      std::vector<pollfd> watched = turn(readable);
      poll(watched.data(), watched.size(), watched.size() > 1 ? kTimerMs : -1);
      eventfd_t rings = 0;
      eventfd_read(bell_.get(), &rings);
      readable.clear();
      for (const pollfd& each : watched) {
        if (each.revents != 0) readable.insert(each.fd);
      }
    }
  }

  // Gives what to wait for: the bell alone, if no attempt goes on.
  std::vector<pollfd> turn(const std::set<int>& readable) {
    const Lock lock(mutex_);
    take_arrivals();
    std::erase_if(names_, [](const auto& name) { return name.second.result() != nullptr; });
    std::vector<pollfd> watched{{.fd = bell_.get(), .events = POLLIN}};
    const Time now = boot_time();
    attempts_.remove_if([&](Attempt& attempt) { return advance(attempt, readable, now); });
    for (const Attempt& attempt : attempts_) {
      if (attempt.state == kDialing)
        watched.push_back({.fd = attempt.dial->fd(), .events = POLLIN});
    }
    if (!attempts_.empty()) watched.push_back({.fd = -1});  // Their timers need turns too.
    return watched;
  }

  // True once its owner has been told the outcome.
  bool advance(Attempt& attempt, const std::set<int>& readable, Time now) {
    if (attempt.state != kFailed) {
      const Result<bool> greeted =
          attempt.state == kQueued ? begin(attempt, now) : go_on(attempt, readable, now);
      if (greeted.ok() && *greeted) return report(attempt, std::move(attempt.dial->tcp));
      if (greeted.ok() && !is_overdue(attempt, now)) return false;
      attempt.error = greeted.ok() ? Error{Errc::kUnavailable, "no answer"} : greeted.error();
      attempt.state = kFailed;
      attempt.report_at = now + attempt.pause;
      attempt.dial.reset();
    }
    return now >= attempt.report_at && report(attempt, attempt.error);
  }

  // It stays queued while too many other names are being resolved.
  Result<bool> begin(Attempt& attempt, Time now) {
    attempt.state = kDialing;
    const auto resolve = [&](const std::string& address) -> Result<wire::Resolution> {
      if (const auto known = names_.find(address); known != names_.end()) return known->second;
      if (names_.size() >= kMaxNames) {
        attempt.state = kQueued;
        return Error{Errc::kUnavailable};
      }
      Result<wire::Resolution> resolution = wire::Resolution::begin(address);
      if (resolution.ok()) names_.emplace(address, *resolution);
      return resolution;
    };
    const Result<> begun = attempt.dial->begin(attempt.address, attempt.wanted, now, resolve);
    if (!begun.ok() && attempt.state != kQueued) return begun.error();
    return false;
  }

  static Result<bool> go_on(Attempt& attempt, const std::set<int>& readable, Time now) {
    return readable.contains(attempt.dial->fd()) ? attempt.dial->advance(now) : false;
  }

  static bool is_overdue(const Attempt& attempt, Time now) {
    if (now - attempt.began > kDialTime) return true;
    return attempt.state == kDialing && !attempt.dial->resolving() &&
           now - attempt.dial->moved_at() > kConnectTime && !is_ready(attempt.dial->fd(), POLLOUT);
  }

  static bool report(Attempt& attempt, Result<wire::Dialed> outcome) {
    attempt.owner->loop_.post([done = std::move(attempt.done),
                               held = std::make_shared<Result<wire::Dialed>>(std::move(outcome))] {
      done(std::move(*held));
    });
    return true;
  }

  Fd bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::map<std::string, wire::Resolution> names_;  // Those under way. Only the thread uses it.
  Mutex mutex_;                                    // Held for a whole turn.
  std::list<Attempt> attempts_ ABSL_GUARDED_BY(mutex_);
  Mutex arrivals_mutex_;  // So that no loop waits for a turn.
  std::list<Attempt> arrivals_ ABSL_GUARDED_BY(arrivals_mutex_);
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

Dialer::Dialer(wire::Loop& loop, wire::Credentials credentials)
    : loop_(loop), credentials_(std::move(credentials)), thread_(Thread::shared()) {}

void Dialer::dial(std::string address, wire::Role role, wire::Identity wanted, Done done,
                  Duration pause) {
  thread_->add({.owner = this,
                .address = std::move(address),
                .wanted = wanted,
                .done = std::move(done),
                .pause = pause,
                .dial = std::make_unique<Dial>(role, Transport::kTcp, credentials_)});
}

void Dialer::cancel() { thread_->cancel(this); }

}  // namespace leasehold::rpc
