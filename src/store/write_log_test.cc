#include "store/write_log.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace leasehold::store {
namespace {

TEST(WriteLog, FindsWhatAPlainRingWouldHoweverSeldomItIsSearched) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(64 * kMiB, 0));
  const size_t size = memory.geometry().log_entries;
  ASSERT_GT(size, 512U);
  ASSERT_TRUE(memory.at<NodeState>(segment::kStateOffset)->verify().ok());
  WriteLog log(memory, 0);
  std::deque<uint64_t> ids;  // Newest first.
  std::mt19937_64 random(1);
  Version version = 0;
  for (int round = 0; round < 300; ++round) {
    if (round % 100 == 99) {
      log.clear();
      ids.clear();
    }
    for (uint64_t writes = random() % (round % 10 == 0 ? 2 * size : 300); writes > 0; --writes) {
      log.add(0, ids.emplace_front(1 + random() % (2 * size)), ++version);
      if (ids.size() > size) ids.pop_back();
    }
    for (int search = 0; search < 20 && !ids.empty(); ++search) {
      const uint64_t id = search == 0 ? ids.back() : 1 + random() % (2 * size);
      const auto found = std::ranges::find(ids, id);
      ASSERT_EQ(log.find(0, id), found == ids.end() ? 0 : version - (found - ids.begin()));
    }
  }
}

}  // namespace
}  // namespace leasehold::store
