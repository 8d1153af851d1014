#include "cli/status.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/key.h"
#include "base/units.h"
#include "cli/failure.h"

namespace leasehold::cli {
namespace {

using nlohmann::json;
using Row = std::vector<std::string>;

constexpr size_t kClientsShown = 5;
constexpr size_t kQueuesShown = 8;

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
bool is_up(const json& node) { return node.value("up", false); }
std::string address(const json& node) { return printable(node.value("address", "")); }

// The element of `list` whose `field` is the same as that of `wanted`, or an empty object.
const json& matching(const json& list, const json& wanted, const char* field) {
  static const json kNone = json::object();
  const auto found = std::find_if(list.begin(), list.end(), [&](const json& each) {
    return each.contains(field) && wanted.contains(field) && each[field] == wanted[field];
  });
  return found == list.end() ? kNone : *found;
}

std::string describe_slow(const json& cluster) {
  std::string text;
  for (const json& member : cluster.at("members")) {
    const std::string stage = member.value("slow", "");
    if (stage.empty()) continue;
    text +=
        fmt::format("{} was far slower than its peers, and writes waited {:.0f} ms for it. {}.\n",
                    address(member), 1000 * member.value("slow_lag_seconds", 0.0),
                    stage == "demoted" ? "It heads nothing for now"
                    : stage == "out"   ? "It is left out for now"
                                       : "It keeps its part, since others are as slow");
  }
  return text;
}

std::string state_of(const json& node, const json& cluster) {
  if (!is_up(node)) return "down";
  const json member =
      cluster.is_null() ? json::object() : matching(cluster.at("members"), node, "id");
  const std::string slow = member.value("slow", "");
  if (slow == "out") return "too slow";
  if (!node.value("ready", false)) return "not ready";
  if (!member.value("draining", false)) return slow == "demoted" ? "slow" : "up";
  return number(member, "partitions") == 0 ? "drained" : "draining";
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
    const auto time = std::chrono::round<Duration>(std::chrono::duration<double>(bound));
    return fmt::format("{}{}", bucket < bounds.size() ? '<' : '>', format_duration(time));
  }

