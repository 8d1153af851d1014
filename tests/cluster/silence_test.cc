// What a client does for its other keys while one node is silent. With one copy, that node's keys
// stay unavailable for longer than these tests run.
#include <sys/wait.h>

#include <csignal>

#include "client/core/round.h"
#include "client/internals.h"
#include "cluster.h"
#include "support/raw.h"
#include "wire/socket.h"

namespace leasehold::support {
namespace {

using SilentNode = ClusterTest;

TEST_F(SilentNode, DoesNotCostViewsOnOtherNodesTheirLeases) {
  start(2, {"--copies", "1", "--lease-ttl", "3s"});
  std::vector<std::string> keys;
  for (size_t i = 0; i < 40; ++i) put(keys.emplace_back(key_on({i % 2})), "value");
  std::array<std::vector<View>, 2> views;
  for (size_t i = 0; i < keys.size(); ++i)
    views[i % 2].push_back(must(must(client_->lease(keys[i]))->view()));

  const Frozen frozen(*nodes_[1]);
  ASSERT_TRUE(eventually([&] { return !views[1].back().check().ok(); }));
  for (const View& view : views[0]) EXPECT_EQ(error_text(view.check()), "no error");
}

TEST_F(SilentNode, CostsALongBatchOneTimeout) {
  start(2, {"--copies", "1"});
  constexpr Duration kTimeout = 2s;
  constexpr int kWindows = 20;
  std::vector<std::string> names;
  for (size_t i = 0; i < kWindows * 1024; ++i) names.push_back(key_on({i % 2}));
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const Client client = connect({.timeout = kTimeout});
  must(client.contains(keys[0]));

  const Frozen frozen(*nodes_[1]);
  const Time began = boot_time();
  const std::vector<Result<bool>> removed = client.remove_many(keys);
  EXPECT_LT(boot_time() - began, kWindows * kTimeout / 2);
  for (size_t i = 0; i < keys.size(); ++i)
    ASSERT_EQ(error_code(removed[i]), i % 2 == 0 ? std::nullopt : std::optional(Errc::kUnavailable))
        << i;
}

// Otherwise the end of a prefetch's lookup keeps every read of that client from the host's mirrors.
TEST_F(SilentNode, IsNotTakenForFailedByACallThatHadNoTimeForIt) {
  start(2, {"--copies", "1"});
  const Client client = connect({.transport = Transport::kTcp});
  must(client.contains(key_on({1})));
  client::Core& core = *client::Internals::core(client);
  const std::vector<client::Endpoint*> nodes = core.router.current()->endpoints;
  client::Endpoint& node =
      **std::ranges::find(nodes, nodes_[1]->address(), &client::Endpoint::address);
  const auto is_blamed_within = [&](Duration limit) {
    const Time before = node.failed_at();
    client::Call call = client::Call::in_background(core, limit);
    EXPECT_EQ(error_code(ask(call, node, wire::Ping{})), Errc::kUnavailable);
    return node.failed_at() != before;
  };

  const Frozen frozen(*nodes_[1]);
  EXPECT_TRUE(eventually([&] { return !is_blamed_within(1ms); }));
  EXPECT_TRUE(eventually([&] { return is_blamed_within(400ms); }));
}

class GivenUpWrite : public ClusterTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutAChild, GivenUpWrite, testing::Bool());

// Otherwise it could land long after the cut has healed.
TEST_P(GivenUpWrite, IsSentNoFurther) {
  start(std::vector{Host::kFar}, {"--copies", "1"});
  const std::string& far = nodes_[0]->address();
  client_ = connect({.transport = Transport::kTcp, .timeout = 1s});
  ASSERT_TRUE(eventually([&] { return client_->put("warm", as_bytes("up")).ok(); }));
  ASSERT_TRUE(eventually([&] { return !lingers_to(far); }));

  const pid_t child = GetParam() ? fork() : -1;  // It has the connection too.
  if (child == 0) _exit(pause());
  ASSERT_EQ(child > 0, GetParam());

  const Blackhole cut(must(wire::HostPort::parse(far)).port);
  EXPECT_EQ(error_code(client_->put("late", as_bytes("value"))), Errc::kUnavailable);
  EXPECT_FALSE(lingers_to(far));
  if (child < 0) return;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

// TCP would wait ever longer between tries, and hold up what is sent after the cut has healed.
TEST_F(SilentNode, IsGivenUpOnByALinkThatCarriesOnlyHints) {
  start({Host::kNear, Host::kFar});
  const std::string key = key_on({0, 1});
  put(key, "value", {{.reads = 2}});
  const std::string& far = nodes_[1]->address();
  const Raw reader(nodes_[0]->address(), wire::Role::kControl);
  // The count shows that the link which this reader's hints take is open.
  reader.consume(key);
  ASSERT_TRUE(eventually([&] {
    return must(client_->list(key)).objects.at(0).reads_left == 1 && !sends_unheard_to(far);
  }));
  client_.reset();

  const Blackhole cut(must(wire::HostPort::parse(far)).port);
  reader.lookup(key);
  ASSERT_TRUE(eventually([&] { return sends_unheard_to(far); }));
  EXPECT_TRUE(eventually([&] { return !sends_unheard_to(far); }));
}

}  // namespace
}  // namespace leasehold::support
