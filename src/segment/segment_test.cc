#include "segment/segment.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <fstream>

#include "../../tests/support/scratch.h"
#include "segment/reader.h"

namespace leasehold::segment {
namespace {

class SegmentTest : public testing::Test {
 protected:
  // Leaves a closed segment with one known byte in its arena.
  void SetUp() override { *(*Segment::open(path_, geometry_))->at<char>(first_byte_) = 'x'; }

  std::string refusal(const Geometry& geometry) const {
    const auto segment = Segment::open(path_, geometry);
    return segment.ok() ? "" : segment.error().message;
  }
  char byte_at(uint64_t offset) const {
    char byte = 0;
    EXPECT_EQ(pread(Fd(open(path_.c_str(), O_RDONLY)).get(), &byte, 1, offset), 1);
    return byte;
  }
  void set_byte(uint64_t offset, int byte) const {
    EXPECT_EQ(pwrite(Fd(open(path_.c_str(), O_WRONLY)).get(), &byte, 1, offset), 1);
  }
  void expect_refused(const std::string& cause, const Geometry& geometry) const {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, cause, refusal(geometry));
    EXPECT_EQ(byte_at(first_byte_), 'x');
  }

  support::Scratch scratch_;
  std::string path_ = scratch_.path("segment");
  Geometry geometry_ = Geometry::for_memory(kMiB, 0);
  uint64_t first_byte_ = geometry_.arena_offset();
};

TEST_F(SegmentTest, ReopensWithItsBytesAndIdentityUnderANewIncarnation) {
  auto first = *Segment::open(path_, geometry_);
  const uint64_t node = first->header().node_id;
  const uint64_t incarnation = first->header().incarnation;
  const auto reader = *Reader::open(*first->open_read_only());
  EXPECT_TRUE(reader->alive(incarnation));
  first.reset();
  EXPECT_FALSE(reader->alive(incarnation));

  const auto second = *Segment::open(path_, geometry_);
  EXPECT_EQ(second->header().node_id, node);
  EXPECT_EQ(*second->at<char>(first_byte_), 'x');
  EXPECT_FALSE(reader->alive(incarnation));
  EXPECT_TRUE(reader->alive(second->header().incarnation));
}

TEST_F(SegmentTest, OneInUseIsNeitherOpenedNorWiped) {
  const auto owner = *Segment::open(path_, geometry_);
  EXPECT_FALSE(Segment::wipe(path_).ok());
  expect_refused("in use", geometry_);
}

TEST_F(SegmentTest, OneOfAnotherSizeIsRefused) {
  expect_refused("--memory", Geometry::for_memory(2 * kMiB, 0));
  expect_refused("--max-objects", Geometry::for_memory(kMiB, 1));
}

TEST_F(SegmentTest, KeepsTheRoomForRecordsThatItWasMadeWith) {
  Geometry roomier = geometry_;
  roomier.heap_bytes += kHugePage;
  const auto segment = Segment::open(path_, roomier);
  ASSERT_TRUE(segment.ok()) << segment.error().message;
  EXPECT_EQ((*segment)->geometry(), geometry_);
}

TEST_F(SegmentTest, OneOfAnotherFormatIsRefused) {
  set_byte(offsetof(Header, format), 99);
  expect_refused("format 99", geometry_);
}

// A kill just before a migration's last step leaves the length of that release's format.
TEST_F(SegmentTest, OneOfAnEarlierFormatIsMigratedThoughAKillCutThatShort) {
  for (const int format : {2, 1}) {
    for (const uint64_t size : {geometry_.total(format), geometry_.total(2), geometry_.total()}) {
      set_byte(offsetof(Header, format), format);
      std::filesystem::resize_file(path_, size);
      const auto segment = *Segment::open(path_, geometry_);
      const Header& header = segment->header();
      EXPECT_EQ(header.format, kFormat);
      EXPECT_EQ(header.boots_in_format_1, format == 1 ? header.boots - 1 : 0);
      EXPECT_EQ(std::filesystem::file_size(path_), geometry_.total());
      EXPECT_EQ(*segment->notes(), "");
      EXPECT_EQ(byte_at(first_byte_), 'x');
    }
  }
}

TEST_F(SegmentTest, ItsNotesOutlastAReplacementThatIsCutShortAndDamageIsSeen) {
  for (const char* notes : {"first", "second"})
    ASSERT_TRUE((*Segment::open(path_, geometry_))->replace_notes(notes).ok());
  set_byte(geometry_.notes_offset(1), '?');
  EXPECT_EQ(*(*Segment::open(path_, geometry_))->notes(), "second");
  set_byte(geometry_.notes_offset(0), '?');
  EXPECT_FALSE((*Segment::open(path_, geometry_))->notes().ok());
}

TEST_F(SegmentTest, OneThatWasCutShortIsRefused) {
  std::filesystem::resize_file(path_, geometry_.arena_end());
  expect_refused("damaged", geometry_);
}

TEST_F(SegmentTest, OneOnADiskIsRefusedAfterAReboot) {
  struct statfs system {};
  if (statfs(".", &system) != 0 || system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "no disk here";
  path_ = "segment-test-" + std::to_string(getpid());
  SetUp();
  EXPECT_EQ(refusal(geometry_), "");
  set_byte(offsetof(Header, machine_boot), '?');
  expect_refused("before the machine last started", geometry_);
  EXPECT_TRUE(Segment::wipe(path_).ok());
}

TEST_F(SegmentTest, OneThatLostItsNameIsNotUsed) {
  const Fd file(open(path_.c_str(), O_RDONLY));
  ASSERT_TRUE(Segment::wipe(path_).ok());
  path_ = "/proc/self/fd/" + std::to_string(file.get());  // As a node that awaited the lock has it.
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "was wiped", refusal(geometry_));
}

TEST_F(SegmentTest, AForeignFileIsNeitherOpenedNorWiped) {
  path_ = scratch_.write("notes", "somebody's notes");
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "not a Leasehold segment", refusal(geometry_));
  EXPECT_FALSE(Segment::wipe(path_).ok());
  EXPECT_EQ(scratch_.read("notes"), "somebody's notes");
}

