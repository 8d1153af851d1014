// What many objects and many idle connections cost one node, and how long it takes to come back.
#include "bench/failure.h"
#include "bench/leases.h"
#include "bench/single_gets.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr size_t kClientsPerProcess = 100;

// Grows the node to `count` objects, and times gets spread over all of them.
Tally grow_to(Stage& stage, const Objects& objects, ObjectId first, uint64_t stored,
              uint64_t count) {
  Tally loading = stage.load(objects, first + stored, count - stored);
  Tally tally = single_gets(stage, objects, first, count);
  tally.times["load_batch"] = loading.times["load_batch"];
  const Stats stats = stage.stats();
  const double each = 1 / stats.at("objects");
  const auto key_size = static_cast<double>(objects.key(first).size());
  tally.values["objects"] = stats.at("objects");
  tally.values["metadata_per_object_beyond_key"] = stats.at("metadata_bytes") * each - key_size;
  // This one also counts the rounding of payloads, and does not rest on the node's own sums.
  tally.values["overhead_per_object_beyond_key"] =
      (stats.at("resident_bytes") - stats.at("free_bytes") - stats.at("payload_bytes")) * each -
      key_size;
  return tally;
}

// Each client has read an object, so that it has every connection a reader needs, and then idles.
Tally idle_clients(Stage& stage, const Objects& objects, ObjectId id, size_t clients) {
  const Settings& settings = stage.settings();
  const size_t processes = (clients + kClientsPerProcess - 1) / kClientsPerProcess;
  const Barrier done(processes + 1);
  Stats before = stage.stats();
  Crew crew;
  crew.add(processes, [&](Worker& worker) {
    std::vector<Client> idle;
    for (size_t i = 0; i < share_of(clients, processes, worker.index); ++i) {
      const auto value = must(idle.emplace_back(open_client(settings)).get(objects.key(id)));
      if (!value || !objects.matches(id, as_bytes(*value))) ++worker.tally.counts["wrong"];
    }
    worker.start();
    done.wait();
  });
  crew.add(1, [&](Worker& worker) {
    const Client client = open_client(settings);
    const Time begin = wait_until(worker.start() + settings.time("warmup"));
    const Stats first = stats_of(client);
    const Time end = wait_until(begin + settings.time("duration"));
    const Stats last = stats_of(client);
    auto& values = worker.tally.values;
    values["connections"] = last.at("connections");
    values["bytes_per_client"] =
        (last.at("resident_bytes") - before["resident_bytes"]) / static_cast<double>(clients);
    values["idle_share_of_core"] =
        (last.at("cpu_seconds") - first.at("cpu_seconds")) / seconds(end - begin);
    done.wait();
  });
  return crew.run();
}

}  // namespace

Rows run_census(const Settings& settings) {
  Rows rows;
  // A fresh node each time, since memory that earlier connections gave back would hide the cost.
  for (const std::string& count : settings.list("connections")) {
    if (std::stoull(count) == 0) continue;
    Stage stage(settings.with("restart", "false"));
    const Objects objects = stage.objects();
    const ObjectId id = Stage::take_lanes(1);
    stage.load(objects, id, 1);
    rows.push_back({count + " clients", idle_clients(stage, objects, id, std::stoull(count))});
  }

  Stage stage(settings);
  const Objects objects = stage.objects();
  const ObjectId first = Stage::take_lanes(1);
  uint64_t stored = 0;
  for (const std::string& text : settings.list("objects")) {
    const uint64_t count = std::stoull(text);
    if (count <= stored) give_up("objects must be a rising list of counts");
    rows.push_back(
        {text + " objects", grow_to(stage, objects, first, std::exchange(stored, count), count)});
  }
  if (settings.flag("restart")) {
    const Time killed = boot_time();
    stage.crash_and_restart();
    const double outage = seconds(boot_time() - killed);
    Tally tally = single_gets(stage, objects, first, stored);
    tally.values["restart_seconds"] = outage;
    tally.values["objects"] = stage.stats().at("objects");
    rows.push_back({"restarted", std::move(tally)});
  }
  return rows;
}

}  // namespace leasehold::bench
