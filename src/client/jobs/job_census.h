// What the nodes say of their jobs, and orders that change those.
#pragma once

#include "client/core/call.h"
#include "wire/job_messages.h"

namespace leasehold::client {

class JobCensus {
 public:
  // Asks every member that is up, once. It fails if none answers.
  static Result<JobCensus> take(Call& call);

  const wire::JobReport& newest() const { return reports_.front(); }
  const JobRecord* find(std::string_view prefix) const;  // In the newest.
  // Whether all have answered, and have the same members in mind.
  bool is_complete() const;
  // Whether it is complete, and all have that very record.
  bool agrees_on(const JobRecord& job) const;
  // What each node that knows the job has said of it.
  std::vector<const wire::ReportedJob*> parts_of(uint64_t nonce) const;
  double copies() const;  // Of an average object, on the nodes that have answered.

 private:
  std::vector<wire::JobReport> reports_;
};

// Hands an order to one node. Only a census shows whether it has been carried out.
Result<> order_job(Call& call, const JobRecord& order);

}  // namespace leasehold::client
