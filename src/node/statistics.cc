#include "node/statistics.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>

namespace leasehold::node {
namespace {

constexpr size_t kListedClients = 32;
constexpr size_t kListedQueues = 64;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double cpu_seconds() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return seconds(std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec));
}

// The segment is mapped twice, so the kernel's figure for shared pages would count it twice.
uint64_t resident_bytes(int segment_file) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  struct stat status {};
  fstat(segment_file, &status);
  return (resident - shared) * sysconf(_SC_PAGESIZE) + status.st_blocks * 512;
}

template <const auto& Bounds>
nlohmann::json histogram(const cluster::Histogram<Bounds>& times) {
  nlohmann::json result{{"sum_seconds", times.total_seconds.load()}};
  for (const Duration bound : Bounds) result["bounds_seconds"].push_back(seconds(bound));
  for (const auto& count : times.counts) result["counts"].push_back(count.load());
  return result;
}

nlohmann::json clients(const cluster::Holders& holders) {
  nlohmann::json result = nlohmann::json::array();
  for (const auto& holder : holders.largest(kListedClients)) {
    result.push_back({{"name", printable(holder.name)},
                      {"connected", holder.connected},
                      {"leased_bytes", holder.leased_bytes},
                      {"grants", holder.grants},
                      {"releases", holder.releases}});
  }
  return result;
}

}  // namespace

nlohmann::json engine_statistics(cluster::Engine& engine, int segment_file) {
  store::Store& store = engine.replica.store();
  const Member& self = engine.replica.self();
  const store::Usage usage = store.usage();
  nlohmann::json result{
      {"id", fmt::format("{:016x}", self.id)},
      {"incarnation", fmt::format("{:016x}", self.incarnation)},
      {"address", self.address},
      {"version", LEASEHOLD_VERSION},
      {"up", true},
      {"ready", engine.replica.serving()},
      {"memory_bytes", store.capacity()},
      {"free_bytes", usage.free},
      {"evictable_bytes", usage.evictable},
      {"unread_bytes", usage.unread},
      {"leased_bytes", usage.leased},
      {"kept_bytes", usage.kept},
      {"writing_bytes", usage.writing},
      {"resident_bytes", resident_bytes(segment_file)},
      {"cpu_seconds", cpu_seconds()},
      {"room_waiters", engine.rooms.without_room()},
      {"key_waiters", engine.replica.watchers()},
      {"lease_ttl_seconds", seconds(store.options().timing.ttl)},
      {"max_clock_skew_seconds", seconds(store.options().timing.skew)},
      {"puts_refused", engine.puts_refused.load()},
      {"requests_shed", engine.replica.requests_shed.load()},
      {"damaged_releases", engine.reads.damaged_tokens()},
      {"protocol_errors", engine.protocol_errors.load()},
      {"clients", clients(engine.reads.holders)},
      {"release_to_free", histogram(engine.release_times)},
  };
  for (size_t i = 0; i < cluster::PhaseTimes::kNames.size(); ++i) {
    const auto& [call, phase] = cluster::PhaseTimes::kNames[i];
    result[fmt::format("{}_seconds", call)][phase] =
        histogram(engine.phase_times.of(static_cast<cluster::Phase>(i)));
  }
  store::Counters counters = store.counters();
  counters[store::kStaleReleases] += engine.reads.foreign_tokens();
  for (size_t i = 0; i < counters.size(); ++i)
    result[std::string(store::kCounterNames[i])] = counters[i];
  return result;
}

nlohmann::json job_statistics(cluster::Jobs& jobs) {
  nlohmann::json listed = nlohmann::json::array();
  for (const auto& [record, use, idle, overcommitted, counting, awaits_clients] :
       jobs.describe().jobs) {
    listed.push_back({{"name", printable(record.prefix)},
                      {"limit_bytes", record.limit},
                      {"share_bytes", use.share_bytes},
                      {"used_bytes", use.used_bytes},
                      {"evictable_bytes", use.evictable_bytes},
                      {"leased_bytes", use.leased_bytes},
                      {"kept_bytes", use.kept_bytes},
                      {"objects", use.objects},
                      {"connections", use.connections},
                      {"puts_refused", use.puts_refused},
                      {"waiting_puts", use.waiting_puts},
                      {"overcommitted", overcommitted}});
  }
  return listed;
}

nlohmann::json queue_statistics(queue::Service& service) {
  const auto by_name = service.stats();
  std::vector<std::pair<std::string, QueueStats>> queues(by_name.begin(), by_name.end());
  const auto items = [](const auto& queue) {
    const QueueStats& stats = queue.second;
    return stats.ready + stats.taken + stats.set_aside + stats.standbys + stats.unfinished;
  };
  std::ranges::stable_sort(queues, std::greater(), items);
  uint64_t total = 0;
  nlohmann::json listed = nlohmann::json::array();
  for (const auto& queue : queues) {
    total += items(queue);
    if (listed.size() == kListedQueues) continue;
    const auto& [name, stats] = queue;
    listed.push_back({{"name", printable(name)}, {"oldest_seconds", seconds(stats.oldest)}});
    for (const auto& [field, count] : QueueStats::counts()) listed.back()[field] = stats.*count;
  }
  return {{"queue_items", total},
          {"queue_receipts", service.receipts()},
          {"queues", std::move(listed)}};
}

nlohmann::json statistics_for_job(const nlohmann::json& all, const std::string& prefix) {
  const cluster::JobScope job{.prefix = printable(prefix)};
  nlohmann::json shown{{"clients", nlohmann::json::array()},
                       {"queues", nlohmann::json::array()},
                       {"jobs", nlohmann::json::array()}};
  for (const auto& [name, value] : all.items()) {
    if (value.is_primitive() || name.ends_with("_seconds") || name == "release_to_free" ||
        name == "cluster")
      shown[name] = value;
  }
  for (const nlohmann::json& queue : all["queues"]) {
    if (job.has_queue(queue["name"].get<std::string>())) shown["queues"].push_back(queue);
  }
  for (const nlohmann::json& each : all["jobs"]) {
    if (each["name"] == job.prefix) shown["jobs"].push_back(each);
  }
  return shown;
}

}  // namespace leasehold::node
