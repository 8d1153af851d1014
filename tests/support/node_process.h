// A real `leasehold serve`, which ends with its test.
#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "support/scratch.h"

namespace leasehold::support {

using Arguments = std::vector<std::string>;

// Nodes that start together take turns in the kernel for each huge page.
inline constexpr Duration kLongestStart = 120s;

// A loopback host that is this process's alone, so that no other program takes a dead node's port.
std::string own_host();

// Whatever stops, stalls or cuts off a process counts here, and `take_faults` begins a new count.
void count_fault();
int take_faults();

// Returns once every thread has stopped, which SIGSTOP alone does not.
void pause_child(pid_t child);

class NodeProcess {
 public:
  // `wrapper` is a command that execs its arguments. The node may refuse to start: see ready().
  explicit NodeProcess(Arguments flags, Arguments wrapper = {});
  NodeProcess(const NodeProcess&) = delete;
  NodeProcess& operator=(const NodeProcess&) = delete;
  // Fails the test unless the node stops cleanly, which is how a sanitizer's report is noticed.
  ~NodeProcess();

  bool ready() const { return pid_ > 0; }
  pid_t pid() const { return pid_; }
  const std::string& address() const { return address_; }
  std::string log() const { return scratch_.read("log"); }
  int exit_code() const { return exit_code_; }
  uint64_t heap_bytes() const;  // Resident memory other than the segment.

  void kill();
  void stop();  // Cleanly.
  void pause() const { pause_child(pid_); }
  // Starts again on the same address.
  void restart();
  // The same, but it does not wait until the node is ready.
  void launch();

 private:
  void end(int signal);

  Scratch scratch_;
  Arguments flags_;
  Arguments wrapper_;
  std::string address_ = own_host() + ":0";
  Fd output_;
  pid_t pid_ = 0;
  int exit_code_ = 0;
};

}  // namespace leasehold::support
