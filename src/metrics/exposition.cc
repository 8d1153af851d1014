#include "metrics/exposition.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <nlohmann/json.hpp>
#include <span>

#include "base/units.h"

namespace leasehold::metrics {
namespace {

using nlohmann::json;
using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

// A field of the statistics. Its metric is leasehold_FIELD, with _total added for a counter.
struct Figure {
  const char* field;
  const char* help;
};

constexpr Figure kGauges[] = {
    {"ready", "1 while the node answers clients."},
    {"uptime_seconds", "Time since the process started."},
    {"memory_bytes", "Room for object bytes."},
    {"payload_bytes", "Sizes of all objects that hold memory."},
    {"free_bytes", "Memory that holds nothing."},
    {"evictable_bytes", "Memory that a put may take at once."},
    {"unread_bytes", "The part of evictable memory that was never read."},
    {"leased_bytes", "Memory under a lease."},
    {"awaiting_expiry_bytes", "The part of leased memory last granted over a second ago."},
    {"kept_bytes", "Memory held by keep or reads."},
    {"writing_bytes", "Memory reserved for puts under way."},
    {"metadata_bytes", "Memory used by the index and object table."},
    {"resident_bytes", "Resident memory of the process."},
    {"objects", "Objects stored."},
    {"mirror_objects", "The part of objects that are mirrors of other hosts' objects."},
    {"mirror_bytes", "The part of payload that is mirrors."},
    {"sealed_windows", "Lease windows that take no more grants and still have holders."},
    {"room_waiters", "Puts that wait for room."},
    {"key_waiters", "Gets waiting for a key."},
    {"queue_items", "Items of work queues in the partitions that this node heads."},
    {"queue_receipts", "Objects that only stand under the key of a queue item that is done."},
    {"connections", "Open connections."},
    {"lease_ttl_seconds", "How long an unreleased lease lasts."},
    {"max_clock_skew_seconds", "The configured bound on clock skew."},
    {"has_segment", "1 if the objects outlast the process."},
    {"keeps_objects", "1 while some object cannot be evicted."},
    {"recovered_objects", "Objects found in the segment at start."},
    {"recovery_seconds", "Time taken to find them."},
};

constexpr Figure kCounters[] = {
    {"cpu_seconds", "Processor time used."},
    {"puts", "Objects stored."},
    {"put_bytes", "Bytes stored."},
    {"puts_refused", "Puts refused for lack of room."},
    {"grants", "Leases granted."},
    {"misses", "Lookups of absent keys."},
    {"renewals", "Leases renewed."},
    {"releases", "Leases released."},
    {"stale_releases", "Releases that came after their lease had ended."},
    {"duplicate_releases", "Releases of a lease that was already released."},
    {"damaged_releases", "Releases whose token failed its check."},
    {"expired_leases", "Leases that ended without a release."},
    {"sealed_pool_overflows", "Windows kept open because no sealed record was free."},
    {"evictions", "Objects evicted."},
    {"evicted_bytes", "Bytes evicted."},
    {"evicted_unread", "Objects evicted before their first read."},
    {"eviction_candidates", "Objects that the evictor examined."},
    {"removes", "Objects removed."},
    {"consumed", "Objects freed by the last of their reads."},
    {"ttl_expired", "Objects removed by their ttl."},
    {"fetched_bytes", "Bytes read over TCP."},
    {"requests_shed", "Requests that were not served, since they could not meet their deadline."},
    {"protocol_errors", "Connections closed for a malformed message."},
    {"damaged_values", "Values that no node had intact, and shards found damaged at the start."},
    {"repair_objects", "Objects copied by repair."},
    {"repair_bytes", "Bytes copied by repair."},
};

constexpr Figure kPhaseHistograms[] = {
    {"put_seconds", "Waits for a limit or for room, and a sample of the other phases of puts."},
    {"get_seconds", "Waits for a key or for items, and a sample of the other phases of gets."},
};

constexpr Figure kClusterGauges[] = {
    {"epoch", "The number of the partition map that this node has."},
    {"copies", "Copies wanted of each partition."},
    {"groups", "1 if keys are grouped by their tag."},
    {"caught_up", "1 once this node has caught up since its start."},
    {"stalling", "1 while this node gets to run less than half of the time."},
    {"editor", "1 on the node that edits the map."},
    {"etcd_reachable", "1 while this node reads etcd, and renews its lease there."},
    {"copies_missing", "Copies of partitions that are wanted and not in sync."},
    {"racks", "Racks that the members are in. 0 until each names its own."},
    {"fewest_copies", "Complete copies that are up, of the partition that has fewest."},
    {"nodes_demoted", "Nodes that head nothing, since they were far slower than the rest."},
    {"nodes_out_as_slow", "Nodes that are left out, since writes waited for them even so."},
    {"nodes_to_recover", "Replaced nodes that wait to join with their old segments."},
    {"stop_refused_in", "The epoch of the last stop that this node did not obey, or 0."},
    {"partitions_in_one_rack", "Partitions that the loss of one rack could lose, with --rack."},
    {"partitions_repairing", "Partitions being copied to a node."},
    {"partitions_no_room", "Partitions whose repair has no room."},
    {"partitions_unavailable", "Partitions whose older keys wait for a node, or for recover."},
    {"partitions_to_recover", "Partitions that have only older copies, and wait for recover."},
    {"single_partitions", "Partitions for values with one copy. 0 until the first is put."},
    {"single_partitions_unavailable", "Those of them whose values wait for a node."},
    {"single_partitions_absent", "Those that go on without values which a node may bring back."},
};

constexpr Figure kClusterCounters[] = {
    {"lost_partitions", "Times that a partition's old keys were declared lost."},
    {"lost_single_partitions", "Times that a partition of values with one copy was given up."},
};

constexpr Figure kClientGauges[] = {
    {"leased_bytes", "Bytes under the live leases of each of the clients that hold the most."},
};

constexpr Figure kClientCounters[] = {
    {"grants", "Leases granted to each of those clients."},
    {"releases", "Leases released by each of those clients."},
};

constexpr Figure kJobGauges[] = {
    {"limit_bytes", "The job's limit, for the whole cluster."},
    {"share_bytes", "What the job may hold on this node."},
    {"used_bytes", "What counts against that share."},
    {"evictable_bytes", "The part of that which its own puts may evict."},
    {"leased_bytes", "The part of that which is under a lease."},
    {"kept_bytes", "The part of that which is held by keep or reads."},
    {"objects", "Objects that hold those bytes."},
    {"connections", "Connections of clients that have the job's secret."},
    {"waiting_puts", "Puts that wait for the job to free room."},
    {"overcommitted", "1 if the share does not fit beside those of smaller jobs."},
};

constexpr Figure kJobCounters[] = {
    {"puts_refused", "Puts refused at the job's share."},
};

constexpr Figure kQueueGauges[] = {
    {"ready", "Items that wait for a taker."},
    {"taken", "Items under a lease."},
    {"set_aside", "Items that were delivered too often without being done."},
    {"standbys", "Items put during a fault, and still on their way to their partition."},
    {"unfinished", "Items that lack some of their parts."},
    {"bytes", "Sizes of the queue's items."},
    {"reserved", "Items that have a place, and are not finished yet."},
    {"takers", "Takers that wait on this node."},
    {"oldest_seconds", "The age of the oldest ready item."},
};

constexpr Figure kQueueCounters[] = {
    {"repeated", "Puts of parts that did nothing, since their item had them or had ended."},
    {"delivered", "Items given to takers."},
    {"redelivered", "The part of those that had been delivered before, or may have been."},
    {"done", "Items freed by their takers."},
    {"dropped", "Items dropped for being below a taker's min_step."},
    {"expired", "Items gone by their ttl or by a remove."},
};

ClientMetric sample(const json& value, std::vector<ClientMetric::Label> labels = {}) {
  ClientMetric metric;
  metric.label = std::move(labels);
  metric.gauge.value = value.is_boolean() ? (value == true ? 1 : 0) : value.get<double>();
  metric.counter.value = metric.gauge.value;
  return metric;
}

class Families {
 public:
  MetricFamily& add(const std::string& name, const char* help, MetricType type) {
    const char* suffix = type == MetricType::Counter ? "_total" : "";
    return all_.emplace_back(MetricFamily{"leasehold_" + name + suffix, help, type, {}});
  }

