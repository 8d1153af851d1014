#include "control/membership/wards.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "control/fake/fake_etcd.h"

namespace leasehold::control {
namespace {

class WardsTest : public testing::Test, Peers {
 protected:
  static constexpr uint64_t kWard = 20;

  WardsTest() { adopt(); }

  void adopt() {
    context_.map = std::make_shared<PartitionMap>(map_);
    wards_.note_map();
  }
  bool is_given(uint32_t up_since = 1, uint64_t cluster = 7, bool departing = false) {
    const nlohmann::json request{{"cluster", cluster}, {"process", kWard}, {"up_since", up_since}};
    return nlohmann::json::parse(wards_.answer(request, departing))["given"];
  }
  bool is_unheard_after(Duration time) {
    for (; time > 0s; time -= kTick) {
      clock_.advance(kTick);
      wards_.tick();
    }
    return wards_.unheard() == std::vector{kWard};
  }
  Member& ward() { return map_.members[1]; }

  void call(const Member&, std::string, Callback<std::string>) override { ADD_FAILURE(); }
  void tie(const Member&, Callback<std::shared_ptr<Lifeline>>) override { ADD_FAILURE(); }

  ManualClock clock_;
  FakeEtcd etcd_{clock_};
  FakeLink link_{etcd_, {}};
  PartitionMap map_{
      .cluster = 7,
      .members = {{.id = 1, .incarnation = 10, .up = true},
                  {.id = 2, .incarnation = kWard, .up = true, .changed = 1, .sponsors = {{10}}}}};
  Context context_{map_.members[0], 2, "", Keys(""), link_, *this, ForwardTime(clock_)};
  Wards wards_{context_};
};

TEST_F(WardsTest, OnlyAWardThatIsUpAndKnowsSinceWhenHasAWord) {
  EXPECT_TRUE(is_given());
  EXPECT_FALSE(is_given(2));
  EXPECT_FALSE(is_given(1, 8));
  EXPECT_FALSE(is_given(1, 7, true));
  const PartitionMap sound = map_;
  for (const auto& change : std::vector<std::function<void()>>{
           [&] { ward().up = false; }, [&] { ward().suspected = 2; }, [&] { ward().sponsors = {}; },
           [&] { map_.members[0].up = false; }}) {
    map_ = sound;
    change();
    adopt();
    EXPECT_FALSE(is_given());
  }
}

TEST_F(WardsTest, AWardThatIsDownIsUnheardOnceItsLastWordHasEnded) {
  is_unheard_after(1s);
  ASSERT_TRUE(is_given());
  ward().up = false;
  adopt();
  EXPECT_FALSE(is_unheard_after(kFreshness + kTick));
  EXPECT_TRUE(is_unheard_after(2 * kTick));
}

TEST_F(WardsTest, AChangeOfSponsorsBeginsTheSilenceAnew) {
  ASSERT_TRUE(is_unheard_after(kUnheardWait));
  ward().sponsors.since = 2;
  ward().up = false;
  adopt();
  EXPECT_FALSE(is_unheard_after(kFreshness + kTick));
}

TEST_F(WardsTest, BadRequestsHaveNoWord) {
  for (const char* text : {"{}", R"({"process": "20"})", R"({"process": 20, "up_since": []})"})
    EXPECT_FALSE(nlohmann::json::parse(wards_.answer(nlohmann::json::parse(text), false))["given"]);
}

}  // namespace
}  // namespace leasehold::control
