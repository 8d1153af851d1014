// get_each while some of its keys are held up.
#include "cluster.h"

namespace leasehold::support {
namespace {

using GetEach = ClusterTest;

// The node keeps its place, so the miss and the counted key wait until the rest have been given.
TEST_F(GetEach, GivesTheKeysThatNeedNoSilentNodeFirst) {
  start(3, {"--suspect-after", "1m"});
  const std::vector<std::string> names{key_on({2, 0}), key_on({2, 0}), key_on({2, 0}),
                                       key_on({0, 2}), key_on({0, 1}), key_on({0, 1})};
  const std::string large = test_value(1, 3 * kMiB);
  put(names[1], "counted", {{.reads = 1}});
  put(names[2], "small");
  put(names[3], large);
  put(names[4], "elsewhere", {{.reads = 1}});
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const Client client = connect({.transport = Transport::kTcp, .timeout = kPatience});
  must(client.list("key"));

  std::optional<Swamped> swamped(*nodes_[2]);
  std::map<size_t, std::optional<std::string>> got;
  must(client.get_each(keys, [&](size_t index, Maybe<std::string> value) {
    EXPECT_EQ(swamped.has_value(), index >= 2) << index;
    EXPECT_TRUE(got.emplace(index, must(std::move(value))).second);
    if (got.size() == 4) swamped.reset();
    return true;
  }));
  EXPECT_TRUE(got ==
              (decltype(got){
                  {0, {}}, {1, "counted"}, {2, "small"}, {3, large}, {4, "elsewhere"}, {5, {}}}));
}

TEST_F(GetEach, LeavesTheReadsThatItHasNotGivenIfItsCallerStopsOrThrows) {
  start(2, {"--lease-ttl", "1h"});
  std::vector<std::string> names;
  while (names.size() < 100)
    put(names.emplace_back(numbered("key", names.size())), "value", {{.reads = 1}});
  const std::vector<std::string_view> keys(names.begin(), names.end());
  std::set<size_t> given;
  const auto take = [&](size_t index, Maybe<std::string> value) {
    if (must(std::move(value))) given.insert(index);
    if (given.size() == 9) throw std::runtime_error("stop");
    return true;
  };
  must(client_->get_each(keys, [&](size_t index, Maybe<std::string> value) {
    take(index, std::move(value));
    return given.size() < 5;
  }));
  EXPECT_EQ(given.size(), 5U);
  EXPECT_THROW(std::ignore = client_->get_each(keys, take), std::runtime_error);
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
  for (size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(get(keys[i]).has_value(), !given.contains(i));
}

}  // namespace
}  // namespace leasehold::support
