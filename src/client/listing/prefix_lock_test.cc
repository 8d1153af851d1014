#include "client/listing/prefix_lock.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::client {
namespace {

TEST(WritesOfLocks, DifferInTheBitsThatALogKeepsAndNameTheirLock) {
  constexpr uint64_t kLogged = (uint64_t{1} << 52) - 1;
  std::mt19937_64 random(1);
  std::set<uint64_t> logged;
  for (int locks = 0; locks < 20'000; ++locks) {
    const uint64_t lock = random() | wire::kLoadsBit;
    for (uint32_t number = 1; number <= 4; ++number) {
      const uint64_t id = id_of_write(lock, number);
      ASSERT_EQ(wire::load_of(id), wire::load_of(lock));
      ASSERT_TRUE(logged.insert(id & kLogged).second);
    }
  }
}

}  // namespace
}  // namespace leasehold::client
