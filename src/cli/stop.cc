// Stops every node of a cluster, and waits until they have gone.
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cli/status.h"
#include "wire/socket.h"

namespace leasehold::cli {
namespace {

constexpr Duration kStopLimit = 30s;
constexpr Duration kStopPoll = 20ms;
constexpr Duration kKnockTime = 1s;

// A node speaks first. Silence proves nothing, since it may be paused or cut off.
bool has_gone(const std::string& address) {
  const Time deadline = boot_time() + kKnockTime;
  const Result<Fd> socket = wire::connect_tcp(address, deadline);
  std::byte first{};
  std::vector<Fd> none;
  const bool spoke = socket.ok() && wire::receive_all(*socket, {&first, 1}, deadline, none).ok();
  return !spoke && boot_time() < deadline;
}

}  // namespace

void stop_cluster(const Session& session, bool force) {
  std::vector<std::string> running;
  std::vector<std::string> would_lose;
  for (const nlohmann::json& node : fetch_stats(session.client)) {
    if (!node.value("up", false)) continue;
    running.push_back(node.at("address"));
    if (node.at("has_segment") == false && node.at("keeps_objects") == true)
      would_lose.push_back(running.back());
  }
  if (!would_lose.empty() && !force) {
    quit(Exit::kInvalid,
         "kept objects would be lost, since these nodes have no segment: {}. Restart them in turn "
         "with one, or give --force",
         absl::StrJoin(would_lose, ", "));
  }
  // The node that takes the order may be gone before it has answered.
  const Result<std::string> ordered = session.client.admin(R"({"op": "stop"})");
  if (!ordered.ok() && !std::ranges::all_of(running, has_gone)) quit(ordered.error());

  const Progress progress(session.quiet, "waiting for the nodes to stop");
  const Time deadline = boot_time() + kStopLimit;
  do {
    std::erase_if(running, has_gone);
    if (running.empty()) return;
    if (boot_time() > deadline) {
      quit(Exit::kUnavailable, "these nodes have yet to hear of the stop from etcd: {}",
           absl::StrJoin(running, ", "));
    }
  } while (pause_unless_stopped(kStopPoll));
  quit(Exit::kInterrupted, "no longer waiting; the stop goes on");
}

}  // namespace leasehold::cli
