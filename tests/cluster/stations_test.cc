// Stations serve only those threads whose nodes are all on their own host.
#include "wire/stations.h"

#include "cluster.h"
#include "wire/pin.h"

namespace leasehold::support {
namespace {

using Stations = ClusterTest;

TEST_F(Stations, AreLeftByAThreadThatAlsoCallsAnotherHost) {
  constexpr uint64_t kCalls = 200;
  start({Host::kNear, Host::kFar}, {"--copies", "1"});
  const std::array names{key_on({0}), key_on({1})};
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const uint64_t before = stat(0, "summonses");
  std::jthread([&] {
    const std::vector<int> cores = wire::usable_cores();
    for (uint64_t call = 0; call < kCalls; ++call) {
      ASSERT_TRUE(wire::Pin().set(cores[call % cores.size()]));
      for (Result<bool>& removed : client_->remove_many(keys)) must(std::move(removed));
    }
  }).join();
  EXPECT_LT(stat(0, "summonses") - before, kCalls / 8);
}

}  // namespace
}  // namespace leasehold::support
