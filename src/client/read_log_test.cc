#include "client/read_log.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

class ReadLogOfOneNode : public testing::Test {
 protected:
  // Of a new key each second. The node confirms each at once.
  void read(int count, bool is_alone) {
    for (; count > 0; --count) {
      now_ += 1s;
      ++hash_;
      const ReadLog::Entry entry = log_.note_granted(std::to_string(hash_), hash_, 1, 1, now_);
      log_.note_read(entry, {1, 1, now_, is_alone}, {7, 1, true}, now_);
    }
  }

  size_t to_report() {
    return log_.take_last_of([](uint64_t) { return true; }).size();
  }

  ReadLog log_;
  Time now_{0};
  uint64_t hash_ = 0;
};

TEST_F(ReadLogOfOneNode, KeepsReadsWhileTheNodeHasNoCopyToTell) {
  read(60, true);
  EXPECT_EQ(to_report(), 60U);
}

TEST_F(ReadLogOfOneNode, GivesTheNodeTimeToTellACopyThatReturns) {
  read(60, true);
  read(4, false);
  EXPECT_EQ(to_report(), 64U);
}

TEST_F(ReadLogOfOneNode, ForgetsReadsThatTheNodeHasLivedToPassOn) {
  read(60, true);
  read(10, false);
  EXPECT_EQ(to_report(), 5U);
}

}  // namespace
}  // namespace leasehold::client
