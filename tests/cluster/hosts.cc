#include "hosts.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <sstream>

#include "base/fd.h"

namespace leasehold::support {
namespace {

constexpr std::string_view kInsideFlag = "--inside-namespace";

std::string far_namespace;  // A path that other processes can open.

void run_on(Host host, std::string_view script) {
  const std::string command =
      fmt::format("{} sh -ec '{}'", absl::StrJoin(entry_to(host), " "), script);
  LH_CHECK(std::system(command.c_str()) == 0);
}

Fd own_namespace() { return Fd(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); }

// The far host lasts as long as the descriptor.
Fd build_hosts() {
  const Fd near = own_namespace();
  LH_CHECK(unshare(CLONE_NEWNET) == 0);
  Fd far = own_namespace();
  LH_CHECK(setns(near.get(), CLONE_NEWNET) == 0);
  far_namespace = fmt::format("/proc/{}/fd/{}", getpid(), far.get());
  run_on(Host::kNear, "ip link add eth0 type veth peer name eth0 netns " + far_namespace);
  for (const Host host : {Host::kNear, Host::kFar}) {
    run_on(host,
           fmt::format("ip link set lo up; ip address add {}/24 dev eth0; ip link set eth0 up",
                       ip_of(host)));
  }
  return far;
}

}  // namespace

// This range is reserved for tests of networks.
std::string ip_of(Host host) { return host == Host::kNear ? "198.18.0.1" : "198.18.0.2"; }

Arguments entry_to(Host host) {
  return host == Host::kNear ? Arguments() : Arguments{"nsenter", "--net=" + far_namespace};
}

SlowLink::SlowLink(std::string_view rate) {
  count_fault();
  run_on(Host::kFar,
         fmt::format("tc qdisc add dev eth0 root tbf rate {} burst 128kb latency 50ms", rate));
}

SlowLink::~SlowLink() { run_on(Host::kFar, "tc qdisc delete dev eth0 root"); }

Blackhole::Blackhole(uint16_t port, Way way) {
  count_fault();
  run_on(Host::kFar, fmt::format("ip rule add priority 1 ipproto tcp {} {} blackhole",
                                 way == kFrom ? "sport" : "dport", port));
}

Blackhole::~Blackhole() { run_on(Host::kFar, "ip rule delete priority 1"); }

bool sends_unheard_to(const std::string& address) {
  const std::string command =
      fmt::format("ss -Htn state established dst {} | grep -Eq '^[0-9]+ +[1-9]'", address);
  return std::system(command.c_str()) == 0;
}

bool lingers_to(const std::string& address) {
  const std::string command = fmt::format("ss -Htn state fin-wait-1 dst {} | grep -q .", address);
  return std::system(command.c_str()) == 0;
}

std::map<std::string, uint64_t> bytes_sent_to(const std::string& address, pid_t from) {
  const Scratch scratch;
  run_on(Host::kNear,
         fmt::format("ss -HtnpiO state established dst {} >{}", address, scratch.path("list")));
  std::istringstream lines(scratch.read("list"));
  std::map<std::string, uint64_t> ends;
  for (std::string unread, unsent, near, rest;
       std::getline(lines >> unread >> unsent >> near, rest);) {
    if (from != 0 && rest.find(fmt::format("pid={},", from)) == std::string::npos) continue;
    constexpr std::string_view kField = "bytes_sent:";  // It is left out until there are any.
    const size_t field = rest.find(kField);
    ends[near] = field == std::string::npos ? 0 : std::stoull(rest.substr(field + kField.size()));
  }
  return ends;
}

std::set<std::string> connections_to(const std::string& address, pid_t from) {
  std::set<std::string> ends;
  for (const auto& [end, bytes] : bytes_sent_to(address, from)) ends.insert(end);
  return ends;
}

}  // namespace leasehold::support

// The program first starts itself again, in namespaces of its own.
int main(int argc, char** argv) {
  using leasehold::support::kInsideFlag;
  if (argv[argc - 1] != kInsideFlag) {
    std::vector<const char*> words{"unshare", "--map-root-user", "--net"};
    words.insert(words.end(), argv, argv + argc);
    words.insert(words.end(), {kInsideFlag.data(), nullptr});
    execvp(words[0], const_cast<char**>(words.data()));
    perror(words[0]);
    return 1;
  }
  const leasehold::Fd far = leasehold::support::build_hosts();
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
