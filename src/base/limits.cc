#include "base/limits.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>
#include <vector>

#include "base/units.h"

namespace leasehold {
namespace {

using std::filesystem::path;

// The folders of this process's groups for a controller, and of all above them.
std::vector<path> groups(const path& root, const std::string& controller) {
  std::vector<path> folders;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const bool unified = fields[1].empty();
    if (!unified && ("," + fields[1] + ",").find("," + controller + ",") == std::string::npos)
      continue;
    folders.push_back(root / "sys/fs/cgroup" / (unified ? "" : controller));
    for (const path& part : path(fields[2]).relative_path())
      folders.push_back(folders.back() / part);
  }
  return folders;
}

// 0 for a file that is missing, or says "max" or -1.
uint64_t number_in(const path& file, int place = 0) {
  std::ifstream stream(file);
  int64_t number = 0;
  for (int i = 0; i <= place; ++i) stream >> number;
  return stream ? std::max<int64_t>(number, 0) : 0;
}

// Lines of a name and a number.
std::map<std::string, uint64_t> table_in(const path& file) {
  std::map<std::string, uint64_t> table;
  std::ifstream stream(file);
  for (std::string line, name; std::getline(stream, line);) {
    std::istringstream fields(line);
    if (fields >> name) fields >> table[name];
  }
  return table;
}

}  // namespace

unsigned Limits::cores() const {
  cpu_set_t allowed{};
  uint64_t cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  const auto obey = [&](uint64_t quota, uint64_t period) {
    if (quota > 0 && period > 0) cores = std::min(cores, divide_up(quota, period));
  };
  for (const path& group : groups(root_, "cpu")) {
    obey(number_in(group / "cpu.max"), number_in(group / "cpu.max", 1));
    obey(number_in(group / "cpu.cfs_quota_us"), number_in(group / "cpu.cfs_period_us"));
  }
  return cores;
}

MemoryRoom Limits::memory() const {
  MemoryRoom room;
  const auto obey = [&](uint64_t limit, uint64_t used, const std::string& name) {
    const uint64_t left = limit - std::min(limit, used);
    if (limit > 0 && left < room.bytes)
      room = {left, fmt::format("{} of {}", name, format_size(limit))};
  };
  auto machine = table_in(root_ / "proc/meminfo");
  obey((machine["MemTotal:"] + machine["SwapFree:"]) * kKiB,
       (machine["AnonPages:"] + machine["Shmem:"]) * kKiB, "the machine's memory");
  for (const path& group : groups(root_, "memory")) {
    auto used = table_in(group / "memory.stat");
    const std::string name = "the container's or job's (cgroup) memory limit";
    obey(number_in(group / "memory.max"), used["anon"] + used["shmem"], name);
    obey(number_in(group / "memory.limit_in_bytes"), used["total_rss"] + used["total_shmem"], name);
  }
  return room;
}

}  // namespace leasehold
