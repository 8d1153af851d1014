#include "segment/memo.h"

#include <gtest/gtest.h>

#include <cstring>

namespace leasehold::segment {
namespace {

using enum Memo::Topic;

class Memos : public testing::Test {
 protected:
  std::string after_restart(Memo::Topic topic) { return std::string(Memo(memory_, topic).text()); }

  PrivateMemory memory_{Geometry::for_memory(kMiB, 1)};
};

TEST_F(Memos, ATornTextLeavesTheOneBefore) {
  Memo memo(memory_, kClients);
  for (const char* text : {"first", "second", "third"}) memo.replace(text);
  EXPECT_EQ(after_restart(kClients), "third");
  *memory_.at<uint8_t>(memo.text().data() - memory_.at<char>(0)) ^= 1U;
  EXPECT_EQ(after_restart(kClients), "second");
  EXPECT_EQ(after_restart(kPrefixLocks), "");
}

TEST_F(Memos, TheLargestShareNoRoomWithTheNotesOrTheirLog) {
  const auto text = [](Memo::Topic topic, char turn) {
    return std::string(kMemoRoom - 16, topic == kClients ? turn : 'z');
  };
  for (const Memo::Topic topic : {kPrefixLocks, kClients}) {
    for (const char turn : {'a', 'b'}) Memo(memory_, topic).replace(text(topic, turn));
  }
  const Geometry& geometry = memory_.geometry();
  for (const uint32_t place : {0, 1})
    std::memset(memory_.at<char>(geometry.notes_offset(place)), '?', kLargestNotes);
  for (uint64_t byte = 0; byte < kNoteLogRoom; byte += kPageSize)
    std::memset(memory_.at<char>(geometry.note_log_offset(byte)), '?', kPageSize);
  EXPECT_EQ(geometry.note_log_offset(kNoteLogRoom), geometry.single_state_offset());
  for (const Memo::Topic topic : {kPrefixLocks, kClients})
    EXPECT_TRUE(after_restart(topic) == text(topic, 'b'));
}

}  // namespace
}  // namespace leasehold::segment
