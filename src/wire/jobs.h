// A job is a prefix of keys with a limit. The partition map lists them.
//
// Invariant: a list is sorted by prefix, and no prefix begins with another.
#pragma once

#include <string>
#include <vector>

#include "base/prefixed.h"
#include "leasehold/result.h"
#include "wire/codec.h"

namespace leasehold {

inline constexpr size_t kMaxJobs = 1024;
inline constexpr size_t kMaxJobPrefix = 256;

enum class JobState : uint8_t {
  kOpen,
  kExpiring,  // It seems idle, and serves no newcomer until every node has been asked again.
  kClosing,   // Its objects are being removed. There is no way back.
  kGone,      // Only in an order.
};

struct JobRecord {
  std::string prefix;
  uint64_t nonce = 0;    // Random, and never 0. A prefix that is created again gets another.
  uint32_t created = 0;  // These two are epochs of the map.
  uint32_t changed = 0;
  uint64_t limit = 0;
  Duration idle_ttl{0};  // 0 is none.
  bool shared_memory = false;
  JobState state = JobState::kOpen;

  bool operator==(const JobRecord&) const = default;
  LH_FIELDS(m.prefix, m.nonce, m.created, m.changed, m.limit, m.idle_ttl, m.shared_memory, m.state)
};

// An order is the record as it should become, with the `changed` that it has now, or 0 for a new
// one. So an order that is repeated or overtaken does nothing, and gives kUnavailable.
Result<> carry_out(std::vector<JobRecord>& jobs, JobRecord order, uint32_t epoch);

// Takes up the changes that `others` has had since the epoch `fork`, when the lists were the same.
// It begins no removal. Where both have changed a prefix, its jobs get the longer idle_ttl and the
// higher limit. Says whether every change stands. The result belongs to `epoch`.
bool merge_jobs(std::vector<JobRecord>& jobs, const std::vector<JobRecord>& others, uint32_t fork,
                uint32_t epoch);

// Carries orders out for whoever edits the list. An order to create has, as its `created`, the
// epoch in which its giver saw no such job. It is void if a job may have gone since, as that may
// have been the very one, made by a repeat of the order.
class JobEditor {
 public:
  // Call before each edit, with the list that it starts from.
  void begin(const std::vector<JobRecord>& jobs, uint32_t epoch);
  // The result belongs to the next epoch.
  Result<> obey(std::vector<JobRecord>& jobs, const JobRecord& order);

 private:
  uint32_t epoch_ = 0;
  uint64_t nonces_ = 0;  // Their sum, in the list as this last left it.
  uint32_t none_gone_since_ = 0;
};

// An order travels as {"op": "job", "order": TEXT}.
std::string job_order_text(const JobRecord& order);
Result<JobRecord> parse_job_order(const std::string& text);

}  // namespace leasehold