  void add_all(const std::string& prefix, std::span<const Figure> figures, MetricType type,
               const json& source) {
    for (const Figure& figure : figures) {
      if (!source.contains(figure.field)) continue;
      add(prefix + figure.field, figure.help, type).metric = {sample(source[figure.field])};
    }
  }

  // A series for each of `sources`, labelled with its name. Prometheus has a `job` label of its
  // own.
  void add_each(const std::string& kind, std::span<const Figure> figures, MetricType type,
                const json& sources) {
    const std::string label = kind == "job" ? "prefix" : kind;
    for (const Figure& figure : figures) {
      MetricFamily& family = add(kind + "_" + figure.field, figure.help, type);
      for (const json& source : sources)
        family.metric.push_back(sample(source.at(figure.field), {{label, source.at("name")}}));
    }
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(all_); }

 private:
  std::vector<MetricFamily> all_;
};

ClientMetric histogram(const json& source) {
  ClientMetric metric;
  const json& bounds = source.at("bounds_seconds");
  const json& counts = source.at("counts");
  for (size_t i = 0; i < counts.size(); ++i) {
    metric.histogram.sample_count += counts[i].get<uint64_t>();
    metric.histogram.bucket.push_back(
        {metric.histogram.sample_count,
         i < bounds.size() ? bounds[i].get<double>() : std::numeric_limits<double>::infinity()});
  }
  metric.histogram.sample_sum = source.at("sum_seconds").get<double>();
  return metric;
}

// Counts by state, since a series for each member on each node would grow as their square.
void add_members(Families& families, const json& members) {
  std::map<std::string, int> counts{{"up", 0}, {"draining", 0}, {"down", 0}};
  for (const json& member : members) {
    ++counts[member.at("draining") == true ? "draining" : member.at("up") == true ? "up" : "down"];
  }
  MetricFamily& family = families.add("cluster_members", "Members by state.", MetricType::Gauge);
  for (const auto& [state, count] : counts) {
    family.metric.push_back(sample(count, {{"state", state}}));
  }
}

}  // namespace

std::string exposition(const json& stats) {
  Families families;
  std::vector<ClientMetric::Label> identity;
  for (const char* field : {"id", "incarnation", "address", "version"}) {
    identity.push_back({field, printable(stats.value(field, ""))});
  }
  families.add("info", "Names this node.", MetricType::Gauge).metric = {sample(1, identity)};
  families.add_all("", kGauges, MetricType::Gauge, stats);
  families.add_all("", kCounters, MetricType::Counter, stats);
  families
      .add("release_to_free_seconds", "From a release's arrival until its memory can be reused.",
           MetricType::Histogram)
      .metric = {histogram(stats.at("release_to_free"))};
  for (const Figure& figure : kPhaseHistograms) {
    MetricFamily& family = families.add(figure.field, figure.help, MetricType::Histogram);
    for (const auto& [phase, times] : stats.at(figure.field).items())
      family.metric.emplace_back(histogram(times)).label = {{"phase", phase}};
  }
  families.add_each("client", kClientGauges, MetricType::Gauge, stats.at("clients"));
  families.add_each("client", kClientCounters, MetricType::Counter, stats.at("clients"));
  const json queues = stats.value("queues", json::array());
  families.add_each("queue", kQueueGauges, MetricType::Gauge, queues);
  families.add_each("queue", kQueueCounters, MetricType::Counter, queues);
  const json jobs = stats.value("jobs", json::array());
  families.add_each("job", kJobGauges, MetricType::Gauge, jobs);
  families.add_each("job", kJobCounters, MetricType::Counter, jobs);
  if (stats.contains("cluster")) {
    const json& cluster = stats["cluster"];
    families.add_all("cluster_", kClusterGauges, MetricType::Gauge, cluster);
    // Without a map, a 0 would look like a count that later rises.
    if (cluster.at("epoch") != 0)
      families.add_all("cluster_", kClusterCounters, MetricType::Counter, cluster);
    add_members(families, cluster.at("members"));
    const size_t absent = cluster.value("absent_nodes", json::array()).size();
    families.add("cluster_absent_nodes", "Nodes that may bring values back.", MetricType::Gauge)
        .metric.push_back(sample(static_cast<double>(absent), {}));
  }
  return families.text();
}

}  // namespace leasehold::metrics
