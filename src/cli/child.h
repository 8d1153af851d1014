// Processes and files that cannot outlive the process that made them, even if it is killed.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"

namespace leasehold::cli {

// Make these on the main thread: the kernel kills a child when the thread that forked it ends.
class Child {
 public:
  // `program` is looked for on PATH. The child has its own process group, so that Ctrl-C reaches
  // only its parent. It shares this process's standard error, unless `log` names a file. A
  // session of its own also makes it a scheduling group, as a service is.
  Child(const std::string& program, std::vector<std::string> arguments, const std::string& log = "",
        bool own_session = false);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();  // Stops it, by force if need be.

  pid_t pid() const { return pid_; }
  // Neither of these blocks.
  std::optional<std::string> first_line();  // Of its standard output.
  std::optional<int> status();              // As from waitpid(), once it has ended.

  void ask_to_stop();

 private:
  pid_t pid_ = -1;
  Fd output_;
  std::string line_;
  std::optional<int> status_;
  Time kill_at_ = kNever;
};

std::string describe_status(int status);

// A temporary folder. A process of its own removes it, once this one and its children have ended.
class Scratch {
 public:
  Scratch();  // Call this before any thread starts.
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  const std::string& path() const { return path_; }

 private:
  std::string path_;
  Fd in_use_;  // Children inherit it.
  pid_t janitor_ = -1;
};

}  // namespace leasehold::cli
