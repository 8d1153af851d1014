#include "store/index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <utility>

#include "base/key.h"

namespace leasehold::store {
namespace {

Key at(uint32_t position, std::string_view text = "key") {
  return {text, uint64_t{position} << 32};
}

// A quarter of the positions collide, at either end of the table.
uint32_t random_position(std::mt19937& random) {
  return random() % 4 == 0 ? static_cast<uint32_t>(random() % 16) - 8 : random();
}

TEST(Index, AgreesWithAMapAsItGrowsAndShrinks) {
  std::mt19937 random(1);
  Index index;
  std::map<uint32_t, uint32_t> positions;
  for (int step = 0; step < 40'000; ++step) {
    const uint32_t id = random() % 1000;
    const bool growing = step / 10'000 % 2 == 0;
    const uint32_t position = positions.contains(id) ? positions[id] : random_position(random);
    const auto found = index.find(at(position), [id](uint32_t slot) { return slot == id; });
    ASSERT_EQ(found.has_value(), positions.contains(id));
    if (found && (!growing || random() % 8 == 0)) {
      index.erase(at(position), id);
      positions.erase(id);
    } else if (!found && growing) {
      index.insert(at(positions[id] = position), id);
    }
    ASSERT_EQ(index.size(), positions.size());
  }
  EXPECT_LT(index.bytes(), 1000U);
}

TEST(Index, AScanSeesEachLastingEntryOnceThroughResizes) {
  std::mt19937 random(2);
  Index index;
  constexpr uint32_t kLasting = 200;
  for (uint32_t id = 0; id < kLasting; ++id) index.insert(at(random_position(random)), id);
  std::vector<uint32_t> seen;
  std::map<uint32_t, uint32_t> passing;
  for (uint64_t from = 0; from < kEndPosition;) {
    const uint64_t next = index.scan(from, 10, seen);
    ASSERT_GT(next, from);
    from = next;
    const uint32_t wanted = passing.empty() ? random() % 3000 : 0;
    for (const auto& [id, position] : std::exchange(passing, {})) index.erase(at(position), id);
    for (uint32_t id = kLasting; id < wanted; ++id) index.insert(at(passing[id] = random()), id);
  }
  for (uint32_t id = 0; id < kLasting; ++id) EXPECT_EQ(std::count(seen.begin(), seen.end(), id), 1);
}

// As repair fills a partition, and a sweep then empties it.
TEST(Index, EntriesThatComeAndGoInOrderOfPositionMakeNoLongRunAndNoLongPage) {
  constexpr uint32_t kEntries = 100'000;
  std::mt19937 random(3);
  std::vector<uint32_t> positions(kEntries);
  std::ranges::generate(positions, std::ref(random));
  std::ranges::sort(positions);
  Index index;
  const auto check = [&](uint32_t first, uint32_t end) {
    // Its cells are enough for all, so that the part which is in use is not overfull.
    if (end - first > kEntries / 20) {
      ASSERT_GT(index.bytes() / 8, kEntries * 3 / 4);
    }
    std::vector<uint32_t> ids;
    for (uint64_t from = 0; from < kEndPosition;) {
      const size_t before = ids.size();
      from = index.scan(from, 1024, ids);
      ASSERT_LT(ids.size() - before, 4096);
    }
    ASSERT_EQ(ids.size(), end - first);
  };
  for (uint32_t id = 0; id < kEntries && !HasFailure(); ++id) {
    if (id % 6000 == 0) check(0, id);
    index.insert(at(positions[id]), id);
  }
  EXPECT_LT(index.bytes() / 8, kEntries * 3);
  for (uint32_t id = 0; id < kEntries && !HasFailure(); ++id) {
    if (id % 6000 == 0) check(id, kEntries);
    index.erase(at(positions[id]), id);
  }
  EXPECT_LT(index.bytes(), 1000U);
}

TEST(Index, KeysThatWereMadeToCrowdAreEachFoundInAFewTries) {
  constexpr uint32_t kEntries = 6000;
  for (const uint32_t at_each : {kEntries, 10U, 1U}) {
    Index index;
    std::vector<std::string> texts;
    const auto key = [&](uint32_t id) { return at(UINT32_MAX - id / at_each, texts[id]); };
    for (uint32_t id = 0; id < kEntries; ++id) {
      texts.push_back(std::to_string(id));
      index.insert(key(id), id);
    }
    std::vector<uint32_t> ids;
    for (uint64_t from = 0; from < kEndPosition;) from = index.scan(from, 1024, ids);
    ASSERT_EQ(ids.size(), kEntries);
    for (const uint32_t id : ids) {
      int tries = 0;
      ASSERT_EQ(index.find(key(id), [&](uint32_t slot) { return ++tries <= 9 && slot == id; }), id);
      index.erase(key(id), id);
    }
    EXPECT_LT(index.bytes(), 1000U);
  }
}

}  // namespace
}  // namespace leasehold::store