TEST_F(SegmentTest, AnEmptyFileIsNotWiped) {
  path_ = scratch_.write("empty", "");
  EXPECT_FALSE(Segment::wipe(path_).ok());
  EXPECT_TRUE(std::filesystem::exists(path_));
}

TEST_F(SegmentTest, NoDamageToTheHeaderGetsItWiped) {
  for (uint64_t offset = 0; offset < sizeof(Header); ++offset) {
    const char before = byte_at(offset);
    set_byte(offset, before ^ 1);
    const bool refused = !refusal(geometry_).empty();
    EXPECT_TRUE(refused || offset >= offsetof(Header, boots)) << "byte " << offset;
    ASSERT_EQ(byte_at(first_byte_), 'x') << "byte " << offset;
    set_byte(offset, before);
  }
}

TEST_F(SegmentTest, OnlyItsOwnerCanReadItAndAClientCannotWrite) {
  const auto segment = *Segment::open(path_, geometry_);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms(0600));
  const Fd file = *segment->open_read_only();
  EXPECT_FALSE(map_memory(kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get()));
}

TEST_F(SegmentTest, AClientOfItsOwnUserCannotReopenItForWriting) {
  if (std::system("unshare --user --mount --propagation unchanged true") != 0)
    GTEST_SKIP() << "this user cannot make namespaces";
  for (const std::string& path : {path_, std::string()}) {
    const auto segment = *Segment::open(path, geometry_);
    const Fd file = *segment->open_read_only();
    const std::string again = "/proc/self/fd/" + std::to_string(file.get());
    EXPECT_FALSE(Fd(open(again.c_str(), O_RDWR)));
    EXPECT_NE(truncate(again.c_str(), 0), 0);
    EXPECT_NE(fchmod(file.get(), 0666), 0);
  }
}

TEST_F(SegmentTest, WipingFreesItsPagesThoughAClientStillMapsThem) {
  const Fd file(open(path_.c_str(), O_RDONLY));
  const auto reader = *Reader::open(Fd(dup(file.get())));
  ASSERT_TRUE(Segment::wipe(path_).ok());
  struct stat status {};
  fstat(file.get(), &status);
  EXPECT_EQ(status.st_nlink, 0U);
  EXPECT_LE(static_cast<uint64_t>(status.st_blocks) * 512, kHugePage);
}

TEST_F(SegmentTest, AllItsPagesCanBeFreedButThoseThatAreWanted) {
  (*Segment::open(path_, geometry_))->free_all_but({{first_byte_ + 16, 16}});
  struct stat status {};
  stat(path_.c_str(), &status);
  EXPECT_LE(static_cast<uint64_t>(status.st_blocks) * 512, 2 * kHugePage);
  EXPECT_EQ(byte_at(first_byte_), 'x');
}

TEST_F(SegmentTest, ExtentsThatMeetAtPageBoundariesMapAsOne) {
  set_byte(first_byte_ + 3 * kPageSize - 1, 'w');
  const auto reader = *Reader::open(Fd(open(path_.c_str(), O_RDONLY)));
  std::vector<Extent> extents{{first_byte_ + 3 * kPageSize - 16, 16}, {first_byte_, 16}};
  const Joined joined = reader->join(extents);
  ASSERT_TRUE(joined);
  EXPECT_EQ(as_text({joined.get() + kPageSize - 1, 2}), "wx");
  extents[1].offset += 16;
  EXPECT_FALSE(reader->join(extents));
}

TEST_F(SegmentTest, JoinsLeaveTheProcessMostOfItsMappings) {
  size_t limit = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> limit;
  if (limit == 0 || limit > 1U << 20) GTEST_SKIP() << "the limit is out of reach";
  const auto reader = *Reader::open(Fd(open(path_.c_str(), O_RDONLY)));
  const std::vector<Extent> extents(4, {first_byte_, kPageSize});
  std::vector<Joined> held;
  while (Joined joined = reader->join(extents)) held.push_back(std::move(joined));
  EXPECT_EQ(held.size(), limit / 8 / extents.size());
  held.pop_back();
  EXPECT_TRUE(reader->join(extents));
}

TEST(Geometry, BoundsChecksDoNotWrapAtAnySize) {
  for (const uint64_t memory : {kMinMemory, uint64_t{400'000'000'000}, kMaxMemory}) {
    const Geometry geometry = Geometry::for_memory(memory, 0);
    const uint64_t first = geometry.arena_offset();
    EXPECT_TRUE(geometry.in_arena(first, memory));
    EXPECT_FALSE(geometry.in_arena(first, memory + 1));
    EXPECT_FALSE(geometry.in_arena(first - 1, 1));
    EXPECT_FALSE(geometry.in_arena(first + 1, UINT64_MAX));
    EXPECT_FALSE(geometry.in_arena(UINT64_MAX, 2));
    EXPECT_FALSE(geometry.is_stamp(geometry.heap_offset(0)));
    EXPECT_LE(geometry.heap_bytes / 4, uint64_t{1} << 32);
  }
}

}  // namespace
}  // namespace leasehold::segment
