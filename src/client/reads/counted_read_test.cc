#include "client/reads/counted_read.h"

#include <gtest/gtest.h>

#include <bitset>
#include <map>
#include <random>

#include "wire/runs.h"

namespace leasehold::client {
namespace {

TEST(CountedRead, CountsOnceAndOnlyWhenItsRangesCoverTheValue) {
  CountedRead read(10);
  read.add({6, 4});
  read.add({0, 3});
  EXPECT_FALSE(read.count(true));
  read.add({2, 4});
  EXPECT_EQ(read.count(true), Claim::kNone);
  EXPECT_FALSE(read.count(true) || read.count(false) || read.open_claim());
}

TEST(CountedRead, EachCountNamesWhatWasToldBefore) {
  CountedRead read(0);
  EXPECT_TRUE(read.open_claim());
  EXPECT_FALSE(read.is_whole());
  read.add({0, 0});
  EXPECT_EQ(read.count(false), Claim::kOpen);
  EXPECT_FALSE(read.count(false));
  EXPECT_EQ(read.count(true), Claim::kSpent);
}

TEST(CountedRead, OneThatIsGivenBackWithdrawsItsClaim) {
  CountedRead read(10);
  read.open_claim();
  read.add({0, 10});
  EXPECT_FALSE(read.must_withdraw_claim());
  read.forget();
  EXPECT_FALSE(read.count(true));
  EXPECT_TRUE(read.must_withdraw_claim());
}

TEST(CountedRead, AFailedCheckVoidsEarlierReadsUnlessALaterOnePasses) {
  CountedRead read(10);
  read.add({0, 10});
  read.note_check(false);
  EXPECT_FALSE(read.is_whole());
  read.note_check(true);
  EXPECT_TRUE(read.is_whole());
  read.note_check(false);
  read.add({0, 4});
  EXPECT_FALSE(read.is_whole());
  read.add({4, 6});
  EXPECT_TRUE(read.is_whole());
}

TEST(CountedRead, AWholeCopyFromBeforeAnyViewOutlastsAFailedCheck) {
  CountedRead read(10);
  read.add({0, 10});
  read.note_first_view();
  read.note_check(false);
  EXPECT_TRUE(read.is_whole());
}

TEST(CountedRead, IsWholeExactlyWhenTheRunsThatStandCoverEveryByte) {
  constexpr size_t kSize = 40;
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    CountedRead read(kSize);
    std::bitset<kSize> delivered;
    std::map<CountedRead::Offer, std::bitset<kSize>> offers;
    for (int step = 0; step < 40; ++step) {
      const uint64_t length = 1 + random() % 6;
      const Runs runs{static_cast<int64_t>(random() % 50) - 20, length, length + random() % 5,
                      1 + random() % 12};
      std::bitset<kSize> bytes;
      wire::for_each_run(runs, 0, kSize, [&](uint64_t offset, uint64_t, uint64_t size) {
        while (size-- > 0) bytes.set(offset + size);
      });
      const uint64_t choice = random() % 8;
      if (choice == 0) {
        read.add(runs);
        delivered |= bytes;
      } else if (choice < 5 || offers.empty()) {
        offers[read.offer(runs)] = bytes;
      } else if (const auto oldest = offers.extract(offers.begin()); choice == 5) {
        read.deliver(oldest.key());
        delivered |= oldest.mapped();
      } else {
        read.drop(oldest.key());
      }
      std::bitset<kSize> standing = delivered;
      for (const auto& [offer, offered] : offers) standing |= offered;
      ASSERT_EQ(read.is_whole(), standing.all()) << round << " " << step;
    }
  }
}

}  // namespace
}  // namespace leasehold::client
