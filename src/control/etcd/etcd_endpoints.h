// Blocking gRPC calls to an etcd cluster, from any thread. All go to one member until a call to it
// fails, and then to the next. No call is repeated.
//
// A call that can hope for no answer ends before its time: one at a silent member that has been
// left, once another has answered a later call, and one that was under way in an election.
#pragma once

#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <map>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"
#include "control/options.h"
#include "leasehold/result.h"

namespace leasehold::control {

class Endpoints {
 public:
  using Channel = std::shared_ptr<grpc::Channel>;
  using Rpc = std::function<grpc::Status(const Channel&, grpc::ClientContext&)>;

  Endpoints(ClusterOptions options, size_t first);

  // Gives the URL that answered. kFull means that etcd has run out of space.
  Result<size_t> call(Duration timeout, const Rpc& rpc);
  // To that URL, whichever is in use. If it is that one, a failure leaves it, as in `call`.
  bool call_at(size_t url, Duration timeout, const Rpc& rpc);
  size_t urls() const { return members_.size(); }
  size_t url_in_use();
  void turn_to(size_t url);
  // Takes the Raft term of an answer. etcd drops a write that it has sent to a leader that is gone.
  void note_term(uint64_t term);
  // A call with no end, but for end_stream() or a move to another member. One thread at a time.
  // `rpc` should look at what it is for only once it runs, or it may miss an end_stream().
  void stream(const Rpc& rpc);
  void end_stream();
  // Ends every call, and each later one.
  void close();

 private:
  struct Member {
    Channel channel;
    Time heard_at{0};  // Or when the channel was made.
    Time answered_at{0};
  };
  struct Attempt {
    grpc::Status status;
    size_t turn = 0;
    bool is_excused = false;  // Its failure is no reason to leave the member.
  };
  struct Call {
    Time began{0};
    Time deadline{0};
    std::optional<size_t> url_in_use;  // Unless it names its URL.
    bool is_given_up = false;
  };

  const std::string& url_of(size_t turn) const { return options_.etcd[turn % members_.size()]; }
  Attempt attempt(Duration timeout, const std::string& token, const Rpc& rpc,
                  std::optional<size_t> url = std::nullopt);
  void give_up(const std::function<bool(const Call&)>& is_hopeless)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void give_up_on_silent_members(Time answered_call) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void cancel_overdue(const std::stop_token& stop);
  void note(const Attempt& attempt);
  Error explain(const Attempt& attempt, bool logged_in);
  Attempt log_in(std::string& token, std::optional<size_t> url);
  bool answers_only_without_token(Duration timeout);
  Result<std::string> token();
  void forget_token(const std::string& rejected);

  const ClusterOptions options_;
  std::atomic<bool> answered_ = false;  // Ever.
  Mutex mutex_;
  std::vector<Member> members_;          // One for each URL. `mutex_` guards their contents.
  size_t turn_ ABSL_GUARDED_BY(mutex_);  // Modulo their number, the member in use.
  std::map<grpc::ClientContext*, Call> calls_ ABSL_GUARDED_BY(mutex_);
  uint64_t term_ ABSL_GUARDED_BY(mutex_) = 0;
  grpc::ClientContext* stream_ ABSL_GUARDED_BY(mutex_) = nullptr;
  bool closed_ ABSL_GUARDED_BY(mutex_) = false;
  Time token_trusted_at_ ABSL_GUARDED_BY(mutex_){0};
  std::atomic<int> late_logins_ = 0;  // In a row.
  Mutex token_mutex_;
  std::optional<std::string> token_ ABSL_GUARDED_BY(token_mutex_);  // "" if etcd has no users.
  std::jthread watchdog_{std::bind_front(&Endpoints::cancel_overdue, this)};
};

}  // namespace leasehold::control
