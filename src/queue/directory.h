// The queues that one node knows of, by name. It has no lock of its own.
//
// Invariant: a queue is forgotten only while it is idle. Clients can make it hold only so many
// empty ones for each job.
#pragma once

#include "queue/queue_state.h"
#include "queue/saved_limits.h"

namespace leasehold::queue {

class Directory {
 public:
  // Gives a number for the job that a queue's name belongs to, or 0.
  using JobOf = std::function<uint64_t(std::string_view)>;
  void tell_jobs_by(JobOf job_of) { job_of_ = std::move(job_of); }
  void set_peers(std::vector<Member> peers);  // The other nodes that are up.
  const std::vector<Member>& peers() const { return peers_; }

  QueueState* find(std::string_view name);
  // Unless `always`, it gives nothing if the queue is new and there are too many.
  QueueState* open(std::string_view name, bool always);
  // Visits each queue whose keys all have the prefix.
  void each_under(std::string_view prefix,
                  absl::FunctionRef<void(std::string_view, QueueState&)> visit);
  void forget_unused(Time now);

  void keep_limits_in(segment::Memory& memory);
  void note_limit(std::string_view name, uint64_t limit);

  bool empty() const { return queues_.empty(); }
  auto begin() { return queues_.begin(); }
  auto end() { return queues_.end(); }

 private:
  bool make_room(uint64_t job);

  std::map<std::string, QueueState, std::less<>> queues_;
  JobOf job_of_;
  std::vector<Member> peers_;
  std::optional<SavedLimits> saved_limits_;
};

}  // namespace leasehold::queue
