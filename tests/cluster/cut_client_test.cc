// A cut between a client and a node that the cluster takes to be sound.
#include <fmt/format.h>

#include <future>

#include "cluster.h"
#include "wire/socket.h"

namespace leasehold::support {
namespace {

// Whether `ss` shows that pattern for a connection from the near host to that address.
bool tcp_shows(const std::string& address, std::string_view pattern) {
  const std::string command =
      fmt::format("ss -HtnoiO state established dst {} | grep -Eq '{}'", address, pattern);
  return std::system(command.c_str()) == 0;
}

using CutClient = ClusterTest;

// TCP's wait would double at each try, and the call would outlast the cut by as long again.
TEST_F(CutClient, KeepsTryingHoweverLongTheCut) {
  if (!std::filesystem::exists("/proc/sys/net/ipv4/tcp_rto_max_ms"))
    GTEST_SKIP() << "this needs Linux 6.15";
  start(std::vector{Host::kFar}, {"--copies", "1"});
  const std::string& far = nodes_[0]->address();
  client_ = connect({.transport = Transport::kTcp, .timeout = kPatience});
  put("warm", "up");

  std::optional<Blackhole> cut(must(wire::HostPort::parse(far)).port);
  auto stored = std::async([&] { return client_->put("late", as_bytes("value")); });
  EXPECT_TRUE(eventually([&] { return tcp_shows(far, R"(timer:\(on,[^,]*,[5-9]\))"); }));
  EXPECT_TRUE(tcp_shows(far, " rto:2000 "));
  cut.reset();
  EXPECT_EQ(error_text(stored.get()), "no error");
}

// Tries that come every 2 s run out after 27 s, and a read under a lease has no other connection.
TEST_F(CutClient, ReadsOnOneConnectionHoweverLongTheCut) {
  start(std::vector{Host::kFar}, {"--copies", "1"});
  const std::string& far = nodes_[0]->address();
  const std::string value = test_value(1, kMiB);
  put("shard", value);
  const Client reader = connect({.transport = Transport::kTcp, .timeout = kPatience});
  const Lease held = must(reader.lease("shard")).value();
  EXPECT_TRUE(must(held.read()) == value);

  std::optional<Blackhole> cut(must(wire::HostPort::parse(far)).port);
  auto reading = std::async([&] { return held.read(); });
  EXPECT_TRUE(eventually([&] { return tcp_shows(far, " rto:[3-9][0-9]{3} "); }));
  cut.reset();
  EXPECT_TRUE(must(reading.get()) == value);
}

}  // namespace
}  // namespace leasehold::support
