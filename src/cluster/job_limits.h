// Holds each job's new puts to its share of the node, before they ask for room. No shard may be
// locked by the caller.
//
// Invariant: room that a job's put has, or waits for in the RoomQueue, is charged to the job. Puts
// that wait for their job's share have a line of their own, so they claim nothing from other jobs.
// A question gets only a promise, so a put that another copy refuses has evicted nothing here.
#pragma once

#include "cluster/jobs.h"
#include "cluster/room_queue.h"

namespace leasehold::cluster {

class JobLimits {
 public:
  JobLimits(Replica& replica, RoomQueue& rooms)
      : replica_(replica), rooms_(rooms), clock_(replica.clock()) {}

  // If it gives none, the put must take no room. Its refusal then names the job.
  store::Charge admit(const JobRecord& job, store::Account& account, Upload& put, bool tentative);
  // Passes the request on to the RoomQueue once the job has room for it. It waits here only if its
  // client holds no room on a later copy.
  void reserve(store::Evictor& evictor, const JobRecord& job, store::Account& account,
               const wire::Reserve& request, Waiter waiter, bool only_copy);
  void cancel(uint64_t id);

  // Call after anything that may have made room.
  void serve(store::Evictor& evictor) {
    std::atomic<bool>& stirred = replica_.store().accounts().stirred;
    if (stirred.load(std::memory_order_relaxed) && stirred.exchange(false)) serve_lines(evictor);
  }
  void tick(store::Evictor& evictor);

 private:
  using SharedCharge = std::shared_ptr<store::Charge>;

  struct Request {
    wire::Reserve asked;  // Without its key.
    uint64_t cost = 0;
    Waiter waiter;  // Empty once it has been told to ask again. It keeps its place meanwhile.
    store::Account* account = nullptr;
    Time heard_at{0};
    SharedCharge charge;
  };
  // Once something is freed, the first request claims what it needs from all later puts. If that
  // brings it no nearer for a trial's time, they go on, and the next trial is longer.
  struct Trial {
    uint64_t of = 0;  // The request's id.
    uint64_t most_open = 0;
    Duration length = 100ms;
    Time until{0};  // The end of the trial, or of the rest after it.
  };
  struct Line {
    JobRecord job;
    store::Account* account = nullptr;
    std::list<Request> requests;
    std::optional<Trial> trial;
  };

  SharedCharge charge_of(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool try_to_charge(Request& request, store::Account& account, bool is_first)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // False unless the request has a place in a line.
  bool resume(store::Account& account, Request& request) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void advance(Line& line, std::list<Request>& served) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_claim(Line& line) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void expire(Line& line) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_lines(store::Evictor& evictor);
  void pass_on(store::Evictor& evictor, Request& request);

  Replica& replica_;
  RoomQueue& rooms_;
  alignas(kCacheLine) Mutex mutex_;  // Shards are locked under it, and the RoomQueue never is.
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  std::map<uint16_t, Line> lines_ ABSL_GUARDED_BY(mutex_);  // By the account's number.
  // By the write's id. What the RoomQueue holds for that write keeps its charge.
  absl::flat_hash_map<uint64_t, std::weak_ptr<store::Charge>> charges_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
