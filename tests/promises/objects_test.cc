// Batches, ranges, listings, and values of every size.
#include <deque>
#include <future>
#include <map>
#include <random>

#include "base/checksum.h"
#include "base/fd.h"
#include "support/fixture.h"

namespace leasehold::support {
namespace {

using Objects = NodeTest;
ON_BOTH_TRANSPORTS(Objects);

TEST_P(Objects, KeysAreAnyBytesUpToTheLimit) {
  start();
  using namespace std::string_literals;
  const std::vector<std::string> keys{"a", "a\0"s, "\xff\n\x1b[2J", std::string(kMaxKeySize, 'k')};
  for (const std::string& key : keys) put(key, key);
  for (const std::string& key : keys) EXPECT_EQ(get(key), key);
}

TEST_P(Objects, OneValueCanFillTheNode) {
  start();
  flood();
  ASSERT_TRUE(fits(kMemory));
  EXPECT_TRUE(get("probe") == test_value(kMemory, kMemory));
}

TEST_P(Objects, ABatchHasAResultForEachKeyInOrder) {
  start();
  put("kept", test_value(1, kMost), {{.keep = true}});
  const std::string large = test_value(2, kMost);
  const std::string too_long(kMaxKeySize + 1, 'k');
  const std::vector<PutItem> items{{"a", as_bytes("first")},
                                   {too_long, as_bytes("x")},
                                   {"large", as_bytes(large)},
                                   {"kept", as_bytes("x"), {.if_absent = true}},
                                   {"b", as_bytes("body"), {}, as_bytes("head ")},
                                   {"a", as_bytes("second")}};
  const std::vector<Maybe<Version>> puts = client_->put_many(items);
  EXPECT_EQ(error_code(puts.at(1)), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(puts.at(2)), Errc::kFull);
  EXPECT_EQ(must(puts.at(3)), std::nullopt);
  EXPECT_LT(must(puts.at(0)), must(puts.at(5)));

  const std::vector<std::string_view> keys{"b", "large", too_long, "a"};
  const std::vector<Maybe<std::string>> gets = client_->get_many(keys);
  EXPECT_EQ(must(gets.at(0)), "head body");
  EXPECT_EQ(must(gets.at(1)), std::nullopt);
  EXPECT_EQ(error_code(gets.at(2)), Errc::kInvalidArgument);
  EXPECT_EQ(must(gets.at(3)), "second");

  const std::vector<Result<bool>> removes = client_->remove_many(keys);
  EXPECT_TRUE(must(removes.at(0)) && !must(removes.at(1)) && !removes.at(2).ok());
  EXPECT_TRUE(client_->get_many({}).empty() && client_->put_many({}).empty());
}

TEST_P(Objects, ABatchFarLargerThanAnyBufferGoesThrough) {
  std::vector<std::string> names;
  for (uint64_t i = 0; i < (kSanitized ? 3000 : 30'000); ++i)
    names.push_back(numbered(std::string(i % 900, 'k'), i));
  std::vector<PutItem> items;
  items.reserve(names.size());
  for (const std::string& name : names) items.push_back({name, as_bytes(name)});
  start({"--memory", "256MiB"});
  for (const Maybe<Version>& result : client_->put_many(items)) must(result);
  const auto values = client_->get_many(std::vector<std::string_view>(names.begin(), names.end()));
  for (size_t i = 0; i < names.size(); ++i) ASSERT_EQ(must(values.at(i)), names[i]);
  EXPECT_TRUE(stat_becomes("leased_bytes", 0));
}

TEST_P(Objects, AnyRangeOfAnObjectInManyPiecesReadsTrue) {
  start();
  for (uint64_t i = 0; i < kMemory / 20'000; ++i) {
    put(numbered("filler", i), test_value(i, 20'000), {{.keep = i % 2 == 0}});
  }
  const std::string value = test_value(1, 10 * kChunkSize + 123);
  put("key", value);
  EXPECT_GT(lease("key").address().size(), 10U);
  EXPECT_TRUE(as_text(must(lease("key").view()).bytes()) == value);
  std::mt19937 random(1);
  const auto near_a_chunk_edge = [&] { return random() % 11 * kChunkSize + random() % 3 * 61; };
  for (int i = 0; i < 200; ++i) {
    const uint64_t offset = i == 0 ? value.size() : near_a_chunk_edge();
    std::string buffer(near_a_chunk_edge(), '?');
    const uint64_t read =
        must(client_->get_into("key", std::as_writable_bytes(std::span(buffer)), offset)).value();
    ASSERT_TRUE(buffer.substr(0, read) == value.substr(offset, buffer.size())) << offset;
    ASSERT_EQ(buffer.find_first_not_of('?', read), buffer.npos);
  }
}

TEST_P(Objects, AValueInMorePiecesThanOneFetchTakesReadsTrue) {
  start({"--memory", "1MiB"});
  const std::string filler(64, 'f');
  std::deque<std::string> keys;
  std::vector<PutItem> items;
  for (uint64_t i = 0; i < kMiB / filler.size(); ++i) {
    items.push_back({keys.emplace_back(numbered("", i)), as_bytes(filler), {{.keep = i % 2 == 0}}});
  }
  for (const Maybe<Version>& result : client_->put_many(items)) must(result);
  ASSERT_TRUE(fits(kMiB / 2));
  EXPECT_GT(lease("probe").address().size(), 4096U);
  EXPECT_TRUE(get("probe") == test_value(kMiB / 2, kMiB / 2));
}

TEST_P(Objects, ExactlyOneOfManyPutsIfAbsentWins) {
  start();
  std::vector<std::future<std::optional<Version>>> racers;
  for (uint64_t i = 0; i < 8; ++i) {
    racers.push_back(std::async([this, i] {
      return must(connect().put("key", as_bytes(test_value(i, 300'000)), {.if_absent = true}));
    }));
  }
  int winners = 0;
  for (uint64_t i = 0; i < racers.size(); ++i) {
    if (!racers[i].get()) continue;
    ++winners;
    EXPECT_TRUE(get("key") == test_value(i, 300'000));
  }
  EXPECT_EQ(winners, 1);
  EXPECT_TRUE(stat_becomes("writing_bytes", 0));
}

TEST_P(Objects, APutIfAbsentThatFindsItsKeyNeedsNoRoom) {
  start({"--memory", "8MiB"});
  for (const bool keep : {false, true}) {
    put("key", test_value(1, 6 * kMiB), {{.keep = keep}});
    for (const size_t size : {kMost, 6 * kMiB}) {
      const uint64_t evictions = stat("evictions");
      const auto again = client_->put("key", as_bytes(test_value(2, size)), {.if_absent = true});
      ASSERT_TRUE(again.ok() && !*again) << size << " bytes: " << error_text(again);
      EXPECT_EQ(stat("evictions"), evictions);
    }
  }
}

TEST_P(Objects, TheLastWriteOfAKeyInABatchWinsThoughAnEarlierOneWaited) {
  start();
  put("kept", test_value(1, kMost), {{.keep = true}});
  const std::string large = test_value(2, kMost);
  const std::vector<PutItem> items{{"key", as_bytes(large), {.wait = kPatience}},
                                   {"key", as_bytes("last"), {.wait = kPatience}}};
  auto batch = std::async([&] { return client_->put_many(items); });
  EXPECT_TRUE(stat_becomes("room_waiters", 1));
  must(client_->remove("kept"));
  for (const Maybe<Version>& result : batch.get()) must(result);
  EXPECT_TRUE(get("key") == "last");
}

TEST_P(Objects, AListingShowsEachLastingKeyOnceWhileOthersComeAndGo) {
  start();
  for (uint64_t i = 0; i < 1000; ++i) put(numbered("step-1/", i), "abc");
  put("step-10", "another prefix");
  std::map<std::string, int> seen;
  int pages = 0;
  for (std::optional<uint64_t> cursor = 0; cursor; ++pages) {
    ASSERT_LT(pages, 10'000);
    const ListPage page = must(client_->list("step-1/", *cursor, 50));
    EXPECT_LE(page.objects.size(), 50U);
    for (const ObjectInfo& object : page.objects) ++seen[object.key];
    put(numbered("step-1/passing", pages), "abc");
    must(client_->remove(numbered("step-1/passing", pages / 2)));
    cursor = page.next;
  }
  for (uint64_t i = 0; i < 1000; ++i) ASSERT_EQ(seen[numbered("step-1/", i)], 1) << i;
  EXPECT_FALSE(seen.contains("step-10"));
  EXPECT_EQ(stat("grants"), 0U);
}

TEST_P(Objects, RemovingAPrefixTakesLeasedAndKeptKeysAndNoOthers) {
  start();
  for (uint64_t i = 0; i < 1000; ++i) put(numbered("step-1/", i), "abc", {{.keep = i % 2 == 0}});
  put("step-10", "another prefix");
  const Lease held = lease("step-1/7");
  EXPECT_EQ(must(client_->remove_prefix("step-1/")), 1000U);
  EXPECT_EQ(stat("objects"), 1U);
  EXPECT_TRUE(contains("step-10"));
  EXPECT_EQ(must(held.read()), "abc");
}

using Huge = NodeTest;
ON_BOTH_TRANSPORTS(Huge);

TEST_P(Huge, AValueOverFourGibibytesSurvivesARestart) {
  constexpr uint64_t kSize = 4 * kGiB + 100'001;
  if (std::filesystem::space("/dev/shm").available < 5 * kGiB) GTEST_SKIP() << "/dev/shm is small";
  start_durable({"--memory", "4100MiB"});
  // Untouched pages are zeros that cost nothing, and each mark says where it belongs.
  const Mapping value = map_memory(kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  for (uint64_t at = kSize - sizeof at; at > 16 * kMiB; at -= 16 * kMiB - 7) {
    std::memcpy(value.get() + at, &at, sizeof at);
  }
  put("huge", as_text({value.get(), kSize}));
  node_->restart();
  EXPECT_TRUE(get("huge") == as_text({value.get(), kSize}));
  std::vector<std::byte> tail(200'000);
  EXPECT_EQ(must(client_->get_into("huge", tail, 4 * kGiB + 1)), 100'000U);
  EXPECT_EQ(std::memcmp(tail.data(), value.get() + 4 * kGiB + 1, 100'000), 0);
}

}  // namespace
}  // namespace leasehold::support
