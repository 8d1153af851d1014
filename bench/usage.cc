#include "bench/usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/fd.h"

namespace leasehold::bench {
namespace {

using Words = std::vector<std::string>;

double microseconds(double ticks) {
  return ticks * 1e6 / static_cast<double>(sysconf(_SC_CLK_TCK));
}

Words words_of(const std::string& line) { return absl::StrSplit(line, ' ', absl::SkipEmpty()); }

// The processes or threads in a folder of /proc, which may vanish at any moment.
std::vector<pid_t> ids_in(const std::string& folder) {
  std::vector<pid_t> ids;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().string(), &id)) ids.push_back(id);
  }
  return ids;
}

double runnable_us_of(const std::string& thread) {
  double running = 0;
  double runnable = 0;
  std::ifstream(thread + "/schedstat") >> running >> runnable;
  return runnable / 1e3;
}

void add_threads(pid_t pid, Usage& sum) {
  for (const pid_t id : ids_in(fmt::format("/proc/{}/task", pid))) {
    const std::string thread = fmt::format("/proc/{}/task/{}", pid, id);
    sum.runnable_us += runnable_us_of(thread);
    std::ifstream status(thread + "/status");
    for (std::string line; std::getline(status, line);) {
      if (line.find("voluntary_ctxt_switches:") != std::string::npos)
        sum.switches += std::stod(line.substr(line.find(':') + 1));
    }
  }
}

double link_bytes() {
  constexpr size_t kSentColumn = 8;
  double sum = 0;
  std::ifstream file("/proc/net/dev");
  for (std::string line; std::getline(file, line);) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos && words_of(line)[0] != "lo:")
      sum += std::stod(words_of(line.substr(colon + 1)).at(kSentColumn));
  }
  return sum;
}

// These files have pairs of lines, one of names and one of values.
double network_counter(const char* path, const std::string& name) {
  std::ifstream file(path);
  for (std::string heading, values; std::getline(file, heading) && std::getline(file, values);) {
    const Words names = words_of(heading);
    const auto place = std::ranges::find(names, name);
    if (place != names.end()) return std::stod(words_of(values).at(place - names.begin()));
  }
  return 0;
}

}  // namespace

std::map<std::string, double> Usage::costs(const std::string& role) const {
  return {{role + "_cpu_us", cpu_us},
          {role + "_kernel_us", kernel_us},
          {role + "_runnable_us", runnable_us},
          {role + "_switches", switches}};
}

Usage own_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {
      .cpu_us = static_cast<double>(std::clock()),
      .kernel_us = static_cast<double>(usage.ru_stime.tv_sec * 1'000'000 + usage.ru_stime.tv_usec),
      .runnable_us = runnable_us_of("/proc/thread-self"),
      .switches = static_cast<double>(usage.ru_nvcsw + usage.ru_nivcsw)};
}

Usage usage_of(const std::vector<pid_t>& roots) {
  if (roots.empty()) return {};
  std::map<pid_t, Usage> each;
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : ids_in("/proc")) {
    std::string line;
    if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line)) continue;
    // proc(5) numbers the fields from 1, and the second is a name in parentheses.
    const Words fields = words_of(line.substr(line.rfind(')')));
    const auto field = [&](size_t number) { return std::stod(fields.at(number - 2)); };
    children.emplace(static_cast<pid_t>(field(4)), pid);
    each[pid] = {.cpu_us = microseconds(field(14) + field(15)),
                 .kernel_us = microseconds(field(15)),
                 .resident_bytes = field(24) * kPageSize};
  }
  Usage sum;
  for (std::vector<pid_t> left = roots; !left.empty();) {
    const auto process = each.extract(left.back());
    left.pop_back();
    if (!process) continue;
    sum.cpu_us += process.mapped().cpu_us;
    sum.resident_bytes += process.mapped().resident_bytes;
    sum.kernel_us += process.mapped().kernel_us;
    add_threads(process.key(), sum);
    for (auto [child, end] = children.equal_range(process.key()); child != end; ++child)
      left.push_back(child->second);
  }
  return sum;
}

std::map<std::string, double> machine_counters() {
  std::string line;
  std::getline(std::ifstream("/proc/stat"), line);
  const Words cpu = words_of(line);
  const auto time = [&](size_t column) { return microseconds(std::stod(cpu.at(column))); };
  return {{"tcp_segments", network_counter("/proc/net/snmp", "OutSegs")},
          {"tcp_messages", network_counter("/proc/net/netstat", "TCPOrigDataSent")},
          {"machine_busy_us", time(1) + time(2) + time(3) + time(6) + time(7)},
          {"machine_user_us", time(1) + time(2)},
          {"machine_interrupts_us", time(6) + time(7)},
          {"link_bytes", link_bytes()},
          {"machine_idle_us", time(4) + time(5)},
          {"machine_stolen_us", time(8)}};
}

}  // namespace leasehold::bench
