// The commands that watch nodes, and that take them out of a cluster.
#include <absl/strings/match.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cli/status.h"
#include "control/orders.h"

namespace leasehold::cli {
namespace {

using nlohmann::json;

constexpr const char* kClearScreen = "\033[H\033[2J";
constexpr Duration kDrainPoll = 200ms;
constexpr int kPollsForAnOrder = 10;

size_t nodes_that_fit() {
  constexpr int kFixedLines = 18;
  constexpr int kLinesForEachNode = 4;
  winsize screen{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen) != 0 || screen.ws_row == 0) return SIZE_MAX;
  return std::max(3, (screen.ws_row - kFixedLines) / kLinesForEachNode);
}

// The entry of the member with this address or id. Null if there is none.
json find_member(const json& cluster, const std::string& node) {
  json found;
  for (const json& member : cluster.at("members")) {
    const bool named = member.at("address") == node || member.at("id") == node;
    // A member that is down may have left its address to a new one.
    if (named && (found.is_null() || member.at("up") == true)) found = member;
  }
  return found;
}

// etcd may have lost the order before the map had it.
void check_drain(const Session& session, const std::string& id) {
  const Result<std::string> sent =
      session.client.admin(json{{"op", "drain"}, {"node", id}, {"repeats", true}}.dump());
  if (sent.ok() || sent.error().code == Errc::kUnavailable) return;
  if (sent.error().reason == Reason::kDrainUndone)
    quit(Exit::kInterrupted, "{}", sent.error().message);
  quit(sent.error());
}

// Those that hold the most.
std::string jobs_part(const Client& client, const json& nodes) {
  constexpr size_t kJobsShown = 12;
  const auto has_jobs = [](const json& node) { return !node.value("jobs", json()).empty(); };
  if (std::none_of(nodes.begin(), nodes.end(), has_jobs)) return "";
  std::vector<JobInfo> jobs = must(client.jobs());
  std::ranges::stable_sort(jobs, std::greater(), &JobInfo::used_bytes);
  jobs.resize(std::min(jobs.size(), kJobsShown));
  return fmt::format("\n{}", describe_jobs(jobs));
}

}  // namespace

void show_stats(const Session& session, bool as_json) {
  const json nodes = [&] {
    const Progress progress(session.quiet, "waiting for the nodes to answer");
    return fetch_stats(session.client);
  }();
  print(as_json ? nodes.dump(2, ' ', /*ensure_ascii=*/true) + "\n"
                : describe_stats(nodes, {}) + jobs_part(session.client, nodes));
}

void show_transports(const Session& session) {
  for (const NodeTransport& node : must(session.client.transports())) {
    const char* transport = !node.transport                     ? "none"
                            : node.transport == Transport::kShm ? "shm"
                                                                : "tcp";
    print(fmt::format("{} {}{}\n", printable(node.address), transport,
                      node.reason.empty() ? "" : " (" + node.reason + ")"));
  }
}

void top(const Session& session, Duration interval, unsigned frames) {
  const char* separator = isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
  json before = fetch_stats(session.client);
  Duration pause = std::min<Duration>(interval, 250ms);  // The first frame comes soon.
  for (unsigned frame = 0; frames == 0 || frame < frames; ++frame) {
    if (!pause_unless_stopped(std::exchange(pause, interval))) return;
    try {
      json nodes = fetch_stats(session.client);
      print(separator + describe_stats(nodes, before, nodes_that_fit()) +
            jobs_part(session.client, nodes));
      before = std::move(nodes);
    } catch (const Failure& failure) {
      if (failure.exit != Exit::kUnavailable) throw;
      print(fmt::format("{}no answer: {}\n", separator, failure.message));
    }
  }
}

void change_member(const Session& session, const std::string& op, const std::string& node) {
  must(session.client.admin(json{{"op", op}, {"node", printable(node)}}.dump()));
}

void wait_until_drained(const Session& session, const std::string& node) {
  Progress progress(session.quiet, "draining");
  bool seen_draining = false;
  int polls = 0;
  std::string name = node;  // Its id, once that is known, since a restart may change its address.
  do {
    const json cluster = newest_cluster(fetch_stats(session.client));
    if (cluster.is_null()) continue;
    const json member = find_member(cluster, name);
    if (member.is_null())
      quit(Exit::kUnavailable, "{} left the cluster before it was drained", printable(node));
    name = member.at("id");
    const bool draining = member.at("draining").get<bool>();
    if (seen_draining && !draining) quit(Exit::kInterrupted, "{}", control::kDrainUndone);
    seen_draining = draining;
    if (!draining && ++polls % kPollsForAnOrder == 0) check_drain(session, name);
    const auto left = member.at("partitions").get<uint64_t>();
    if (draining && left == 0) return;
    const auto no_room = cluster.at("partitions_no_room").get<uint64_t>();
    progress.set(
        fmt::format("draining: {} partitions left{}", left,
                    no_room > 0 ? fmt::format(", no room elsewhere for {}", no_room) : ""));
  } while (pause_unless_stopped(kDrainPoll));
  quit(Exit::kInterrupted, "no longer waiting; the drain goes on");
}

}  // namespace leasehold::cli
