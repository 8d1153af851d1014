// Stops every node of a cluster, and waits until they have gone.
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cli/status.h"
#include "control/membership/pings.h"
#include "wire/socket.h"

namespace leasehold::cli {
namespace {

constexpr Duration kStopLimit = 30s;
constexpr Duration kStopPoll = 20ms;
constexpr Duration kExitTime = 5s;  // Nodes that obey have usually gone by then.
constexpr Duration kKnockTime = 1s;

// A node speaks first. Silence proves nothing, since it may be paused or cut off, and nor does a
// router's answer.
bool has_gone(const std::string& address) {
  const Time deadline = boot_time() + kKnockTime;
  const Result<Fd> socket = wire::connect_tcp(address, deadline);
  if (!socket.ok()) return control::nothing_listens(socket.error());
  std::byte first{};
  std::vector<Fd> none;
  const bool spoke = wire::receive_all(*socket, {&first, 1}, deadline, none).ok();
  return !spoke && boot_time() < deadline;
}

// Each node checks again once it takes no more writes. This spares the cluster a stop of only some.
void refuse_to_lose_objects(const nlohmann::json& nodes, const nlohmann::json& cluster) {
  std::vector<std::string> would_lose;
  std::vector<std::string> silent;
  // A node with no segment would lose the record of removals that an absent copy needs.
  const bool ends_absent_copies = std::any_of(nodes.begin(), nodes.end(), [](const auto& node) {
    return node.value("up", false) && node.at("has_segment") == false;
  });
  const nlohmann::json& absent = cluster.at("absent_nodes");
  for (const nlohmann::json& member : cluster.at("members")) {
    const auto is_own = [&](const nlohmann::json& node) { return node["id"] == member["id"]; };
    if ((member.at("partitions") > 0 && cluster.at("fewest_copies") == 0) ||
        member.at("single_partitions") > 0 ||
        (ends_absent_copies && std::any_of(absent.begin(), absent.end(), is_own)))
      silent.push_back(member.at("address"));
  }
  for (const nlohmann::json& node : nodes) {
    if (!node.value("up", false)) continue;
    std::erase(silent, node.at("address").get<std::string>());
    if (node.at("has_segment") == false && node.at("keeps_objects") == true)
      would_lose.push_back(node.at("address"));
  }
  if (!would_lose.empty()) {
    quit(Exit::kInvalid,
         "kept objects would be lost, since these nodes have no segment: {}. Restart them in turn "
         "with one, or give --force",
         absl::StrJoin(would_lose, ", "));
  }
  std::erase_if(silent, has_gone);
  if (!silent.empty()) {
    quit(
        Exit::kInvalid,
        "these nodes may hold the only copies of kept objects, and have not said whether they have "
        "a segment: {}. Wait for them, or give --force",
        absl::StrJoin(silent, ", "));
  }
}

// For nodes that were given kept objects after that check. `before` is what they said then.
void refuse_if_some_stay(const Session& session, const nlohmann::json& before) {
  const Result<std::vector<NodeStats>> now = session.client.stats();
  if (!now.ok()) return;
  std::vector<std::string> staying;
  for (const NodeStats& each : *now) {
    const nlohmann::json node = nlohmann::json::parse(each.json);
    if (!node.contains("cluster")) continue;
    const auto has_refused_since = [&](const nlohmann::json& then) {
      return then.contains("cluster") && then.at("incarnation") == node.at("incarnation") &&
             then["cluster"].at("stop_refused_in") != node["cluster"].at("stop_refused_in");
    };
    if (std::any_of(before.begin(), before.end(), has_refused_since))
      staying.push_back(each.address);
  }
  if (staying.empty()) return;
  quit(Exit::kInvalid,
       "these nodes have no segment, and were given kept objects meanwhile, so they keep running: "
       "{}. Start the others again, or give --force",
       absl::StrJoin(staying, ", "));
}

}  // namespace

void stop_cluster(const Session& session, bool force) {
  const nlohmann::json nodes = fetch_stats(session.client);
  const nlohmann::json cluster = newest_cluster(nodes);
  if (cluster.is_null()) quit(Exit::kInvalid, "the node is not in a cluster; send it SIGTERM");
  if (!force) refuse_to_lose_objects(nodes, cluster);
  std::vector<std::string> running;
  for (const nlohmann::json& node : nodes) {
    if (node.value("up", false)) running.push_back(node.at("address"));
  }
  // The node that takes the order may be gone before it has answered.
  const Result<std::string> ordered =
      session.client.admin(nlohmann::json{{"op", "stop"}, {"force", force}}.dump());
  if (!ordered.ok() && !std::ranges::all_of(running, has_gone)) {
    if (ordered.error().code != Errc::kUnavailable) quit(ordered.error());
    quit(Exit::kUnavailable,
         "{}. The order needs etcd, and may still take effect once that answers",
         ordered.error().message);
  }

  const Progress progress(session.quiet, "waiting for the nodes to stop");
  const Time deadline = boot_time() + kStopLimit;
  Time next_look = boot_time() + kExitTime;
  do {
    std::erase_if(running, has_gone);
    if (running.empty()) return;
    if (!force && boot_time() > next_look) {
      refuse_if_some_stay(session, nodes);
      next_look = boot_time() + kExitTime;
    } else if (boot_time() > deadline) {
      quit(Exit::kUnavailable, "these nodes have yet to hear of the stop from etcd: {}",
           absl::StrJoin(running, ", "));
    }
  } while (pause_unless_stopped(kStopPoll));
  quit(Exit::kInterrupted, "no longer waiting; the stop goes on");
}

}  // namespace leasehold::cli
