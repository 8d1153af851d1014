#include "client/seat.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/random.h"
#include "wire/socket.h"

namespace leasehold::client {
namespace {

// SCHED_IDLE is treated as the real-time policies are, and needs no privilege.
TEST(Seat, IsGivenUpByAThreadThatStopsTakingTurns) {
  const std::string name = "seat-test-" + std::to_string(random_value<uint64_t>());
  std::vector<Result<Fd>> stations;
  for (const int core : wire::usable_cores())
    stations.push_back(wire::bind_datagrams(name + "/0/" + std::to_string(core)));
  const std::jthread caller([&] {
    Seat seat(name, wire::Role::kControl, 1);
    seat.take(1s, true);
    EXPECT_TRUE(seat.at_station());
    const sched_param none{};
    ASSERT_EQ(sched_setscheduler(0, SCHED_IDLE, &none), 0);
    seat.take(2s, true);
    EXPECT_FALSE(seat.at_station());
  });
}

}  // namespace
}  // namespace leasehold::client
