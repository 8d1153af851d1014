#include "base/checksum.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/fd.h"

namespace leasehold {
namespace {

uint32_t bitwise_crc32c(Bytes bytes) {
  uint32_t crc = ~0U;
  for (const std::byte byte : bytes) {
    crc ^= std::to_integer<uint32_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * 0x82F63B78);
  }
  return ~crc;
}

std::vector<std::byte> noise(size_t size) {
  std::mt19937 random(size);
  std::vector<std::byte> bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

TEST(Checksum, IsTheStandardCrc32c) {
  EXPECT_EQ(crc32c({}), 0U);
  EXPECT_EQ(crc32c(as_bytes("123456789")), 0xE3069283);
  EXPECT_EQ(crc32c(as_bytes("6789"), crc32c(as_bytes("12345"))), 0xE3069283);
}

TEST(Checksum, OfEachShortLengthIsTheStandardOne) {
  for (size_t size = 0; size < 300; ++size)
    ASSERT_EQ(crc32c(noise(size)), bitwise_crc32c(noise(size)));
}

TEST(Checksum, CopyingIsExactAtEverySizeAndAlignment) {
  const std::vector<std::byte> source = noise(kChunkSize + 200);
  for (size_t size = 0; size <= kChunkSize; size += 1 + size / 600 * 97) {
    for (const Reuse reuse : {Reuse::kSoon, Reuse::kLater}) {
      const Bytes before = Bytes(source).first(size % 67);
      const Bytes from = Bytes(source).subspan(before.size(), size);
      const size_t shift = size * 7 % 64;
      std::vector<std::byte> expected(size + 128, std::byte{0x55});
      std::vector<std::byte> copy = expected;
      std::copy(from.begin(), from.end(), &expected[shift]);
      ASSERT_EQ(copy_and_crc32c(&copy[shift], from, crc32c(before), reuse),
                bitwise_crc32c(Bytes(source).first(before.size() + size)));
      ASSERT_TRUE(copy == expected) << size << " bytes";
    }
  }
}

TEST(Checksum, EveryWayOfCopyingThatThisProcessorHasIsExact) {
  const std::vector<std::byte> source = noise(kChunkSize);
  for (const Copier copier : copiers()) {
    for (size_t size = 512; size < 12 * kKiB; size += 61) {
      const Bytes from = Bytes(source).subspan(size % 67, size);
      std::vector<std::byte> expected(size + 128, std::byte{0x55});
      std::vector<std::byte> copy = expected;
      std::copy(from.begin(), from.end(), &expected[size % 64]);
      ASSERT_EQ(copier(&copy[size % 64], from, crc32c(Bytes(source).first(size % 67)),
                       size % 3 == 0 ? Reuse::kSoon : Reuse::kLater, source.data()),
                bitwise_crc32c(Bytes(source).first(size % 67 + size)));
      ASSERT_TRUE(copy == expected) << size << " bytes";
    }
  }
}

TEST(Checksum, CopyingReadsNothingPastItsSourceNorAtTheAddressThatComesNext) {
  const size_t kReadable = 4 * kPageSize;
  const Mapping pages =
      map_memory(2 * kReadable, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  std::byte* end = pages.get() + kReadable;
  ASSERT_EQ(mprotect(end, kReadable, PROT_NONE), 0);
  const std::vector<std::byte> source = noise(kReadable);
  std::copy(source.begin(), source.end(), pages.get());
  for (size_t size = 1; size <= kReadable; size += 509) {
    for (const std::byte* next : {end + kPageSize, static_cast<std::byte*>(nullptr)}) {
      const Bytes from(end - size, size);
      std::vector<std::byte> copy(size);
      ASSERT_EQ(copy_and_crc32c(copy.data(), from, 0, Reuse::kSoon, next), bitwise_crc32c(from));
      ASSERT_TRUE(std::equal(from.begin(), from.end(), copy.begin()));
    }
  }
}

TEST(Checksum, ADigestDoesNotDependOnHowTheValueIsSplit) {
  for (const size_t size : {size_t{0}, size_t{1}, kChunkSize, kChunkSize + 1, 3 * kChunkSize}) {
    const std::vector<std::byte> value = noise(size);
    std::vector<uint32_t> checksums;
    for (size_t at = 0; at < size; at += kChunkSize) {
      checksums.push_back(crc32c(Bytes(value).subspan(at, std::min(kChunkSize, size - at))));
    }
    ASSERT_EQ(checksums.size(), chunk_count(size));
    for (const size_t cut : {size_t{0}, size / 3, size / 2, size}) {
      const std::vector<Bytes> parts{Bytes(value).first(cut), {}, Bytes(value).subspan(cut)};
      Chunker chunker;
      for (const Bytes part : parts) chunker.add(part);
      EXPECT_EQ(chunker.digest(), digest_of(checksums)) << size << " cut at " << cut;
    }
  }
}

}  // namespace
}  // namespace leasehold
