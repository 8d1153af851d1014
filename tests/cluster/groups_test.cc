// Keys that name a group with a hash tag.
#include <fmt/core.h>

#include <set>

#include "cluster.h"
#include "support/sanitized.h"

namespace leasehold::support {
namespace {

class Groups : public ClusterTest {
 protected:
  static std::vector<std::string> keys_of(std::string_view group, size_t count) {
    std::vector<std::string> keys;
    for (size_t i = 0; i < count; ++i) keys.push_back(fmt::format("job/{{{}}}/{}", group, i));
    return keys;
  }

  std::vector<Maybe<Version>> put_all(const std::vector<std::string>& keys, std::string_view value,
                                      const PutOptions& options = {}) const {
    std::vector<PutItem> items;
    items.reserve(keys.size());
    for (const std::string& key : keys) items.push_back({key, as_bytes(value), options});
    return client_->put_many(items);
  }

  std::multiset<uint64_t> on_each_node(const std::string& figure) const {
    std::multiset<uint64_t> figures;
    for (size_t node = 0; node < nodes_.size(); ++node) figures.insert(stat(node, figure));
    return figures;
  }
};

TEST_F(Groups, AreStoredTogetherAndReadFromOneCopy) {
  start(4);
  const std::vector<std::string> keys = keys_of("prompt", 64);
  for (const Maybe<Version>& result : put_all(keys, "value")) must(result);
  EXPECT_EQ(on_each_node("objects"), (std::multiset<uint64_t>{0, 0, 64, 64}));
  const std::vector<std::string_view> names(keys.begin(), keys.end());
  for (const auto& value : client_->get_many(names)) EXPECT_EQ(must(value), "value");
  EXPECT_EQ(on_each_node("grants"), (std::multiset<uint64_t>{0, 0, 0, 64}));
}

TEST_F(Groups, OneThatIsTooLargeForItsNodeIsRefusedByName) {
  start(4);
  const std::string value = test_value(1, kMemory / 8);
  std::vector<std::string> keys = keys_of("large", 9);
  keys.insert(keys.begin() + 4, {"{small}", "plain"});
  const std::vector<Maybe<Version>> results = put_all(keys, value);
  for (size_t i = 0; i < keys.size(); ++i) {
    EXPECT_EQ(results[i].ok(), group_of(keys[i]) != "large") << keys[i];
    EXPECT_EQ(must(client_->contains(keys[i])), results[i].ok());
  }
  EXPECT_EQ(error_code(results[0]), Errc::kInvalidArgument);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "the group {large} has 4.5 MiB",
                      error_text(results[0]));

  Maybe<Version> last = std::optional<Version>();
  for (const std::string& key : keys_of("large", 9))
    last = client_->put(key, as_bytes(value), {.retention = {.keep = true}});
  EXPECT_EQ(error_code(last), Errc::kFull);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "the group {large} must fit", error_text(last));
}

TEST_F(Groups, OneThatHasTakenItsShardsSlotsIsRefusedByName) {
  start(2, {"--max-objects", "1"});
  const std::vector<Maybe<Version>> results =
      put_all(keys_of("many", 2000), "", {.retention = {.keep = true}});
  EXPECT_EQ(stat(0, "objects"), 1024U - 32 - 49);  // The rest are for overwrites and checkpoints.
  const auto refused = std::ranges::find_if(results, [](const auto& each) { return !each.ok(); });
  ASSERT_NE(refused, results.end());
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "--max-objects", error_text(*refused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "the group {many}", error_text(*refused));
}

TEST_F(Groups, ALargeOneIsRepairedListedPageByPageAndRemoved) {
  const size_t count = kSanitized ? 5000 : 50'000;
  start(3, {"--memory", "256MiB"});
  const std::vector<std::string> keys = keys_of("large", count);
  for (const Maybe<Version>& result : put_all(keys, "value")) must(result);
  const size_t lost = stat(1, "objects") > 0 ? 1 : 2;
  nodes_[lost]->kill();
  ASSERT_TRUE(
      eventually([&] { return stat(0, "objects") + stat(3 - lost, "objects") == 2 * count; }));

  std::multiset<std::string> listed;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const ListPage page = must(client_->list("job/", *cursor, 700));
    for (const ObjectInfo& object : page.objects) listed.insert(object.key);
    cursor = page.next;
  }
  EXPECT_TRUE(listed == std::multiset(keys.begin(), keys.end()));
  EXPECT_EQ(must(client_->remove_prefix("job/{large}/1")), count == 5000 ? 1111U : 11'111U);
  EXPECT_GT(must(client_->remove_prefix("job/")), 0U);
  EXPECT_EQ(stat(0, "objects"), 0U);
}

}  // namespace
}  // namespace leasehold::support
