// What an earlier release stored opens whole.
#include "support/fixture.h"
#include "support/released_segment.h"

namespace leasehold::support {
namespace {

using Upgrade = NodeTest;
ON_BOTH_TRANSPORTS(Upgrade);

TEST_P(Upgrade, ASegmentOfTheFirstReleaseOpensWhole) {
  start({"--segment", unpack_released_segment(scratch_), "--memory", "1MiB", "--max-objects", "1"});
  const std::vector<ReleasedObject> expected = released_objects();
  for (const bool migrated_before : {false, true}) {
    if (migrated_before) node_->restart();
    std::vector<ObjectInfo> found = must(client_->list("")).objects;
    std::sort(found.begin(), found.end(), [](auto& a, auto& b) { return a.key < b.key; });
    ASSERT_EQ(found.size(), expected.size());
    for (size_t i = 0; i < found.size(); ++i) {
      const ReleasedObject& object = expected[i];
      EXPECT_EQ(std::tie(found[i].key, found[i].version, found[i].keep, found[i].reads_left),
                std::tie(object.key, object.version, object.keep, object.reads_left));
      if (object.reads_left > 0) continue;
      EXPECT_TRUE(get(object.key) == object.value) << object.key;
    }
  }
  for (int read = 0; read < 2; ++read) EXPECT_EQ(get("counted"), "counted value");
  EXPECT_TRUE(eventually([&] { return !contains("counted"); }));
  EXPECT_GT(put("plain", "newer"), expected[5].version);
}

}  // namespace
}  // namespace leasehold::support
