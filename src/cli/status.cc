#include "cli/status.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/failure.h"

namespace leasehold::cli {
namespace {

using nlohmann::json;
using Row = std::vector<std::string>;

constexpr size_t kClientsShown = 5;

// The first column is aligned left, and the others right.
std::string table(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    text += fmt::format("{:<{}}", row[0], widths[0]);
    for (size_t i = 1; i < row.size(); ++i) text += fmt::format("  {:>{}}", row[i], widths[i]);
    text += '\n';
  }
  return text;
}

uint64_t number(const json& object, const char* field) { return object.value(field, uint64_t{0}); }
std::string address(const json& node) { return printable(node.value("address", "")); }

// The element of `list` whose `field` is the same as that of `wanted`, or an empty object.
json matching(const json& list, const json& wanted, const char* field) {
  const auto found = std::find_if(list.begin(), list.end(), [&](const json& each) {
    return each.contains(field) && wanted.contains(field) && each[field] == wanted[field];
  });
  return found == list.end() ? json::object() : *found;
}

std::string state_of(const json& node, const json& cluster) {
  if (!node.value("up", false)) return "down";
  if (!node.value("ready", false)) return "not ready";
  if (cluster.is_null()) return "up";
  const json member = matching(cluster.at("members"), node, "id");
  if (!member.value("draining", false)) return "up";
  return number(member, "partitions") == 0 ? "drained" : "draining";
}

std::string memory_table(const json& nodes, const json& cluster) {
  std::vector<Row> rows{{"NODE", "STATE", "OBJECTS", "MEMORY", "FREE", "EVICTABLE", "LEASED",
                         "OVERDUE", "KEPT", "WRITING"}};
  for (const json& node : nodes) {
    Row& row = rows.emplace_back(Row{address(node), state_of(node, cluster)});
    if (!node.value("up", false)) continue;
    row.push_back(std::to_string(number(node, "objects")));
    for (const char* field : {"memory_bytes", "free_bytes", "evictable_bytes", "leased_bytes",
                              "awaiting_expiry_bytes", "kept_bytes", "writing_bytes"}) {
      row.push_back(format_size(number(node, field)));
    }
  }
  return table(rows);
}

// What a node has done since an earlier fetch, or since it started.
class Activity {
 public:
  Activity(const json& node, const json& before)
      : now_(node), then_(matching(before, node, "incarnation")), as_rates_(!before.is_null()) {}

  uint64_t count(const char* field) const { return number(now_, field) - number(then_, field); }

  uint64_t shown(const char* field) const {
    if (!as_rates_) return count(field);
    const double seconds = now_.value("uptime_seconds", 0.0) - then_.value("uptime_seconds", 0.0);
    return seconds > 0 ? std::ceil(static_cast<double>(count(field)) / seconds) : 0;
  }

  std::string release_to_free_p99() const {
    const json& histogram = now_.at("release_to_free");
    auto counts = histogram.at("counts").get<std::vector<uint64_t>>();
    uint64_t total = 0;
    for (size_t i = 0; i < counts.size(); ++i) {
      if (!then_.empty()) counts[i] -= then_.at("release_to_free").at("counts")[i].get<uint64_t>();
      total += counts[i];
    }
    if (total == 0) return "-";
    const auto bounds = histogram.at("bounds_seconds").get<std::vector<double>>();
    size_t bucket = 0;
    for (uint64_t seen = counts[0]; seen * 100 < total * 99;) seen += counts[++bucket];
    const double bound = bounds[std::min(bucket, bounds.size() - 1)];
    return (bucket < bounds.size() ? "<" : ">") +
           format_duration(std::chrono::round<Duration>(std::chrono::duration<double>(bound)));
  }

