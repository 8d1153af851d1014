// Large puts that wait for room, beside small ones.
#include <future>

#include "cluster.h"

namespace leasehold::support {
namespace {

class Room : public ClusterTest {
 protected:
  static constexpr uint64_t kPart = 64 * kKiB;
  static constexpr uint64_t kParts = 200;  // Four fifths of a node.

  void start_nearly_full(Retention retention) {
    start(2, {"--memory", "16MiB"});
    for (uint64_t i = 0; i < kParts; ++i)
      put(numbered("part", i), test_value(i, kPart), {retention});
  }

  std::future<Maybe<Version>> put_large(uint64_t number, Duration wait) {
    return std::async([this, number, wait] {
      return connect({.interrupted = [this] { return giving_up_.load(); }})
          .put(numbered("large", number), as_bytes(test_value(number, 8 * kMiB)), {.wait = wait});
    });
  }

  std::atomic<bool> giving_up_{false};
};

TEST_F(Room, PutsThatFitGoOnBesideOnesThatKeptObjectsShutOut) {
  start_nearly_full({.keep = true});
  std::vector<std::future<Maybe<Version>>> waiters;
  for (uint64_t i = 0; i < 4; ++i) waiters.push_back(put_large(i, 4 * kPatience));
  EXPECT_TRUE(eventually([&] { return total("room_waiters") == waiters.size(); }));
  uint64_t refused = 0;
  const std::string value = test_value(1, 8 * kKiB);
  for (uint64_t i = 0; i < 1500; ++i) {
    const Retention retention{.keep = i % 50 == 0, .reads = static_cast<uint32_t>(i % 2)};
    refused += client_->put(numbered("small", i), as_bytes(value), {retention}).ok() ? 0 : 1;
    get(numbered("small", i));
  }
  EXPECT_EQ(refused, 0U);
  EXPECT_EQ(total("room_waiters"), waiters.size());
  giving_up_ = true;
}

TEST_F(Room, PutsThatFitGoOnBesideOnesThatAStandingBacklogShutsOut) {
  start_nearly_full({.reads = 1});
  std::vector<std::future<Maybe<Version>>> waiters;
  for (uint64_t i = 0; i < 4; ++i) waiters.push_back(put_large(i, 4 * kPatience));
  EXPECT_TRUE(eventually([&] { return total("room_waiters") == waiters.size(); }));
  uint64_t refused = 0;
  const std::string value = test_value(1, 20 * kKiB);
  for (uint64_t i = 0; i < 1000; ++i) {
    const Retention retention{.keep = i % 2 == 0, .reads = static_cast<uint32_t>(i % 2)};
    refused += client_->put(numbered("small", i), as_bytes(value), {retention}).ok() ? 0 : 1;
    get(numbered("small", i));
    must(client_->remove(numbered("small", i)));
  }
  EXPECT_EQ(refused, 0U);
  EXPECT_EQ(total("room_waiters"), waiters.size());
  giving_up_ = true;
}

TEST_F(Room, ALargePutIsNotStarvedByRolloutsThatTakeWhateverIsFreed) {
  start_nearly_full({.reads = 1});
  std::future<Maybe<Version>> large = put_large(0, kPatience);
  EXPECT_TRUE(eventually([&] { return total("room_waiters") == 1; }));
  uint64_t written = kParts;
  for (uint64_t read = 0; large.wait_for(1ms) != std::future_status::ready; ++read) {
    get(numbered("part", std::min(read, written)));
    while (client_->put(numbered("part", written), as_bytes(test_value(1, kPart)), {{.reads = 1}})
               .ok())
      ++written;
  }
  EXPECT_EQ(error_text(large.get()), "no error");
}

}  // namespace
}  // namespace leasehold::support
