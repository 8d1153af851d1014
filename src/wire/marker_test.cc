#include "wire/marker.h"

#include <gtest/gtest.h>

#include "base/key.h"

namespace leasehold::wire {
namespace {

bool may_be_saved(std::string_view prefix, std::initializer_list<Marker> markers) {
  std::vector<std::string> keys;
  for (const Marker& marker : markers) keys.push_back(marker.key());
  return unfinished_work(markers_in(keys), prefix).empty();
}

TEST(MarkerTest, ARemovalStopsTheSavesOfItsPrefixAndOfLongerOnes) {
  const Marker removal = Marker::of(Marker::Kind::kRemoval, "a/b/", 1);
  for (const char* prefix : {"a/b/", "a/b/c/"}) EXPECT_FALSE(may_be_saved(prefix, {removal}));
  for (const char* prefix : {"a/", "a/c/"}) EXPECT_TRUE(may_be_saved(prefix, {removal}));
}

TEST(MarkerTest, ALoadStopsTheSavesOfEveryPrefixThatOverlaps) {
  const Marker load = Marker::of(Marker::Kind::kLoad, "a/b/", 1);
  const Marker part = Marker::of(Marker::Kind::kWhole, "a/b/c/", 1);
  for (const char* prefix : {"a/", "a/b/", "a/b/c/"})
    EXPECT_FALSE(may_be_saved(prefix, {load, part}));
  EXPECT_TRUE(may_be_saved("a/c/", {load}));
}

TEST(MarkerTest, APartThatIsWholeAgainIsExcusedOnlyFromTheRemovalThatItNames) {
  const Marker first = Marker::of(Marker::Kind::kRemoval, "", 1);
  const Marker part = Marker::of(Marker::Kind::kWhole, "a/b/", 1);
  EXPECT_TRUE(may_be_saved("a/b/c/", {first, part}));
  EXPECT_FALSE(may_be_saved("a/", {first, part}));
  EXPECT_FALSE(may_be_saved("a/b/", {first, part, Marker::of(Marker::Kind::kRemoval, "a/", 2)}));
}

TEST(MarkerTest, PrefixesAsLongAsAKeyAreToldApart) {
  for (size_t size = 970; size <= kMaxKeySize; ++size) {
    const std::string own(size, 'a');
    const std::string other = own.substr(1) + 'b';
    const Marker removal = Marker::of(Marker::Kind::kRemoval, own, 1);
    EXPECT_TRUE(check_key(removal.key()).ok());
    EXPECT_FALSE(may_be_saved(own, {removal}));
    EXPECT_TRUE(may_be_saved(other, {removal}));
    EXPECT_TRUE(removal.is_within(own));
    EXPECT_FALSE(removal.is_within(other));
  }
}

TEST(MarkerTest, ItsKeyIsAPlainValuesWhateverItsPrefix) {
  const std::string item = "q" + std::string(kItemInfix) + std::string(15, 'a');
  const std::string key = Marker::of(Marker::Kind::kLoad, item, UINT64_MAX).key(7);
  EXPECT_EQ(kind_of(key), KeyKind::kValue);
  EXPECT_EQ(subject_of(key), item);
  EXPECT_FALSE(Marker::in(key + "x"));
}

}  // namespace
}  // namespace leasehold::wire
