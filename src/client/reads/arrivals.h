// Gets a batch in the background, and gives each key's result as soon as that key has one.
//
// Each chain's keys have a task, which asks for them in batches. A key that would hold its batch
// up, because it is large or needs a retry, moves to a task of its own. A task whose batch
// was held up gives half of its other keys to a new one, so their waits do not add up.
//
// Invariant: each key is in one place: with a task, ready, with a taker, or given. No read counts
// until its taker releases the lease. Any thread may use it.
#pragma once

#include <deque>

#include "client/core/belief.h"
#include "client/reads/key_wait.h"

namespace leasehold::client {

class Arrivals {
 public:
  struct Arrival {
    size_t index = 0;
    Maybe<Lease> lease;  // It is still in force if the object has `reads`.
    std::string value;
  };

  static Result<std::shared_ptr<Arrivals>> begin(const Client& client, Keys keys, Duration wait);
  ~Arrivals() { stop(); }

  // Returns once take() has something to give, or will never have.
  Result<> wait();
  // Each that it gives must be followed by note_given(), or by get_again() if its result did not
  // reach the caller.
  std::optional<Arrival> take();
  void note_given();
  void get_again(size_t index) { start_getting({index}, Pace::kPatient); }
  bool ended() const;  // Every key has been given, or it has been stopped.
  // Ends the tasks, and gives back the reads that have not been taken.
  void stop();

  const Client& client() const { return client_; }
  std::string_view key(size_t index) const { return keys_[index]; }

 private:
  using Indices = KeyWait::Indices;
  enum class Pace : uint8_t {
    kQuick,    // Each key gets one attempt, unless it is large.
    kPatient,  // As in get_many().
  };

  Arrivals(const Client& client, Keys keys, Duration wait, Fd bell);

  Duration rest_of_wait() const { return std::max<Duration>(until_ - boot_time(), 0s); }
  void start(std::function<void()> work);
  void start_getting(Indices indices, Pace pace);
  void deal_out();
  void get(Indices due, Pace pace);
  // False if it has waited in vain for some node.
  bool get_window(Call& call, std::span<const size_t> window, Pace pace, Indices& missing);
  void set_apart(const Indices& indices);
  void add_ready(std::span<Arrival> arrivals);
  void fail_all(std::span<const size_t> indices, const Error& error);

  const Client client_;
  const std::shared_ptr<Core> core_;
  const Belief belief_{client_};
  const std::vector<std::string> names_;
  const std::vector<std::string_view> keys_{names_.begin(), names_.end()};
  const Time until_;
  const Fd bell_;

  mutable Mutex mutex_;
  std::list<std::shared_ptr<rpc::Task>> tasks_ ABSL_GUARDED_BY(mutex_);
  std::deque<Arrival> ready_ ABSL_GUARDED_BY(mutex_);
  size_t ungiven_ ABSL_GUARDED_BY(mutex_) = keys_.size();
  bool stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasehold::client
