#include "bench/service.h"

#include <filesystem>

#include "bench/crew.h"
#include "bench/failure.h"

namespace leasehold::bench {
namespace {

constexpr Duration kStartLimit = 10min;
constexpr std::string_view kReady = "ready ";

std::vector<std::string> command_line(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "leasehold");
  return arguments;
}

}  // namespace

Service::Service(const std::vector<std::string>& arguments, bool apart)
    : child_(std::filesystem::read_symlink("/proc/self/exe"), command_line(arguments), "", apart) {
  const Time limit = boot_time() + kStartLimit;
  for (Time now{}; now < limit && !child_.status(); now = wait_until(boot_time() + 1ms)) {
    if (const auto line = child_.first_line(); line && line->starts_with(kReady)) {
      address_ = line->substr(kReady.size());
      return;
    }
  }
  give_up("`leasehold {}` did not start", arguments.front());
}

}  // namespace leasehold::bench
