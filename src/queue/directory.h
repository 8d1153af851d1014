// The queues that one node knows of, by name, and their locks. A name's hash picks its lock,
// and the queues of its readers have the same.
//
// Invariant: a queue is added or forgotten only under all the locks, so any one is enough to find
// it. A queue is forgotten only while it is idle. Clients can make it hold only so many
// empty ones for each job. One that has been idle and untouched for a few seconds is asleep, and
// is looked at only once a second.
#pragma once

#include "base/mutex.h"
#include "queue/queue_state.h"
#include "queue/saved_limits.h"

namespace leasehold::queue {

class ABSL_LOCKABLE Directory {
 public:
  enum class Add : uint8_t { kNever, kIfFew, kAlways };

  // Locks one queue, which is null if it is not known and is not added. Others may be in use.
  class ABSL_SCOPED_LOCKABLE One {
   public:
    One(Directory& all, std::string_view name, Add add) ABSL_SHARED_LOCK_FUNCTION(all);
    One(const One&) = delete;
    One& operator=(const One&) = delete;
    ~One() ABSL_UNLOCK_FUNCTION();

    QueueState* get() const { return queue_; }

   private:
    Mutex& mutex_;
    QueueState* queue_ = nullptr;
  };
  // The rest of the methods need this.
  class ABSL_SCOPED_LOCKABLE All {
   public:
    explicit All(Directory& all) ABSL_EXCLUSIVE_LOCK_FUNCTION(all) : all_(all) { all.lock(); }
    All(const All&) = delete;
    All& operator=(const All&) = delete;
    ~All() ABSL_UNLOCK_FUNCTION() { all_.unlock_all_but(nullptr); }

   private:
    Directory& all_;
  };

  // Gives a number for the job that a queue's name belongs to, or 0.
  using JobOf = std::function<uint64_t(std::string_view)>;
  void tell_jobs_by(JobOf job_of) { job_of_ = std::move(job_of); }
  void set_peers(std::vector<Member> peers);  // The other nodes that are up.
  const std::vector<Member>& peers() const { return peers_; }

  QueueState* find(std::string_view name);
  // Visits each queue whose keys all have the prefix.
  void each_under(std::string_view prefix,
                  absl::FunctionRef<void(std::string_view, QueueState&)> visit);
  // They include all that are not idle, and each comes before the queues of its readers.
  std::vector<QueueState*> awake();
  // For each tick. It forgets those that have long been unused.
  std::vector<QueueState*> to_tend(Time now);

  void keep_limits_in(segment::Memory& memory);
  void note_limit(std::string_view name, uint64_t limit);

  bool empty() const { return queues_.empty(); }
  auto begin() { return queues_.begin(); }
  auto end() { return queues_.end(); }

 private:
  struct alignas(64) Stripe {
    Mutex mutex;
    std::vector<QueueState*> awake;  // By name.
  };

  using Queues = std::map<std::string, QueueState, std::less<>>;

  Stripe& stripe_of(std::string_view name);
  QueueState& wake(QueueState& queue);
  std::vector<QueueState*> review(Time now);
  void lock();
  void unlock_all_but(const Mutex* kept);
  // Unless `always`, it gives nothing if the queue is new and there are too many.
  QueueState* open(std::string_view name, bool always);
  bool make_room(uint64_t job);
  Queues::iterator forget(Queues::iterator entry);

  std::array<Stripe, 16> stripes_;
  Queues queues_;
  Time reviewed_at_{0};
  JobOf job_of_;
  std::vector<Member> peers_;
  std::optional<SavedLimits> saved_limits_;
};

}  // namespace leasehold::queue