 private:
  const json& now_;
  const json then_;
  const bool as_rates_;
};

std::string activity_table(const json& nodes, const json& before) {
  std::vector<Row> rows{{before.is_null() ? "SINCE START" : "PER SECOND", "PUT BYTES", "PUTS",
                         "REFUSED", "GRANTS", "MISSES", "EXPIRED", "STALE", "DUPLICATE", "EVICTED",
                         "UNREAD", "FREE P99"}};
  for (const json& node : nodes) {
    if (!node.value("up", false)) continue;
    const Activity activity(node, before);
    Row& row = rows.emplace_back(Row{address(node), format_size(activity.shown("put_bytes"))});
    for (const char* field :
         {"puts", "puts_refused", "grants", "misses", "expired_leases", "stale_releases",
          "duplicate_releases", "evictions", "evicted_unread"}) {
      row.push_back(std::to_string(activity.shown(field)));
    }
    row.push_back(activity.release_to_free_p99());
  }
  return table(rows);
}

// Says what holds the memory of each node that is turning puts away.
std::string refusals(const json& nodes, const json& before) {
  std::string text;
  for (const json& node : nodes) {
    const uint64_t refused = Activity(node, before).count("puts_refused");
    const uint64_t waiting = number(node, "room_waiters");
    if (!node.value("up", false) || refused + waiting == 0) continue;
    const auto share = [&node](const char* field) {
      return std::lround(100.0 * node.value(field, 0.0) / node.value("memory_bytes", 1.0));
    };
    text += fmt::format(
        "{}: {} puts refused, {} waiting. Memory is {}% leased ({}% overdue), {}% kept and {}% "
        "being written.\n",
        address(node), refused, waiting, share("leased_bytes"), share("awaiting_expiry_bytes"),
        share("kept_bytes"), share("writing_bytes"));
  }
  return text;
}

std::string holders_table(const json& nodes) {
  std::map<std::string, std::pair<int64_t, int64_t>> clients;  // Unreleased, and all grants.
  for (const json& node : nodes) {
    for (const json& client : node.value("clients", json::array())) {
      auto& [unreleased, grants] = clients[client.at("name").get<std::string>()];
      unreleased += client.at("grants").get<int64_t>() - client.at("releases").get<int64_t>();
      grants += client.at("grants").get<int64_t>();
    }
  }
  std::vector<std::pair<std::string, std::pair<int64_t, int64_t>>> worst(clients.begin(),
                                                                         clients.end());
  std::sort(worst.begin(), worst.end(), [](auto& a, auto& b) { return a.second > b.second; });
  std::vector<Row> rows{{"CLIENT", "UNRELEASED", "GRANTS"}};
  for (const auto& [name, counts] : worst) {
    if (counts.first <= 0 || rows.size() > kClientsShown) break;
    rows.push_back({name, std::to_string(counts.first), std::to_string(counts.second)});
  }
  return rows.size() > 1 ? table(rows) : "";
}

std::string cluster_summary(const json& nodes, const json& cluster, const json& before) {
  if (cluster.is_null()) return "";
  std::vector<Row> rows{{"MEMBER", "ID", "HOST", "STATE", "PARTITIONS",
                         before.is_null() ? "REPAIRED" : "REPAIRED/S"}};
  for (const json& member : cluster.at("members")) {
    const json node = matching(nodes, member, "id");
    rows.push_back({address(member), member.value("id", ""), printable(member.value("host", "")),
                    state_of(node, cluster), std::to_string(number(member, "partitions")),
                    format_size(Activity(node, before).shown("repair_bytes"))});
  }
  return table(rows) +
         fmt::format(
             "Map {}, {} of each object, etcd {}.\n"
             "Copies missing: {}. Partitions: {} repairing, {} with no room, {} unavailable, {} "
             "lost.\n",
             number(cluster, "epoch"),
             number(cluster, "copies") == 1 ? "1 copy"
                                            : fmt::format("{} copies", number(cluster, "copies")),
             cluster.value("etcd_reachable", false) ? "reachable" : "UNREACHABLE",
             number(cluster, "copies_missing"), number(cluster, "partitions_repairing"),
             number(cluster, "partitions_no_room"), number(cluster, "partitions_unavailable"),
             number(cluster, "lost_partitions"));
}

}  // namespace

json fetch_stats(const Client& client) {
  json nodes = json::array();
  for (const NodeStats& node : must(client.stats())) nodes.push_back(json::parse(node.json));
  return nodes;
}

json newest_cluster(const json& nodes) {
  json newest;
  const auto rank = [](const json& cluster) {
    return std::pair(number(cluster, "epoch"), cluster.value("editor", false));
  };
  for (const json& node : nodes) {
    if (!node.contains("cluster")) continue;
    if (newest.is_null() || rank(node["cluster"]) > rank(newest)) newest = node["cluster"];
  }
  return newest;
}

std::string describe_stats(const json& nodes, const json& before) {
  const json cluster = newest_cluster(nodes);
  std::string text;
  for (const std::string& part :
       {memory_table(nodes, cluster), activity_table(nodes, before), refusals(nodes, before),
        holders_table(nodes), cluster_summary(nodes, cluster, before)}) {
    if (!part.empty()) text += (text.empty() ? "" : "\n") + part;
  }
  return text;
}

}  // namespace leasehold::cli
