#include "weights/delta/codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace leasehold::weights::delta {
namespace {

using Block = std::vector<std::byte>;

Block changed(Block block, double share, std::mt19937& random) {
  std::bernoulli_distribution changes(share);
  for (std::byte& each : block) {
    if (changes(random)) each = static_cast<std::byte>(random());
  }
  return block;
}

TEST(Codec, GivesTheExactBytesAtAnySizeWithEveryScanner) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const Scanner scanner : scanners()) {
    Codec codec(scanner);
    for (const size_t size : {1UL, 2UL, 63UL, 130UL, 32769UL, kBlockBytes - 1, kBlockBytes}) {
      for (const double share : {0.0, 0.00002, 0.01, 0.12, 0.14, 1.0}) {
        Block shadow = changed(Block(size), 1, random);
        Block reader = shadow;
        const Block fresh = changed(shadow, share, random);
        std::optional<Change> change = codec.update(shadow.data(), fresh);
        EXPECT_TRUE(size < kBlockBytes || change.has_value() == (share < 0.13));
        if (!change) change = Change::replacing_with(shadow);
        ASSERT_TRUE(codec.apply(*change, {{MutableBytes(reader).first(size / 3),
                                           MutableBytes(reader).subspan(size / 3)}}));
        ASSERT_TRUE(shadow == fresh && reader == fresh) << size << " " << share;
        EXPECT_EQ(change->result, checksum(fresh));
      }
    }
  }
}

TEST(Codec, TakesUnderTwelveBitsForEachStepToANeighbouringValue) {
  std::mt19937 random(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<uint16_t> old(kBlockBytes / 2);
  std::ranges::generate(old, std::ref(random));
  std::vector<uint16_t> fresh = old;
  const size_t changes = old.size() / 50;
  for (size_t i = 0; i < changes; ++i) fresh[random() % fresh.size()] += i % 2 == 0 ? 1 : -1;
  const std::optional<Change> change =
      Codec().update(reinterpret_cast<std::byte*>(old.data()), std::as_bytes(std::span(fresh)));
  EXPECT_LT(8 * change.value().size(), 12 * changes);
}

TEST(Codec, ADamagedChangeStaysInItsBlockAndIsNoticed) {
  std::mt19937 random(3);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Codec codec;
  const Block old = changed(Block(4001), 1, random);
  const Block fresh = changed(old, 0.05, random);
  const Change change = codec.update(Block(old).data(), fresh).value();
  Block shorter(100);
  EXPECT_FALSE(codec.apply(change, {{shorter}}));
  for (int round = 0; round < 3000; ++round) {
    Change damaged = change;
    std::string& field = *std::array{&damaged.gaps, &damaged.narrow, &damaged.wide}[round % 3];
    field[random() % field.size()] = static_cast<char>(round / 3);
    Block reader = old;
    const bool accepted = codec.apply(damaged, {{reader}}) && checksum(reader) == change.result;
    ASSERT_TRUE(!accepted || reader == fresh);
  }
}

}  // namespace
}  // namespace leasehold::weights::delta
