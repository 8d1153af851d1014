#include "cli/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <thread>

#include "cli/failure.h"

namespace leasehold::cli {
namespace {

constexpr Duration kTimeToStop = 10s;
constexpr int kCannotRun = 127;

struct Pipe {
  explicit Pipe(int flags) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), flags) != 0) quit_with_errno("make", "a pipe");
    from = Fd(ends[0]);
    to = Fd(ends[1]);
  }
  Fd from;
  Fd to;
};

pid_t fork_or_quit() {
  const pid_t pid = fork();
  if (pid < 0) quit_with_errno("start", "a process");
  return pid;
}

}  // namespace

Child::Child(const std::string& program, std::vector<std::string> arguments, const std::string& log,
             bool own_session) {
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  Pipe output(O_CLOEXEC);
  const pid_t parent = getpid();
  pid_ = fork_or_quit();
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(kCannotRun);
    own_session ? setsid() : setpgid(0, 0);
    std::signal(SIGTTOU, SIG_IGN);
    dup2(output.to.get(), STDOUT_FILENO);
    if (!log.empty()) dup2(open(log.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), STDERR_FILENO);
    execvp(program.c_str(), argv.data());
    _exit(kCannotRun);
  }
  output_ = std::move(output.from);
  fcntl(output_.get(), F_SETFL, O_NONBLOCK);
}

Child::~Child() {
  ask_to_stop();
  while (!status()) {
    if (boot_time() > kill_at_) kill(pid_, SIGKILL);
    std::this_thread::sleep_for(2ms);
  }
}

std::optional<std::string> Child::first_line() {
  std::array<char, 256> buffer{};
  const ssize_t count = read(output_.get(), buffer.data(), buffer.size());
  if (count > 0) line_.append(buffer.data(), count);
  const size_t end = line_.find('\n');
  return end == std::string::npos ? std::nullopt : std::optional(line_.substr(0, end));
}

std::optional<int> Child::status() {
  int status = 0;
  if (!status_ && waitpid(pid_, &status, WNOHANG) != 0) status_ = status;
  return status_;
}

void Child::ask_to_stop() {
  if (kill_at_ != kNever || status()) return;
  kill_at_ = boot_time() + kTimeToStop;
  kill(pid_, SIGTERM);
  kill(pid_, SIGCONT);
}

std::string describe_status(int status) {
  if (WIFSIGNALED(status)) return fmt::format("ended by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) == kCannotRun) return "could not be run; is it installed and on PATH?";
  return fmt::format("exited with code {}", WEXITSTATUS(status));
}

Scratch::Scratch() : path_(std::filesystem::temp_directory_path() / "leasehold-XXXXXX") {
  if (mkdtemp(path_.data()) == nullptr) quit_with_errno("make", path_);
  Pipe users(0);
  janitor_ = fork_or_quit();
  if (janitor_ == 0) {
    setsid();
    std::signal(SIGTERM, SIG_IGN);
    for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, users.to.get()}) close(fd);
    char never = 0;
    std::ignore = read(users.from.get(), &never, 1);  // Returns when the last user has ended.
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
    _exit(0);
  }
  in_use_ = std::move(users.to);
}

Scratch::~Scratch() {
  in_use_ = Fd();
  waitpid(janitor_, nullptr, 0);
}

}  // namespace leasehold::cli
