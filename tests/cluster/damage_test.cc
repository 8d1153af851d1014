// Bits flip in the segments of running nodes, and repair then has to copy those values.
#include <fstream>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

class Damage : public ClusterTest {
 protected:
  static constexpr uint64_t kSize = 3 * kChunkSize + 100;

  // Both orders of a chain, since only its last copy fills a joiner.
  void SetUp() override {
    durable_ = true;
    start(3);
    keys_ = {key_on({0, 1}), key_on({1, 0})};
    for (const std::string& key : keys_) put(key, test_value(1, kSize), {{.keep = true}});
  }

  void flip(size_t node, uint64_t place) const {
    const Raw raw(nodes_[node]->address(), wire::Role::kControl);
    std::fstream segment(segment_of(node), std::ios::in | std::ios::out | std::ios::binary);
    for (const std::string& key : keys_) {
      const wire::Grant grant = raw.lookup(key);
      ASSERT_EQ(grant.extents.size(), 1);
      segment.seekp(static_cast<std::streamoff>(grant.extents[0].offset + place));
      segment.put(static_cast<char>(test_value(1, kSize)[place] ^ 1));
    }
    ASSERT_TRUE(segment.flush());
  }

  void drain_node_0() {
    must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
    ASSERT_TRUE(eventually([&] { return stat(0, "objects") == 0; }));
  }

  std::vector<std::string> keys_;
};

TEST_F(Damage, RepairMendsAValueFromItsOtherCopy) {
  flip(0, kChunkSize);
  flip(1, 0);
  flip(1, kSize - 1);
  drain_node_0();
  for (const std::string& key : keys_) EXPECT_TRUE(get(key) == test_value(1, kSize));
  EXPECT_EQ(total("damaged_values"), 0);
}

TEST_F(Damage, AValueThatNoCopyHasIntactIsCountedAndNeverMisses) {
  flip(0, 7);
  flip(1, 7);
  drain_node_0();
  EXPECT_GE(total("damaged_values"), keys_.size());
  for (const std::string& key : keys_) {
    EXPECT_TRUE(holds(1, key) && holds(2, key));
    EXPECT_FALSE(connect({.timeout = 1s}).get(key).ok());
    put(key, "anew");
    EXPECT_EQ(get(key), "anew");
  }
}

}  // namespace
}  // namespace leasehold::support
