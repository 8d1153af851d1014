// One call of the API: its deadline, its pauses between attempts, and why it would fail.
#pragma once

#include <absl/container/inlined_vector.h>

#include "client/core/core.h"

namespace leasehold::client {

// The nodes that a request's answer waits for. It is sent to the first. None means that one is
// down.
using Path = absl::InlinedVector<const Endpoint*, 3>;

class Stopwatch;

class Call {
 public:
  explicit Call(Core& core, Duration wait = {});
  // These never fetch the map, and end on time.
  static Call in_background(Core& core, Duration limit);
  Call briefly(Duration limit);
  Call patiently(Duration limit);  // The same, with an allowance for the cluster's lateness.
  // One in the background that does fetch the map.
  static Call following_the_map(Core& core, Duration limit);
  // The same for work that no caller awaits. It looks at the map seldom while a node is silent.
  static Call unhurried(Core& core, Duration limit);
  // One that follows the map, and that not even its task's interruption ends.
  static Call uninterrupted(Core& core, Duration limit);
  // A part of this call that is never retried, for a caller that has somewhere else to go. After
  // `wait`, it gives up on a node that has been silent for `silence_timeout`.
  // Once a value has been sent whole, its node may be silent for `for_each_mib` of it longer, while
  // it passes the value on.
  Call one_attempt(Duration wait, Duration silence_timeout, Duration for_each_mib = {});
  void sent_value(uint64_t size, Time now);
  // For one attempt, which is to ask a node with that allowance for lateness.
  void allow_for_lateness(Duration allowance);
  // For one attempt. It counts as interrupted once `has_better` says so, which is asked now and
  // then while it makes no progress.
  void leave_when(std::function<bool()> has_better) { has_better_ = std::move(has_better); }
  // For one attempt. Once a flow has been silent for `first`, `is_silent` may end it before its
  // time.
  using SilenceTest = std::function<bool(const rpc::Flow&, Duration silence)>;
  void test_silences(Duration first, SilenceTest is_silent);
  bool finds_silent(const rpc::Flow& flow, Duration silence) const {
    return silence >= test_after_ && is_silent_(flow, silence);
  }
  // Has `work` done once, if the call should meet a silent node or have to try again.
  void when_held_up(std::function<void()> work) { when_held_up_ = std::move(work); }
  void held_up();

  Core& core() const { return *core_; }
  // The call that follows the map while this one waits, if any does.
  Call* map_follower() { return !brief_ ? this : waits_ ? parent_ : nullptr; }
  bool brief() const { return brief_; }
  bool is_one_attempt() const { return silence_timeout_.has_value(); }
  bool allows_for_a_wait() const { return allows_for_a_wait_; }  // Of one attempt.
  // Whether what it sends is more than a caller's first attempt. See rpc::Budget.
  bool is_extra() const {
    return is_one_attempt() ? parent_->is_extra() : background_ || pauses_ > 0;
  }
  bool is_unhurried() const { return is_unhurried_; }
  bool background() const { return background_; }
  // Gives the first cluster that it was bound to.
  uint64_t bind_to_cluster(uint64_t id) { return cluster_ != 0 ? cluster_ : cluster_ = id; }
  Duration remaining() const { return deadline_ - boot_time(); }
  Time deadline() const { return deadline_; }
  Time started() const { return started_; }
  uint64_t random();
  Stopwatch* stopwatch() const { return stopwatch_; }  // Null unless slow calls are logged.
  void set_stopwatch(Stopwatch* stopwatch) { stopwatch_ = stopwatch; }

  // Something was finished, so the rest gets its time again.
  void progressed(Time now);
  void bytes_moved(Time now);
  void note(const Error& why) { why_ = why.message; }
  const std::string& why() const { return why_; }

  // Whether to stop waiting for a node that has been silent that long, after that long a transfer.
  bool out_of_time(Time now, Duration silence, Duration transfer) const;
  bool interrupted(Time now);
  // How long to sleep on a node that has been silent `since`, before looking at the time again.
  Duration nap(Time now, Time since, Duration silence_timeout) const;
  // Waits a little before the next attempt, and checks the map. Fails once there is to be none.
  Result<> pause();
  // Why pause() has run out of time, if it has.
  const std::optional<Error>& gave_up() const { return gave_up_; }
  // For each request that then had no answer. Any of its nodes may be the cause.
  void give_up_on(const Path& path);
  // Whether `path` has all the nodes of such a request. The rest of a batch is not sent that way,
  // or each of its windows would wait again.
  bool has_given_up_on(const Path& path) const;

 private:
  Core* core_;
  Time started_;
  Time deadline_;
  // What progress earns. It shrinks once a key has timed out, or each window of a long batch would
  // wait a whole timeout for the same node.
  Duration allowance_;
  std::optional<Duration> silence_timeout_;  // Of one attempt.
  Duration least_silence_{0};
  Duration for_each_mib_{0};
  Duration for_lateness_{0};  // It is part of `least_silence_`.
  std::function<bool()> has_better_;
  Duration test_after_ = kNever;
  SilenceTest is_silent_;
  Time moved_at_{0};
  Time polled_at_;
  Time first_paused_at_{0};  // Since it last made progress.
  uint64_t random_;
  uint64_t cluster_ = 0;
  int pauses_ = 0;
  bool brief_ = false;
  bool background_ = false;
  bool waits_ = false;  // It is one attempt, which may last long.
  bool allows_for_a_wait_ = false;
  bool is_unhurried_ = false;
  bool interrupted_ = false;
  bool is_interruptible_ = true;
  Call* parent_ = nullptr;  // Of a brief call.
  Stopwatch* stopwatch_ = nullptr;
  std::function<void()> when_held_up_;
  std::string why_;
  std::optional<Error> gave_up_;
  Time gave_up_at_{0};
  std::vector<Path> silent_;
};

}  // namespace leasehold::client
