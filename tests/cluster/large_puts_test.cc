// Batches of puts that are large enough to reserve their room first.
#include <future>

#include "cluster.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kShard = 4 * kMiB;

class LargePuts : public ClusterTest {
 protected:
  void add(std::string key, uint64_t size, const PutOptions& options = {}) {
    const std::string& value = values_.emplace_back(test_value(values_.size(), size));
    items_.push_back({keys_.emplace_back(std::move(key)), as_bytes(value), options});
  }

  void expect_stored(const std::vector<Maybe<Version>>& results) const {
    for (size_t i = 0; i < items_.size(); ++i) {
      EXPECT_EQ(error_text(results[i]), "no error") << i;
      EXPECT_TRUE(get(keys_[i]) == values_[i]) << i;
    }
  }

  // Keeps objects on two nodes until only that much of each is free.
  void leave_free(uint64_t bytes) const {
    for (uint64_t i = 0; stat(0, "free_bytes") > bytes; ++i) {
      const uint64_t size = std::min(stat(0, "free_bytes") - bytes, kShard);
      put(numbered("ballast", i), test_value(i, size), {{.keep = true}});
    }
  }

  const Arguments flags_{"--memory", "128MiB"};
  std::deque<std::string> keys_;
  std::deque<std::string> values_;
  std::vector<PutItem> items_;
};

TEST_F(LargePuts, ReserveTogetherUpToAShareOfTheNode) {
  start(2, {"--memory", "128MiB", "--copies", "1"});
  put(key_on({1}), "so that the client is connected");
  for (int i = 0; i < 7; ++i) add(key_on({0}), kShard, {{.keep = true}});
  add(key_on({1}), 1);
  std::optional<Frozen> frozen(*nodes_[1]);
  auto batch = std::async([&] { return client_->put_many(items_); });
  EXPECT_TRUE(eventually([&] {
    return stat(0, "kept_bytes") == 4 * kShard && stat(0, "writing_bytes") == 3 * kShard;
  }));
  frozen.reset();
  expect_stored(batch.get());
}

TEST_F(LargePuts, OverwriteInTurnIfThereIsRoomForOnlyOne) {
  start(2, flags_);
  for (uint64_t i = 0; i < 6; ++i)
    add(numbered("shard", i), i % 3 == 1 ? 64 * kKiB : kShard, {{.keep = true}});
  for (const PutItem& item : items_) put(item.key, test_value(99, item.data.size()), item.options);
  leave_free(kShard);
  expect_stored(client_->put_many(items_));
}

TEST_F(LargePuts, ThatAreRefusedLeaveNoRoomReserved) {
  start(2, flags_);
  leave_free(2 * kShard);
  for (uint64_t i = 0; i < 4; ++i) add(numbered("shard", i), kShard, {{.keep = true}});
  const std::vector<Maybe<Version>> results = client_->put_many(items_);
  for (size_t i = 0; i < results.size(); ++i)
    EXPECT_EQ(error_code(results[i]), i < 2 ? std::nullopt : std::optional(Errc::kFull)) << i;
  EXPECT_EQ(total("writing_bytes"), 0U);
}

// Only what a batch has stored can be evicted for the rest, so none may wait while it holds room.
TEST_F(LargePuts, OfBatchesThatWaitForTheSameRoomAllGoThrough) {
  start(2, flags_);
  leave_free(2 * kShard);
  for (uint64_t i = 0; i < 24; ++i) add(numbered("shard", i), kShard, {.wait = kPatience});
  std::vector<std::future<std::vector<Maybe<Version>>>> batches;
  for (size_t first = 0; first < items_.size(); first += 8) {
    batches.push_back(
        std::async([&, first] { return connect().put_many(std::span(items_).subspan(first, 8)); }));
  }
  for (auto& batch : batches) {
    for (const Maybe<Version>& result : batch.get()) EXPECT_EQ(error_text(result), "no error");
  }
}

}  // namespace
}  // namespace leasehold::support
