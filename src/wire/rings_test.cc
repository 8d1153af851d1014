#include "wire/rings.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cstring>
#include <random>

#include "base/units.h"

namespace leasehold::wire {
namespace {

class RingsTest : public testing::Test {
 protected:
  // Each side gives how many bytes it moved. Every 8 bytes of the stream are their own position.
  uint64_t write(uint64_t size) {
    std::vector<uint64_t> words(size / sizeof(uint64_t));
    for (size_t i = 0; i < words.size(); ++i) words[i] = written_ + i * sizeof(uint64_t);
    const iovec part{words.data(), words.size() * sizeof(uint64_t)};
    const uint64_t taken = client_.write({&part, 1}).value();
    written_ += taken;
    return taken;
  }

  uint64_t read() {
    const Bytes bytes = node_.peek().value();
    for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, &bytes[at], sizeof word);
      wrong_words_ += word == read_ + at ? 0 : 1;
    }
    node_.consume(bytes.size());
    read_ += bytes.size();
    return bytes.size();
  }

  uint64_t memory() const {
    struct stat status {};
    fstat(file_.get(), &status);
    return status.st_blocks * 512;
  }

  Fd file_ = *Rings::create();
  Rings client_ = *Rings::map(file_, Side::kClient);
  Rings node_ = *Rings::map(file_, Side::kNode);
  uint64_t written_ = 0;
  uint64_t read_ = 0;
  uint64_t wrong_words_ = 0;
};

TEST_F(RingsTest, BytesComeInOrderThroughWrapsAndFreshStarts) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int step = 0; step < 200; ++step) {
    const uint64_t room = Rings::kRequestBytes - (written_ - read_);
    const uint64_t size = random() % (uint64_t{8} << random() % 21) / 8 * 8;
    ASSERT_EQ(write(size), std::min(size, room));
    for (uint64_t reads = random() % 8; reads > 0; --reads) read();
  }
  while (read() > 0) {
  }
  EXPECT_EQ(read_, written_);
  EXPECT_GT(read_, 4 * Rings::kRequestBytes);
  EXPECT_EQ(wrong_words_, 0U);
}

TEST_F(RingsTest, ARingTakesTheMemoryOfItsBacklog) {
  while (written_ < 2 * Rings::kRequestBytes) {
    write(40 * kKiB);
    ASSERT_EQ(read(), 40 * kKiB);
  }
  EXPECT_EQ(wrong_words_, 0U);
  if (memory() % (2 * kMiB) == 0) GTEST_SKIP() << "shared memory has huge pages here";
  EXPECT_LE(memory(), 256 * kKiB);
}

}  // namespace
}  // namespace leasehold::wire
