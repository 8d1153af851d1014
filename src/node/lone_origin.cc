#include "node/lone_origin.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "base/fd.h"
#include "base/machine_clock.h"

namespace leasehold::node {
namespace {

using Lead = std::atomic<int64_t>;

// Other users may write to the folder.
Mapping map_lead(const std::string& folder) {
  std::string boot;
  if (folder.empty() || !(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot)) return nullptr;
  const std::string path = fmt::format("{}/.leasehold-clock-{}-{}", folder, geteuid(), boot);
  const Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0 || status.st_uid != geteuid() ||
      status.st_nlink != 1 || posix_fallocate(file.get(), 0, sizeof(Lead)) != 0)
    return nullptr;
  return map_memory(sizeof(Lead), PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
}

}  // namespace

Duration lone_origin(const std::string& folder) {
  const Time since_boot = running_clock().now();
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  const Mapping file = map_lead(folder);
  if (!file) return wall;
  Lead& largest = *reinterpret_cast<Lead*>(file.get());
  const int64_t own = (wall - since_boot).count();
  int64_t seen = largest;
  while (seen < own && !largest.compare_exchange_weak(seen, own)) {
  }
  return since_boot + Duration(std::max(seen, own));
}

}  // namespace leasehold::node
