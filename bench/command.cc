#include "bench/command.h"

#include <sched.h>
#include <sys/resource.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <array>
#include <filesystem>
#include <fstream>

#include "base/key.h"
#include "base/random.h"
#include "bench/failure.h"
#include "bench/report.h"

namespace leasehold::bench {
namespace {

struct Workload {
  const char* name;
  Rows (*run)(const Settings&);
};

constexpr std::array kWorkloads = std::to_array<Workload>({
    {"demo", run_demo},
    {"relay", run_relay},
    {"queue", run_relay},
    {"sweep", run_sweep},
    {"squeeze", run_squeeze},
    {"hot", run_hot},
    {"drift", run_drift},
    {"weights", run_weights},
    {"census", run_census},
    {"get", run_get},
    {"large", run_large},
    {"holders", run_holders},
    {"sockets", run_sockets},
});

struct Request {
  bool json = false;
  std::string file;
  std::vector<std::string> reports;
  std::map<std::string, std::string> choices;
};

unsigned usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

// What the nodes may take: half of the memory, or of the free room in /dev/shm.
uint64_t room_for_nodes() {
  const uint64_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min<uint64_t>(memory, std::filesystem::space("/dev/shm").available) / 2;
}

void count_couriers(Settings& settings) {
  const uint64_t machines = std::ranges::count(settings.text("couriers"), ',') + 1;
  if (machines < 2 || settings.count("machine") >= machines || settings.number("start_at") == 0)
    give_up("couriers needs two machines or more, this one's `machine` among them, and start_at");
  if (settings.entries().contains("search") && settings.flag("search"))
    give_up("a search runs on one machine, so it cannot have couriers");
  settings.choose("machines", std::to_string(machines));
}

Settings settings_for(const std::string& workload, const Request& request) {
  Settings settings(workload);
  if (!request.file.empty()) settings.choose_from_file(request.file);
  for (const auto& [key, value] : request.choices) settings.choose(key, value);
  const bool starts_nodes = settings.text("address").empty();
  settings.shrink(usable_cores(),
                  starts_nodes ? room_for_nodes() / settings.positive("nodes") : UINT64_MAX);
  const bool has_couriers = !settings.text("couriers").empty();
  if (has_couriers) count_couriers(settings);
  // Machines that read each other's objects must agree on them, and a start is never used twice.
  const auto fresh = [&] {
    return has_couriers ? static_cast<uint32_t>(hash_bytes(settings.text("start_at")))
                        : random_value<uint32_t>();
  };
  if (settings.count("seed") == 0) settings.choose("seed", std::to_string(fresh()));
  if (settings.text("prefix").empty()) settings.choose("prefix", fmt::format("{:08x}/", fresh()));
  return settings;
}

// A wrong or failed answer fails the command. A lost one is a result: the store was too small.
void publish(const Request& request, const std::function<Report()>& produce) {
  try {
    const Report report = produce();
    fmt::print("{}", request.json ? report.json() : report.table());
    std::fflush(stdout);
    for (const Row& row : report.rows) {
      if (row.tally.count("wrong") + row.tally.count("failed") > 0) {
        give_up("{} answers were wrong, and {} failed (seed {})", row.tally.count("wrong"),
                row.tally.count("failed"), report.settings.text("seed"));
      }
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "leasehold bench: {}\n", error.what());
    throw CLI::RuntimeError(1);
  }
}

Report run(const Workload& workload, const Request& request) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const Settings settings = settings_for(workload.name, request);
  try {
    return {workload.name, settings, workload.run(settings)};
  } catch (const std::exception& error) {
    give_up("{} (seed {})", error.what(), settings.text("seed"));
  }
}

// Each setting becomes an option. The first line of the workload's file describes it.
void add_workload(CLI::App& bench, const Workload& workload,
                  const std::shared_ptr<Request>& request) {
  const std::string& file = workload_files().at(workload.name);
  CLI::App* command = bench.add_subcommand(workload.name, file.substr(2, file.find('\n') - 2));
  command->add_flag("--json", request->json, "Print every figure as JSON");
  command->add_option("--file", request->file, "A TOML file of settings")->check(CLI::ExistingFile);
  const Settings defaults(workload.name);
  for (const auto& [key, entry] : defaults.entries()) {
    const std::string option = "--" + CLI::detail::find_and_replace(key, "_", "-");
    const auto choose = [request, name = key](const std::string& value) {
      request->choices[name] = value;
    };
    CLI::Option* added = command->add_option_function<std::string>(option, choose, entry.help);
    added->type_name("")->default_str(key == "show" ? "" : CLI::detail::join(entry.values));
    added->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
  }
  command->callback(
      [request, &workload] { publish(*request, [&] { return run(workload, *request); }); });
}

}  // namespace

void add_command(CLI::App& app) {
  CLI::App* bench = app.add_subcommand("bench", "Run a benchmark workload")->require_subcommand(1);
  const auto request = std::make_shared<Request>();
  for (const Workload& workload : kWorkloads) add_workload(*bench, workload, request);

  CLI::App* merge = bench->add_subcommand("merge", "Add up the JSON reports of several machines");
  merge->add_option("reports", request->reports)->required();
  merge->add_flag("--json", request->json, "Print every figure as JSON");
  merge->callback(
      [request] { publish(*request, [&] { return Report::merge(request->reports); }); });
}

}  // namespace leasehold::bench
