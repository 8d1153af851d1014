#include "wire/completions.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace leasehold::wire {
namespace {

TEST(Completions, ActAsAMapThatNeverReusesAnId) {
  Completions<int> table;
  std::map<uint32_t, int> model;
  std::mt19937 random(1);
  uint32_t last = 0;
  for (int step = 0; step < 100'000; ++step) {
    if (random() % 8 == 0) {
      const uint32_t id = table.submit(step);
      ASSERT_GT(id, std::exchange(last, id));
      model[id] = step;
      continue;
    }
    const uint32_t id = last + 2 - random() % 40;
    const auto expected = model.extract(id);
    ASSERT_EQ(table.complete(id), expected ? std::optional(expected.mapped()) : std::nullopt);
    ASSERT_EQ(table.size(), model.size());
  }
  std::map<uint32_t, int> left;
  table.for_each([&](uint32_t id, int entry) {
    left[id] = entry;
    table.complete(id);
  });
  EXPECT_FALSE(left.empty());
  EXPECT_EQ(left, model);
  EXPECT_TRUE(table.empty());
}

}  // namespace
}  // namespace leasehold::wire
