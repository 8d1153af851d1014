// Puts a client's state in one process together, from the core and each folder's part.
#pragma once

#include "client/core/core.h"

namespace leasehold::client {

// `cluster` is the one that a forked child must keep to, or 0. In a child, the result is leaked.
std::shared_ptr<Core> make_core(const std::vector<std::string>& seeds, const ClientOptions& options,
                                uint64_t cluster = 0);

// What the end of a core waits for: its counts, and the removal of its leftovers. Call it if the
// process may end first.
void finish_owed_work(Core& core);

class PerProcess {
 public:
  PerProcess(std::vector<std::string> seeds, ClientOptions options);
  ~PerProcess();

  const std::shared_ptr<Core>& core();
  // With a job's secret, this process counts as the job's client from now on.
  void attend_job();

 private:
  std::vector<std::string> seeds_;
  ClientOptions options_;
  std::atomic<std::shared_ptr<Core>*> current_{nullptr};
};

}  // namespace leasehold::client
