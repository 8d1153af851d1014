// The jobs as one node knows them: their shares here, their clients, and how long they have had
// none. Any thread may call it, with no shard locked.
//
// Invariant: a job's idle time counts only while any client could have reached the node. So it
// starts again, after a grace, whenever the members change or the node has not been serving.
// A request is noted before its job's state is read. So it is either seen by the census that would
// close an expiring job, or not served.
#pragma once

#include <map>

#include "cluster/job_scope.h"
#include "cluster/job_shares.h"
#include "wire/job_messages.h"

namespace leasehold::cluster {

inline constexpr const char* kJobsAreLost =
    "the node's list of jobs is damaged; run `leasehold recover`, and then create them again";

// Requests under a job's prefix, since they were last taken note of. See Subject.
struct JobRequests {
  std::atomic<bool> brief{false};
  std::atomic<bool> lasting{false};
};

struct JobTable {
  const JobRecord* with_nonce(uint64_t nonce) const {
    const auto found = std::ranges::find(records, nonce, &JobRecord::nonce);
    return found == records.end() ? nullptr : &*found;
  }
  store::Account& account_of(const JobRecord& record) const {
    return *accounts[&record - records.data()];
  }

  uint64_t cluster = 0;
  uint32_t epoch = 0;  // UINT32_MAX on a node of its own, which is never behind.
  std::vector<JobRecord> records;
  std::vector<store::Account*> accounts;
  std::vector<std::shared_ptr<JobRequests>> requests;
  bool any_may_expire = false;
  bool is_first = false;  // Among the members that are up.
  uint64_t membership = 0;
  uint32_t members_up = 0;
  bool is_lost = false;  // Any key may be a job's, so none is served.
};

class Jobs {
 public:
  explicit Jobs(Replica& replica) : replica_(replica), clock_(replica.clock()) {}

  // Only one thread at a time may call this.
  void adopt(const PartitionMap& map);
  void lose();  // For a node on its own, whose list is damaged. It lasts until adopt().
  void tick();

  std::shared_ptr<const JobTable> current() const;
  // Rises whenever the records change.
  uint32_t changes() const { return changes_; }
  // Counts a client of the job for as long as it is held. Null unless the job is open.
  std::shared_ptr<void> visit(uint64_t nonce);
  void note_former(uint64_t nonce);  // A client of an earlier process still lives.
  // Whether the job must leave the node's last free connections to others.
  bool is_crowding(uint64_t nonce, size_t places_left) const;
  // Of one job, or with 0 of all.
  wire::JobReport describe(uint64_t nonce = 0);

  // These are set before any thread uses the engine.
  std::function<void()> on_change;
  std::function<bool(uint64_t nonce)> may_have_client;  // Of an earlier process.

 private:
  struct Activity {
    std::shared_ptr<void> visits = std::make_shared<char>();
    uint32_t changed = 0;  // Of its record.
    std::shared_ptr<JobRequests> requests = std::make_shared<JobRequests>();
    Time idle_from{0};
  };

  void note_activity() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Replica& replica_;
  JobShares shares_{replica_};
  alignas(kCacheLine) std::atomic<uint32_t> changes_{0};
  alignas(kCacheLine) mutable Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const JobTable> table_ ABSL_GUARDED_BY(mutex_) = std::make_shared<JobTable>();
  wire::JobReport blank_report_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, Activity> activities_ ABSL_GUARDED_BY(mutex_);  // By nonce.
  bool members_changed_ ABSL_GUARDED_BY(mutex_) = false;
  bool member_is_awaited_ ABSL_GUARDED_BY(mutex_) = false;
  Time noted_at_ ABSL_GUARDED_BY(mutex_){0};
};

// One thread's copy of the table, which it checks with no lock.
class JobView {
 public:
  explicit JobView(const Jobs& jobs) : jobs_(jobs) {}

  const JobTable* operator->() {
    if (const uint32_t changes = jobs_.changes(); changes != seen_ || !table_) {
      seen_ = changes;
      table_ = jobs_.current();
    }
    return table_.get();
  }
  const JobTable& operator*() { return *operator->(); }
  // Counts a request as use of its job. False if that is expiring, and it must not be served yet.
  bool note_use(const Subject& subject);

 private:
  const Jobs& jobs_;
  uint32_t seen_ = 0;
  std::shared_ptr<const JobTable> table_;
};

}  // namespace leasehold::cluster
