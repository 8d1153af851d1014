#include "support/node_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/fd.h"

namespace leasehold::support {
namespace {

std::atomic<int> faults_counted = 0;

pid_t spawn(Arguments command, const Fd& output, const std::string& log) {
  std::vector<char*> words;
  for (std::string& word : command) words.push_back(word.data());
  words.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  pid_t pid = 0;
  LH_CHECK(posix_spawnp(&pid, words[0], &actions, nullptr, words.data(), environ) == 0);
  posix_spawn_file_actions_destroy(&actions);
  return pid;
}

std::string first_line(const Fd& input) {
  std::string line;
  pollfd wanted{input.get(), POLLIN};
  for (char letter = 0; poll(&wanted, 1, kLongestStart / 1ms) == 1 &&
                        read(input.get(), &letter, 1) == 1 && letter != '\n';) {
    line += letter;
  }
  return line;
}

}  // namespace

std::string own_host() {
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}", 64 + (pid >> 16), pid >> 8 & 255, pid & 255);
}

void count_fault() { ++faults_counted; }

int take_faults() { return faults_counted.exchange(0); }

void pause_child(pid_t child) {
  count_fault();
  kill(child, SIGSTOP);
  waitpid(child, nullptr, WUNTRACED);
}

NodeProcess::NodeProcess(Arguments flags, Arguments wrapper)
    : flags_(std::move(flags)), wrapper_(std::move(wrapper)) {
  restart();
}

NodeProcess::~NodeProcess() {
  if (!ready()) return;
  end(SIGTERM);
  EXPECT_EQ(exit_code_, 0) << log();
}

void NodeProcess::launch() {
  if (ready()) kill();
  Arguments command = wrapper_;
  command.insert(command.end(), {"setpriv", "--pdeathsig", "KILL", LEASEHOLD_COMMAND, "serve"});
  command.insert(command.end(), flags_.begin(), flags_.end());
  for (const Arguments& fallback : {Arguments{"--listen", address_},
                                    {"--memory", "4MiB"},
                                    {"--lease-ttl", "10m"},
                                    {"--socket-dir", "none"},
                                    {"--threads", "2"},
                                    {"--fetch-threads", "2"}}) {
    if (std::count(flags_.begin(), flags_.end(), fallback[0]) > 0) continue;
    command.insert(command.end(), fallback.begin(), fallback.end());
  }
  std::array<int, 2> ends{};
  LH_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
  pid_ = spawn(command, Fd(ends[1]), scratch_.path("log"));
  output_ = Fd(ends[0]);
}

void NodeProcess::restart() {
  launch();
  const std::string line = first_line(output_);
  if (line.starts_with("ready ")) {
    address_ = line.substr(6);
  } else {
    end(SIGTERM);
  }
}

void NodeProcess::kill() {
  count_fault();
  end(SIGKILL);
  EXPECT_EQ(exit_code_, 128 + SIGKILL) << "it had died already:\n" << log();
}

void NodeProcess::stop() {
  count_fault();
  end(SIGTERM);
  EXPECT_EQ(exit_code_, 0) << log();
}

void NodeProcess::end(int signal) {
  LH_CHECK(pid_ > 0);
  // Just after SIGCONT, the kernel may choose any thread. ThreadSanitizer puts off the handler
  // until that thread's next library call, which one that sleeps on a futex never makes.
  tgkill(pid_, pid_, signal);
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

uint64_t NodeProcess::heap_bytes() const {
  std::ifstream status(fmt::format("/proc/{}/status", pid_));
  for (std::string word; status >> word && word != "RssAnon:";) {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

}  // namespace leasehold::support
