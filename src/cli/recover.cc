// The command that opens the partitions whose newest copies are lost.
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cli/status.h"

namespace leasehold::cli {
namespace {

using nlohmann::json;

constexpr Duration kPoll = 100ms;
// A `forget` returns once it is recorded, so the loss that it makes may not be in the map yet.
constexpr Duration kWaitForLoss = 2s;
constexpr Duration kWaitForEditor = 30s;

uint64_t to_recover(const json& cluster) { return cluster.at("partitions_to_recover"); }

// The cluster's statistics, once they pass the test or the time is up.
json await(const Session& session, Duration limit, const std::function<bool(const json&)>& test) {
  const Progress progress(session.quiet, "waiting for the cluster's map");
  for (const Time end = boot_time() + limit;;) {
    json cluster = newest_cluster(fetch_stats(session.client));
    if (cluster.is_null()) quit(Exit::kInvalid, "this node is not in a cluster");
    if (test(cluster) || boot_time() >= end) return cluster;
    if (!pause_unless_stopped(kPoll)) quit(Exit::kInterrupted, "no longer waiting");
  }
}

void recover_alone(const Session& session) {
  const json answer = json::parse(must(session.client.admin(R"({"op": "recover"})")));
  const uint64_t opened = answer.at("opened");
  if (answer.at("lost_jobs") == true)
    print("Dropped the damaged list of jobs. Create them again.\n");
  print(opened == 0 ? "No partition is damaged.\n"
                    : fmt::format("Opened {} partitions without their damaged keys.\n", opened));
}

// A node that returns takes its address back, which writes off the member that had it meanwhile.
void refuse_to_displace_only_copies(const Session& session) {
  const Time end = boot_time() + kWaitForLoss;
  std::vector<std::string> absent;
  do {
    const json nodes = fetch_stats(session.client);
    const json cluster = newest_cluster(nodes);
    absent.clear();
    for (const json& member : cluster.at("members")) {
      const bool answers = std::any_of(nodes.begin(), nodes.end(), [&](const json& node) {
        return node.at("id") == member.at("id") && node.value("up", false);
      });
      if (!answers && member.at("partitions") > 0 && cluster.at("fewest_copies") == 0)
        absent.push_back(member.at("address"));
    }
    if (absent.empty()) return;
  } while (boot_time() < end && pause_unless_stopped(kPoll));
  quit(Exit::kUnavailable,
       "the nodes that are back could displace members that have the only copies of other keys: "
       "those last at {}. Start each on its segment with another --listen, or `leasehold forget` "
       "it, and try again",
       absl::StrJoin(absent, ", "));
}

}  // namespace

void recover(const Session& session, bool empty) {
  if (!empty && newest_cluster(fetch_stats(session.client)).is_null())
    return recover_alone(session);
  json cluster = await(session, kWaitForLoss, [](const json& each) {
    return to_recover(each) > 0 || each.at("partitions_unavailable") == 0;
  });
  if (cluster.at("epoch") == 0) quit(Exit::kUnavailable, "the cluster has no map yet");
  if (const uint64_t closed = to_recover(cluster); closed == 0) {
    print("No partition has lost its newest copies.\n");
  } else {
    if (cluster.at("nodes_to_recover") > 0) refuse_to_displace_only_copies(session);
    must(session.client.admin(json{{"op", "recover"}, {"empty", empty}}.dump()));
    cluster =
        await(session, kWaitForEditor, [](const json& each) { return to_recover(each) == 0; });
    if (to_recover(cluster) > 0) {
      quit(
          Exit::kUnavailable,
          "the order is recorded, but has not been carried out yet. Nodes that are back are merged "
          "once every other holder of their partitions is up, or has been replaced or forgotten");
    }
    print(fmt::format("Opened {} partitions {}, and counted them as lost.\n", closed,
                      empty ? "without their older copies" : "on their older copies"));
  }
  if (const std::string closed = describe_closed(cluster); !closed.empty()) {
    print(closed);
    quit(Exit::kUnavailable, "some partitions wait for nodes that are down");
  }
}

}  // namespace leasehold::cli
