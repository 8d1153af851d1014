#include "base/shared_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <utility>

namespace leasehold {
namespace {

struct Element {
  int value = 0;

  size_t digest() const { return value % 3; }
  bool operator==(const Element&) const = default;
};
using Elements = SharedList<Element>;

static_assert(std::random_access_iterator<Elements::const_iterator>);

TEST(SharedList, EveryVersionReadsAsAVectorWould) {
  constexpr size_t kSize = 300;
  std::mt19937 random(1);
  std::vector<Elements> lists;
  std::vector<std::vector<Element>> models{std::vector<Element>(kSize)};
  lists.emplace_back(models[0]);
  for (int step = 0; step < 400; ++step) {
    const size_t from = random() % 4 == 0 ? random() % lists.size() : lists.size() - 1;
    if (random() % 8 == 0) {
      const size_t place = random() % kSize;
      lists[from][place] = models[from][place] = {step};
      continue;
    }
    std::vector<Element> model = models[from];
    std::vector<uint16_t> places;
    Elements values;
    for (size_t left = random() % 20; left > 0; --left) {
      places.push_back(random() % kSize);
      values.push_back(model[places.back()] = {static_cast<int>(random() % 50)});
    }
    lists.push_back(lists[from].with(places, values));
    models.push_back(std::move(model));
  }
  for (size_t i = 0; i < lists.size(); ++i) {
    EXPECT_TRUE(std::ranges::equal(std::as_const(lists[i]), models[i])) << i;
    EXPECT_EQ(lists[i] == lists[0], models[i] == models[0]);
    const auto is_rare = [](Element each) { return each.value == 7; };
    std::vector<uint16_t> rare;
    for (size_t place = 0; place < kSize; ++place) {
      if (is_rare(models[i][place])) rare.push_back(place);
    }
    EXPECT_EQ(lists[i].where(is_rare), rare);
    EXPECT_EQ(lists[i].any(is_rare), !rare.empty());
  }
}

TEST(SharedList, StoresOnlyWhatIsNewAndLetsGoOfWhatWasReplaced) {
  const std::vector<uint16_t> place{7};
  const Elements first = Elements(std::vector<Element>(1000)).with({}, {});
  const Elements second = first.with(place, {{1}});
  EXPECT_EQ(&first[0], &first[999]);
  EXPECT_EQ(&first[0], &second[0]);

  Elements last = second.with({}, {});
  std::set<const Element*> homes;
  for (int value = 2; value < 100; ++value) {
    last = last.with(place, {{value}});
    homes.insert(&std::as_const(last)[0]);
  }
  EXPECT_GT(homes.size(), 1U);
  EXPECT_LT(homes.size(), 6U);
}

TEST(SharedList, ACopySharesNothing) {
  const Elements shared = Elements(std::vector<Element>(2)).with({}, {});
  Elements copy = shared;
  const Element& seen = std::as_const(copy)[0];
  copy[0].value = 1;
  EXPECT_EQ(seen.value, 1);
  EXPECT_EQ(shared[0].value, 0);
  EXPECT_EQ(copy[1].value, 0);
}

}  // namespace
}  // namespace leasehold
