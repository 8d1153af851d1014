// What a run needs in order to save and load.
#pragma once

#include <filesystem>

#include "program.h"

namespace leasehold::sim {

// A folder in memory, of one seed alone.
class Scratch {
 public:
  Scratch() { LH_CHECK(mkdtemp(path_.data()) != nullptr); }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(path_); }

  std::string new_folder() { return fmt::format("{}/{}", path_, ++folders_); }

 private:
  std::string path_ = "/dev/shm/leasehold-sim-XXXXXX";
  int folders_ = 0;
};

// A plain thread would wait for the call's helpers in a way that the simulator cannot see.
inline Result<SaveSummary> on_a_task(absl::FunctionRef<Result<SaveSummary>()> call) {
  if (rpc::Task::current() != nullptr) return call();
  std::optional<Result<SaveSummary>> result;
  rpc::Executor executor;
  executor.start([&] { result = call(); });
  while (!result) sleep(5ms);
  return *result;
}

}  // namespace leasehold::sim
