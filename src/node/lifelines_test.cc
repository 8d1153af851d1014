#include "node/lifelines.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "base/random.h"
#include "wire/gate.h"

namespace leasehold::node {
namespace {

using control::Lifeline;

class Lifelines : public testing::Test {
 protected:
  void SetUp() override {
    Result<wire::Listener> listener = wire::bind_tcp("127.0.0.1:0");
    ASSERT_TRUE(listener.ok());
    address_ = listener->address.text();
    const auto admit = [this](wire::Channel channel, wire::Hello hello) {
      if (relayed_) hello.route += " by a relay";
      if (forged_) ++hello.lifeline_key;
      held_->hold(std::move(channel), hello, lacks_secret_ ? "another" : "");
      admitted_.release();
    };
    auto gate =
        wire::Gate::open(std::move(listener->socket), {.incarnation = random_value<uint64_t>(),
                                                       .max_connections = 100,
                                                       .connections = [] { return 0; },
                                                       .ticks = [] { return 0; },
                                                       .admit = admit});
    ASSERT_TRUE(gate.ok());
    gate_ = *std::move(gate);
  }

  std::shared_ptr<Lifeline> tie() {
    const auto tied = tie_lifeline({}, {.address = address_}, 1min);
    if (!tied.ok()) throw std::runtime_error(tied.error().message);
    admitted_.acquire();
    return *tied;
  }

  static Lifeline::State last_state(Lifeline& lifeline) {
    for (const Time end = boot_time() + 1min; boot_time() < end; std::this_thread::sleep_for(1ms)) {
      if (lifeline.state() != Lifeline::State::kHolds) break;
    }
    return lifeline.state();
  }

  std::string address_;
  std::atomic<bool> relayed_ = false;
  std::atomic<bool> forged_ = false;
  std::atomic<bool> lacks_secret_ = false;
  std::counting_semaphore<> admitted_{0};
  std::optional<HeldLifelines> held_{std::in_place};
  std::unique_ptr<wire::Gate> gate_;
};

TEST_F(Lifelines, OneEndsWithItsHolderAndNotWithTheGate) {
  const auto lifeline = tie();
  gate_.reset();
  EXPECT_EQ(lifeline->state(), Lifeline::State::kHolds);
  held_.reset();
  EXPECT_EQ(last_state(*lifeline), Lifeline::State::kEnded);
}

TEST_F(Lifelines, OneThatIsResetToMakeRoomProvesNothing) {
  const auto lifeline = tie();
  for (int i = 0; i < 20; ++i) tie();
  EXPECT_EQ(last_state(*lifeline), Lifeline::State::kBroken);
}

TEST_F(Lifelines, ACloseThatLacksTheSignatureProvesNothing) {
  const auto genuine = tie();
  forged_ = true;
  const auto forged = tie();
  held_.reset();
  EXPECT_EQ(last_state(*genuine), Lifeline::State::kEnded);
  EXPECT_EQ(forged->state(), Lifeline::State::kHolds);
}

TEST_F(Lifelines, ACloseByOneWhoHasOnlyReadTheHandshakeProvesNothing) {
  const auto genuine = tie();
  lacks_secret_ = true;
  const auto forged = tie();
  held_.reset();
  EXPECT_EQ(last_state(*genuine), Lifeline::State::kEnded);
  EXPECT_EQ(forged->state(), Lifeline::State::kHolds);
}

TEST_F(Lifelines, NoneIsTiedThroughARelay) {
  relayed_ = true;
  EXPECT_EQ(tie(), nullptr);
}

}  // namespace
}  // namespace leasehold::node