 private:
  const json& now_;
  const json& then_;
  const bool as_rates_;
};

struct Column {
  const char* title;
  const char* field;
};

// One cell for each column, summed over `nodes`. `read` gives a node's figure.
template <typename Read>
Row sums(Row row, std::span<const Column> columns, const json& nodes, Read read) {
  for (const auto& [title, field] : columns) {
    uint64_t sum = 0;
    for (const json& node : nodes) sum += read(node, field);
    row.push_back(std::string_view(field).ends_with("_bytes") ? format_size(sum)
                                                              : std::to_string(sum));
  }
  return row;
}

Row titles(Row row, std::span<const Column> columns) {
  for (const Column& column : columns) row.emplace_back(column.title);
  return row;
}

std::string memory_table(const json& shown, const json& nodes, const json& cluster) {
  static constexpr Column kColumns[] = {
      {"OBJECTS", "objects"},     {"MEMORY", "memory_bytes"},
      {"FREE", "free_bytes"},     {"EVICTABLE", "evictable_bytes"},
      {"LEASED", "leased_bytes"}, {"OVERDUE", "awaiting_expiry_bytes"},
      {"KEPT", "kept_bytes"},     {"WRITING", "writing_bytes"}};
  std::vector<Row> rows{titles({"NODE", "STATE"}, kColumns)};
  for (const json& node : shown) {
    const Row start{address(node), state_of(node, cluster)};
    rows.push_back(is_up(node) ? sums(start, kColumns, json::array({node}), number) : start);
  }
  if (nodes.size() > 1) {
    const auto up = std::count_if(nodes.begin(), nodes.end(), is_up);
    rows.push_back(sums({fmt::format("all {}", nodes.size()), fmt::format("{} up", up)}, kColumns,
                        nodes, number));
  }
  return table(rows);
}

std::string activity_table(const json& shown, const json& nodes, const json& before) {
  static constexpr Column kColumns[] = {
      {"PUT BYTES", "put_bytes"},  {"PUTS", "puts"},
      {"REFUSED", "puts_refused"}, {"GRANTS", "grants"},
      {"MISSES", "misses"},        {"EXPIRED", "expired_leases"},
      {"STALE", "stale_releases"}, {"DUPLICATE", "duplicate_releases"},
      {"EVICTED", "evictions"},    {"UNREAD", "evicted_unread"}};
  const auto read = [&before](const json& node, const char* field) {
    return Activity(node, before).shown(field);
  };
  std::vector<Row> rows{titles({before.is_null() ? "SINCE START" : "PER SECOND"}, kColumns)};
  rows[0].emplace_back("FREE P99");
  for (const json& node : shown) {
    if (!is_up(node)) continue;
    rows.push_back(sums({address(node)}, kColumns, json::array({node}), read));
    rows.back().push_back(Activity(node, before).release_to_free_p99());
  }
  if (nodes.size() > 1) {
    rows.push_back(sums({fmt::format("all {}", nodes.size())}, kColumns, nodes, read));
  }
  return table(rows);
}

// The nodes most in need of attention: those not serving, then those refusing, then the fullest.
json most_troubled(json nodes, const json& before, size_t limit) {
  if (nodes.size() <= limit) return nodes;
  const auto health = [&before](const json& node) {
    const double room = node.value("free_bytes", 0.0) + node.value("evictable_bytes", 0.0);
    return std::tuple(node.value("ready", false), Activity(node, before).count("puts_refused") == 0,
                      room / node.value("memory_bytes", 1.0));
  };
  auto& list = nodes.get_ref<json::array_t&>();
  std::stable_sort(list.begin(), list.end(),
                   [&](const json& a, const json& b) { return health(a) < health(b); });
  list.resize(limit);
  return nodes;
}

// Says what holds the memory of each node that is turning puts away.
std::string refusals(const json& nodes, const json& before) {
  std::string text;
  for (const json& node : nodes) {
    const uint64_t refused = Activity(node, before).count("puts_refused");
    const uint64_t waiting = number(node, "room_waiters");
    if (!is_up(node) || refused + waiting == 0) continue;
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
  struct Holder {
    uint64_t leased = 0;
    uint64_t grants = 0;
    bool connected = false;
  };
  std::map<std::string, Holder> clients;
  for (const json& node : nodes) {
    for (const json& client : node.value("clients", json::array())) {
      Holder& holder = clients[client.at("name").get<std::string>()];
      holder.leased += number(client, "leased_bytes");
      holder.grants += number(client, "grants");
      holder.connected |= client.value("connected", false);
    }
  }
  std::vector<std::pair<std::string, Holder>> worst(clients.begin(), clients.end());
  std::stable_sort(worst.begin(), worst.end(),
                   [](auto& a, auto& b) { return a.second.leased > b.second.leased; });
  std::vector<Row> rows{{"CLIENT", "STATE", "LEASED", "GRANTS"}};
  for (const auto& [name, holder] : worst) {
    if (holder.leased == 0 || rows.size() > kClientsShown) break;
    rows.push_back({name, holder.connected ? "connected" : "gone", format_size(holder.leased),
                    std::to_string(holder.grants)});
  }
  return rows.size() > 1 ? table(rows) : "";
}

// The deepest queues. Each node has a part of each.
std::string queues_table(const json& nodes) {
  static constexpr Column kColumns[] = {{"READY", "ready"},         {"TAKEN", "taken"},
                                        {"SET ASIDE", "set_aside"}, {"TAKERS", "takers"},
                                        {"DONE", "done"},           {"REDELIVERED", "redelivered"},
                                        {"DROPPED", "dropped"},     {"EXPIRED", "expired"}};
  std::map<std::string, json> parts;
  for (const json& node : nodes) {
    for (const json& queue : node.value("queues", json::array()))
      parts[queue.at("name").get<std::string>()].push_back(queue);
  }
  std::multimap<uint64_t, Row, std::greater<>> by_size;
  for (const auto& [name, queue] : parts) {
    uint64_t bytes = 0;
    double oldest = 0;
    for (const json& part : queue) {
      bytes += number(part, "bytes");
      oldest = std::max(oldest, part.value("oldest_seconds", 0.0));
    }
    const Row start{name, format_size(bytes), fmt::format("{:.1f}s", oldest)};
    by_size.emplace(bytes, sums(start, kColumns, queue, number));
  }
  std::vector<Row> rows{titles({"QUEUE", "BYTES", "OLDEST"}, kColumns)};
  for (const auto& [bytes, row] : by_size) {
    if (rows.size() <= kQueuesShown) rows.push_back(row);
  }
  return rows.size() > 1 ? table(rows) : "";
}

std::string rack_summary(const json& cluster) {
  const uint64_t racks = number(cluster, "racks");
  const uint64_t exposed = number(cluster, "partitions_in_one_rack");
  if (exposed == 0 && racks == 0) return "";
  if (exposed == 0) {
    return fmt::format("Racks: {}. Any one of them may be lost{}.\n", racks,
                       number(cluster, "copies_missing") > 0 ? " once no copy is missing" : "");
  }
  const char* why = "their copies have yet to be repaired or moved apart";
  if (racks == 0) why = "some nodes have no --rack";
  if (racks == 1) why = "all nodes are in one rack";
  if (number(cluster, "copies") == 1) why = "there is one copy";
  return fmt::format("NOT SAFE from the loss of a rack: {} partitions, since {}.\n", exposed, why);
}

std::string place_of(const json& member) {
  const std::string rack = member.value("rack", "");
  return printable((rack.empty() ? "" : rack + "/") + member.value("host", ""));
}

std::string state_of_etcd(const json& nodes, const json& cluster) {
  const auto lacks_it = [](const json& node) {
    return node.contains("cluster") && !node["cluster"].value("etcd_reachable", false);
  };
  const auto count = std::count_if(nodes.begin(), nodes.end(), lacks_it);
  if (!cluster.value("etcd_reachable", false)) return "UNREACHABLE";
  return count == 0 ? "reachable" : fmt::format("UNREACHABLE from {} of the nodes", count);
}

std::string describe_singles(const json& cluster) {
  if (number(cluster, "single_partitions") == 0) return "";
  std::string text = fmt::format(
      "Single partitions, for values with one copy: {} unavailable, {} lost.\n",
      number(cluster, "single_partitions_unavailable"), number(cluster, "lost_single_partitions"));
  for (const json& node : cluster.value("absent_nodes", json::array())) {
    text += fmt::format("Node {} may still bring back the values of {}; start it, or forget it.\n",
                        printable(node.value("id", "")), number(node, "single_partitions"));
  }
  return text;
}

std::string cluster_summary(const json& shown, const json& cluster, const json& before) {
  if (cluster.is_null()) return "";
  std::vector<Row> rows{{"MEMBER", "ID", "HOST", "STATE", "PARTITIONS",
                         before.is_null() ? "REPAIRED" : "REPAIRED/S"}};
  for (const json& member : cluster.at("members")) {
    const json& node = matching(shown, member, "id");
    if (node.empty()) continue;
    rows.push_back({address(member), member.value("id", ""), place_of(member),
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
             state_of_etcd(shown, cluster), number(cluster, "copies_missing"),
             number(cluster, "partitions_repairing"), number(cluster, "partitions_no_room"),
             number(cluster, "partitions_unavailable"), number(cluster, "lost_partitions")) +
         describe_singles(cluster) + rack_summary(cluster) + describe_slow(cluster) +
         describe_closed(cluster);
}

// The node may have noticed some of them already, so these are bounds.
void discount_silent(json& cluster, const json& nodes) {
  uint64_t members = 0;
  uint64_t copies = 0;
  for (const json& member : cluster.at("members")) {
    if (!is_up(member) || is_up(matching(nodes, member, "id"))) continue;
    const uint64_t ordinary = number(member, "partitions") - number(member, "single_partitions");
    members += ordinary > 0 ? 1 : 0;
    copies += ordinary;
  }
  const auto raise = [&](const char* field, uint64_t least) {
    cluster[field] = std::max(number(cluster, field), least);
  };
  raise("copies_missing", copies);
  if (number(cluster, "racks") > 0)
    raise("partitions_in_one_rack", std::min<uint64_t>(copies, kPartitions));
  const uint64_t fewest = number(cluster, "fewest_copies");
  cluster["fewest_copies"] = fewest - std::min(fewest, members);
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
    if (!node.contains("cluster") || !node["cluster"].contains("members")) continue;
    if (newest.is_null() || rank(node["cluster"]) > rank(newest)) newest = node["cluster"];
  }
  if (!newest.is_null()) discount_silent(newest, nodes);
  return newest;
}

std::string describe_closed(const json& cluster) {
  constexpr size_t kMostNamed = 8;
  std::string absent;
  size_t count = 0;
  for (const json& member : cluster.at("members")) {
    if (number(member, "partitions_waiting") > 0 && ++count <= kMostNamed)
      absent += (absent.empty() ? "" : ", ") + address(member);
  }
  if (count > kMostNamed) absent += fmt::format(" and {} more", count - kMostNamed);
  std::string text;
  if (count > 0) {
    text = fmt::format(
        "Older keys wait for {}. Start each, or `leasehold forget` one that is gone for good.\n",
        absent);
  }
  const uint64_t lost = number(cluster, "partitions_to_recover");
  if (const uint64_t nodes = number(cluster, "nodes_to_recover"); lost > 0 && nodes > 0) {
    text += fmt::format(
        "{} nodes that were replaced are back with copies of lost partitions, and wait to join. "
        "`leasehold recover`\nmerges those, so keys may go back in time. `leasehold recover "
        "--empty` erases them. That settles {} partitions.\n",
        nodes, lost);
  } else if (lost > 0) {
    text += fmt::format(
        "{} partitions have lost their newest copies, and are closed. `leasehold recover` opens "
        "them on their\nolder copies, where keys may go back in time. `leasehold recover --empty` "
        "erases those.\n",
        lost);
  }
  return text;
}

std::string describe_jobs(const std::vector<JobInfo>& jobs) {
  if (jobs.empty()) return "";
  std::vector<Row> rows{{"JOB", "STATE", "LIMIT", "USED", "EVICTABLE", "LEASED", "KEPT", "OBJECTS",
                         "CONNECTIONS", "REFUSED", "WAITING", "IDLE TTL"}};
  for (const JobInfo& job : jobs) {
    const JobOptions& options = job.options;
    rows.push_back({printable(job.prefix),
                    job.removing        ? "removing"
                    : job.overcommitted ? "overcommitted"
                                        : "open",
                    format_size(options.limit), format_size(job.used_bytes),
                    format_size(job.evictable_bytes), format_size(job.leased_bytes),
                    format_size(job.kept_bytes), std::to_string(job.objects),
                    std::to_string(job.connections), std::to_string(job.puts_refused),
                    std::to_string(job.waiting_puts),
                    options.idle_ttl > Duration(0) ? format_duration(options.idle_ttl) : "-"});
  }
  if (std::ranges::none_of(jobs, &JobInfo::overcommitted)) return table(rows);
  return table(rows) +
         "The limits add up to over 90% of memory. An overcommitted job may fill a node, and "
         "others "
         "may evict\nits objects.\n";
}

std::string describe_stats(const json& nodes, const json& before, size_t max_nodes) {
  const json cluster = newest_cluster(nodes);
  const json shown = most_troubled(nodes, before, max_nodes);
  std::string text;
  for (const std::string& part :
       {memory_table(shown, nodes, cluster), activity_table(shown, nodes, before),
        refusals(shown, before), holders_table(nodes), queues_table(nodes),
        cluster_summary(shown, cluster, before)}) {
    if (!part.empty()) text += (text.empty() ? "" : "\n") + part;
  }
  return text;
}

}  // namespace leasehold::cli
