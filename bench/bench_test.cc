// A benchmark's figures are only as good as its checker and its arithmetic.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/units.h"
#include "bench/alarm.h"
#include "bench/crew.h"
#include "bench/inbox.h"
#include "bench/objects.h"
#include "bench/settings.h"
#include "bench/usage.h"

namespace leasehold::bench {
namespace {

std::string value_of(const Objects& objects, ObjectId id, uint64_t edition = 0) {
  const Objects::Tag tag = objects.tag(id, edition);
  return std::string(as_text(std::as_bytes(std::span(tag))))
      .append(as_text(objects.body(id, edition)));
}

TEST(Objects, EveryChangedByteIsCaught) {
  const Objects objects(1, "", "300B", 0);
  std::string value = value_of(objects, 7);
  ASSERT_TRUE(objects.matches(7, as_bytes(value)));
  for (char& byte : value) {
    byte ^= 1;
    EXPECT_FALSE(objects.matches(7, as_bytes(value))) << &byte - value.data();
    byte ^= 1;
  }
  EXPECT_FALSE(objects.matches(7, as_bytes(value).first(299)));
}

TEST(Objects, AnotherObjectAnotherRunOrAMixOfEditionsIsCaught) {
  const Objects objects(1, "", "300B", 0);
  EXPECT_FALSE(objects.matches(8, as_bytes(value_of(objects, 7))));
  EXPECT_FALSE(Objects(2, "", "300B", 0).matches(7, as_bytes(value_of(objects, 7))));
  const std::string torn =
      value_of(objects, 7, 1).substr(0, 200) + value_of(objects, 7, 2).substr(200);
  EXPECT_FALSE(objects.matches(7, as_bytes(torn)));
}

TEST(Objects, ARangeMatchesOnlyAtItsOwnOffset) {
  const Objects objects(1, "", "300B", 0);
  const std::string value = value_of(objects, 7);
  for (uint64_t offset = 0; offset < 280; ++offset) {
    EXPECT_TRUE(objects.matches_at(7, 0, offset, as_bytes(value).subspan(offset, 20)));
    EXPECT_FALSE(objects.matches_at(7, 0, offset + 1, as_bytes(value).subspan(offset, 20)));
  }
}

TEST(Objects, EvenTheSmallestAreDistinct) {
  const Objects objects(1, "", "16B", 0);
  std::set<std::string> values;
  for (ObjectId id = 0; id < 10000; ++id) values.insert(value_of(objects, id));
  EXPECT_EQ(values.size(), 10000);
}

TEST(Objects, KeysShareATagOnlyWithinAGroup) {
  const Objects objects(1, "run/", "16B", 0, 24);
  std::map<std::string, std::set<ObjectId>> groups;
  std::set<std::string> keys;
  for (ObjectId id = 0; id < 240; ++id) {
    const std::string key = *keys.insert(objects.key(id)).first;
    groups[key.substr(0, key.find('}'))].insert(id / 24);
  }
  EXPECT_EQ(keys.size(), 240);
  EXPECT_EQ(groups.size(), 10);
  for (const auto& [tag, numbers] : groups) EXPECT_EQ(numbers.size(), 1) << tag;
  EXPECT_EQ(Objects(1, "run/", "16B", 0).key(0x1f), "run/0000000000001f");
}

TEST(Objects, RolloutSizesHaveTheMeanOfTheirMixture) {
  const Objects objects(1, "", Settings("relay").text("sizes"), 8 * kMiB);
  // 0.3 * 264 + 0.67 * 12 KiB * e^0.5 + 0.03 * 320 KiB * e^0.32
  EXPECT_NEAR(objects.mean_size(), 27191, 100);
  EXPECT_THROW(Objects(1, "", "50% uniform 16B 32B", kMiB), std::runtime_error);
}

TEST(Histogram, QuantilesAreNeverLowAndWithinOnePercent) {
  Histogram times;
  for (int64_t micros = 1; micros <= 100000; ++micros) times.add(micros * 1us);
  for (const double share : {0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(seconds(times.quantile(share)), 0.1 * share - 1e-9);
    EXPECT_LE(seconds(times.quantile(share)), 0.101 * share);
  }
  EXPECT_NEAR(times.share_over(5ms), 0.95, 0.001);
}

TEST(Crew, PercentilesAreTakenOverEveryProcess) {
  Crew crew;
  crew.add(4, [](Worker& worker) {
    worker.start();
    worker.tally.counts["puts"] = 10;
    worker.tally.values["seconds"] = static_cast<double>(1 + worker.index);
    worker.tally.times["wait"].add(worker.index == 0 ? 1ms : 1us, 100);
  });
  const auto figures = crew.run().figures();
  EXPECT_EQ(figures.at("puts_per_second"), 10);
  EXPECT_NEAR(figures.at("wait_p50_us"), 1, 0.01);
  EXPECT_NEAR(figures.at("wait_p99_us"), 1000, 10);
}

TEST(Crew, OneFailureEndsThoseWaitingForIt) {
  Crew crew;
  crew.add(3, [](Worker& worker) { worker.start(); });
  crew.add(1, [](Worker&) { throw std::runtime_error("no store"); });
  EXPECT_THROW(crew.run(), std::runtime_error);
}

TEST(Alarm, EndsASleepAtItsTimeOrWhenAnotherProcessRings) {
  const Shared<Alarm> alarm;
  const Time soon = boot_time() + 5ms;
  alarm->set(soon);
  alarm->sleep();
  EXPECT_GE(boot_time(), soon);

  const Time late = boot_time() + 1min;
  alarm->set(late);
  Crew crew;
  crew.add(1, [&](Worker&) { alarm->sleep(); });
  crew.add(1, [&](Worker&) { alarm->ring(); });
  crew.run();
  EXPECT_LT(boot_time(), late);
}

TEST(Inbox, KeysOfAnyLengthArriveWholeFromWritersThatLapTheRing) {
  constexpr uint64_t kEach = 3000;
  const auto keys_of = [](ObjectId id) {
    return std::string(mix(id) % 2000, static_cast<char>(id));
  };
  const Shared<Inbox> inbox;
  Crew crew;
  crew.add(2, [&](Worker& worker) {
    for (ObjectId id = worker.index; id < 2 * kEach; id += 2)
      inbox->push({.first = id, .count = 1, .keys = keys_of(id)});
  });
  crew.add(1, [&](Worker& worker) {
    std::set<ObjectId> ids;
    std::string keys;
    for (Stored stored; ids.size() < 2 * kEach;) {
      if (!inbox->pop(stored, keys)) continue;
      if (ids.insert(stored.first).second && stored.keys == keys_of(stored.first))
        ++worker.tally.counts["whole"];
    }
  });
  EXPECT_EQ(crew.run().count("whole"), 2 * kEach);
  EXPECT_TRUE(inbox->empty());
}

TEST(Tally, TellsWhatTheSlowestWaitsHadInCommon) {
  Tally part;
  for (const auto& [wait, count, bytes] : {std::tuple{1ms, 980, 10}, {50ms, 20, 510}}) {
    part.times["put_wait"].add(wait, count);
    part.amounts["put_wait"]["bytes"].add(wait, uint64_t{1} * count * bytes);
  }
  Tally sum;
  for (int machine = 0; machine < 2; ++machine) sum.add_json(part.to_json());
  EXPECT_NEAR(sum.figures().at("put_wait_mean_bytes"), 20, 1e-6);
  EXPECT_NEAR(sum.figures().at("put_wait_slowest_bytes"), 510, 1e-6);
}

TEST(Usage, CountsDescendants) {
  const Shared<std::atomic<double>> seen;
  run_alone([&](Worker&) {
    const pid_t root = getpid();
    run_alone([&](Worker&) {
      while (own_usage().cpu_us < 100e3) continue;
      seen[0] = usage_of({root}).cpu_us;
    });
  });
  EXPECT_GE(seen[0], 80e3);  // /proc rounds both user and system time down to 10 ms.
}

TEST(Settings, DefaultsShrinkWithTheMachineAndChoicesDoNot) {
  Settings settings = Settings("relay").with("readers", "14");
  settings.shrink(2, 32 * kMiB);
  EXPECT_EQ(settings.count("writers"), 1);
  EXPECT_EQ(settings.count("readers"), 14);
  EXPECT_EQ(settings.count("memory"), 32 * kMiB);
}

TEST(Settings, AValueOfTheWrongKindIsRefused) {
  for (const auto& [key, value] : {std::pair{"rate", "-1"},
                                   {"memory", "4G"},
                                   {"duration", "5"},
                                   {"reads", "yes"},
                                   {"leak_share", "nan"},
                                   {"raet", "1"}}) {
    EXPECT_THROW(Settings("relay").choose(key, value), std::runtime_error) << key;
  }
}

}  // namespace
}  // namespace leasehold::bench
