// Fetches that the node answers by reference.
#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using LateFetch = ClusterTest;

// The header of each reply is copied aside, and the kernel reads it from there when it is received.
TEST_F(LateFetch, RepliesStayIntactForAReaderThatIsBehind) {
  start(1, {"--copies", "1"});
  const std::string value = test_value(1, 256 * kKiB);
  put("key", value);
  const wire::Grant grant = Raw(nodes_[0]->address(), wire::Role::kControl).lookup("key");
  const Raw reader(nodes_[0]->address(), wire::Role::kFetch);
  wire::Fetch fetch;
  fetch.extents.assign(grant.extents.begin(), grant.extents.end());
  for (uint32_t id = 1; id <= 3; ++id) {
    std::string frame;
    wire::append_frame(frame, {.type = wire::Type::kLateFetch, .id = id}, fetch);
    ASSERT_TRUE(reader.send(frame));
    ASSERT_TRUE(eventually([&] { return stat(0, "fetched_bytes") == id * value.size(); }));
  }
  for (uint32_t id = 1; id <= 3; ++id) {
    EXPECT_EQ(reader.reply().value_or(Reply{}).header.id, id);
    EXPECT_TRUE(reader.receive(value.size()) == value);
  }
}

}  // namespace
}  // namespace leasehold::support
