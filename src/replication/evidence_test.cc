#include "replication/evidence.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::replication {
namespace {

constexpr uint32_t kReads = 1000;

TEST(Evidence, ALongRunOfOverlappingReadsIsCountedExactly) {
  Evidence evidence;
  wire::Reading held{1, kReads, true};
  for (uint32_t done = 1; done <= kReads; ++done) {
    const wire::Reading next{done + 1, kReads - evidence.proves(kReads).known_reads(), true};
    evidence.add_name(std::exchange(held, next));
    ASSERT_EQ(evidence.proves(kReads).known_reads(), done);
  }
}

TEST(Evidence, NoNameCountsTwiceHoweverLateOrOftenItIsTold) {
  std::mt19937 random(1);
  for (const size_t overlap : {2, 60, 300}) {
    Evidence evidence;
    std::vector<wire::Reading> held;
    std::vector<wire::Reading> told;
    uint32_t done = 0;
    for (uint32_t id = 1; id < kReads; ++id) {
      held.push_back({id, kReads - evidence.proves(kReads).known_reads(), random() % 8 != 0});
      if (held.size() < overlap) continue;
      std::swap(held[random() % held.size()], held.back());
      done += told.emplace_back(held.back()).verified ? 1 : 0;
      held.pop_back();
      evidence.add_name(told.back());
      evidence.add_name(told[random() % told.size()]);
      ASSERT_LE(evidence.proves(kReads).known_reads(), done) << overlap;
    }
  }
}

}  // namespace
}  // namespace leasehold::replication
