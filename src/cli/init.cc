// Founds a cluster. The order lasts only as long as a process keeps it
// (control/recovery/charter.h), so unless the command waits for the nodes, it leaves a child to do
// that.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.h"
#include "base/units.h"
#include "cli/child.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "control/recovery/founding.h"
#include "control/timing.h"
#include "wire/secret.h"

namespace leasehold::cli {
namespace {

constexpr Duration kChildPatience = 5min;  // Without etcd, once the command has returned.

// Returns in the child, with a pipe by which to let the parent go. Otherwise both end alike.
Fd fork_and_await_release() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) quit_with_errno("make", "a pipe");
  const Fd from_child(ends[0]);
  Fd to_parent(ends[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) quit_with_errno("start", "a process");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) quit(Exit::kInterrupted, "interrupted");
    setsid();
    return to_parent;
  }
  while (pause_unless_stopped(control::kTick)) {
    int status = 0;
    const bool ended = waitpid(child, &status, WNOHANG) == child;
    if (char released = 0; read(from_child.get(), &released, 1) == 1) quit(Exit::kOk, "");
    if (ended && WIFEXITED(status)) quit(Exit{WEXITSTATUS(status)}, "");
    if (ended) quit(Exit::kLocal, "its child {}", describe_status(status));
  }
  quit(Exit::kInterrupted, "interrupted");
}

// Whoever reads the command's output must see its end.
void release_parent(Fd to_parent) {
  prctl(PR_SET_PDEATHSIG, 0);
  const Fd null(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null.get(), fd);
  if (write(to_parent.get(), "", 1) != 1) quit(Exit::kInterrupted, "interrupted");
}

}  // namespace

void init(const Settings& settings, Duration timeout, bool wait) {
  control::ClusterOptions cluster = settings.node.cluster;
  if (cluster.etcd.empty()) quit(Exit::kInvalid, "give --etcd, as for the cluster's nodes");
  if (!settings.etcd_password_file.empty())
    cluster.etcd_password = must(wire::read_secret_file(settings.etcd_password_file));
  setenv("GRPC_DNS_RESOLVER", "native", 0);  // As a node does.
  catch_stop_signals();
  std::signal(SIGCHLD, SIG_DFL);
  wait |= getpid() == 1;  // No child outlives a container's first process.
  Fd to_parent = wait ? Fd() : fork_and_await_release();

  Time give_up_at = timeout > 0s ? boot_time() + timeout : kNever;
  std::optional<Progress> progress(std::in_place, false, "waiting for etcd");
  const auto pause = [&](const std::string& why) -> Result<> {
    if (boot_time() > give_up_at)
      return fail(Errc::kUnavailable, "gave up after {}: {}", format_duration(timeout), why);
    if (progress) progress->set("waiting: " + why);
    if (pause_unless_stopped(control::kRetryPeriod)) return {};
    return fail(Errc::kInterrupted, "interrupted");
  };
  const auto standing = [&] {
    if (wait) return;
    give_up_at = boot_time() + kChildPatience;
    if (!progress) return;
    progress.reset();
    print(fmt::format(
        "the cluster \"{}\" is founded as soon as its nodes run; process {} sees to it\n",
        cluster.name, getpid()));
    release_parent(std::move(to_parent));
  };
  const bool founded =
      must(control::found_cluster(cluster, {.pause = pause, .standing = standing}));
  print(fmt::format("the cluster \"{}\" {}\n", cluster.name,
                    founded ? "is founded" : "exists already"));
}

}  // namespace leasehold::cli
