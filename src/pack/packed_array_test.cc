#include "pack/packed_array.h"

#include <gtest/gtest.h>

#include <cstring>
#include <functional>
#include <random>
#include <vector>

#include "pack/narrowing.h"

namespace leasehold::pack {
namespace {

using Array = std::vector<std::byte>;

Array array_of(size_t count, size_t width, const std::function<uint64_t(size_t)>& value_at) {
  Array array(count * width);
  for (size_t i = 0; i < count; ++i) {
    const uint64_t value = value_at(i);
    std::memcpy(&array[i * width], &value, width);
  }
  return array;
}

// Empty if it is left as it is.
Array packed_form(const Array& array, Method method) {
  Array packed(room_to_pack(array.size()));
  packed.resize(pack(array, method, packed).value_or(0));
  if (packed.empty()) return packed;
  EXPECT_LE(array.size(), packed.size() * kMostGrowth);
  Array back(array.size(), std::byte{0x55});
  EXPECT_TRUE(unpack(packed, back).ok());
  EXPECT_TRUE(back == array);
  return packed;
}

void expect_all_agree(const Array& array, size_t width) {
  std::vector<Array> forms;
  for (const Narrowing& each : narrowings()) {
    Array& narrowed = forms.emplace_back(array.size() + 8);
    narrowed.resize(each.narrow(array, width, narrowed).value());
    Array back(array.size(), std::byte{0x55});
    ASSERT_TRUE(each.widen(narrowed, width, back));
    ASSERT_TRUE(back == array && narrowed == forms.front());
    Array cut(narrowed.begin(), narrowed.end() - 1);
    ASSERT_FALSE(each.widen(cut, width, back));
    ASSERT_FALSE(each.narrow(array, width, cut));
  }
}

TEST(Narrowing, EveryRangeComesBackOnEveryProcessorAlsoAcrossTheEndsOfItsType) {
  std::mt19937_64 random(1);
  for (const size_t width : {1, 2, 4, 8}) {
    for (size_t bits = 0; bits <= 8 * width; ++bits) {
      const uint64_t mask = bits == 0 ? 0 : UINT64_MAX >> (64 - bits);
      const uint64_t sign = uint64_t{1} << (8 * width - 1);
      for (const uint64_t base : {uint64_t{0}, -mask / 2, sign - mask / 2, random()}) {
        for (const size_t count : {1, 7, 9, 100, 255, 256, 257, 700}) {
          SCOPED_TRACE(testing::Message() << width << " " << bits << " " << base << " " << count);
          expect_all_agree(array_of(count, width, [&](size_t) { return base + (random() & mask); }),
                           width);
          expect_all_agree(
              array_of(count, width,
                       [&](size_t i) { return base + i + (i % 5 == 2 ? random() & mask : 0); }),
              width);
          expect_all_agree(array_of(count, width, [&](size_t i) { return base + i % 2 * mask; }),
                           width);
        }
      }
    }
  }
}

TEST(PackedArray, IdsLabelsMasksAndPositionsTakeTheBitsThatTheyNeed) {
  constexpr size_t kCount = 100'000;
  std::mt19937_64 random(2);
  const auto bits_each = [](const std::function<uint64_t(size_t)>& value_at) {
    const size_t size = packed_form(array_of(kCount, 8, value_at), {8}).size();
    return size == 0 ? 64 : 8.0 * size / kCount;
  };
  EXPECT_LT(bits_each([&](size_t) { return random() % 151'936; }), 18.5);
  EXPECT_LT(bits_each([&](size_t i) { return i % 9 == 0 ? -100 : random() % 151'936; }), 18.5);
  EXPECT_LT(bits_each([](size_t i) { return i % 5000 < 3000; }), 0.5);
  EXPECT_LT(bits_each([](size_t i) { return i % 5000; }), 1.0);
}

TEST(PackedArray, WhatWouldNotSaveAQuarterIsLeftAsItIs) {
  std::mt19937_64 random(3);
  for (const size_t count : {0, 1, 1000, 1'000'000}) {
    const Array noise = array_of(count, 4, [&](size_t) { return random() % (1 << 26); });
    EXPECT_TRUE(packed_form(noise, {4}).empty());
    EXPECT_TRUE(packed_form(noise, {4, true}).empty());
    EXPECT_TRUE(packed_form(Array(count), {}).empty());
  }
}

TEST(PackedArray, SectionsOfNoiseZerosAndRepeatsComeBackByEveryMethod) {
  std::mt19937_64 random(4);
  const Array mixed = array_of(200'001, 8, [&](size_t i) {
    return i < 40'000 ? random() : i < 150'000 ? 0 : i % 100 * 12'345;
  });
  for (const size_t width : {1, 2, 4, 8}) {
    EXPECT_LT(packed_form(mixed, {width, true}).size(), packed_form(mixed, {width}).size());
    EXPECT_FALSE(packed_form(Array(1 << 20), {width, true}).empty());
  }
  EXPECT_FALSE(packed_form(mixed, {0, true}).empty());
  EXPECT_FALSE(packed_form(Array(1 << 20), {0, true}).empty());
}

TEST(PackedArray, ACutOrLongerFormOrAnotherSizeIsRefused) {
  for (const Method method : {Method{8}, Method{8, true}, Method{0, true}}) {
    Array array = array_of(1024, 8, [](size_t i) { return i % 16 * 999; });
    Array packed = packed_form(array, method);
    for (size_t size = 0; size < packed.size(); ++size)
      EXPECT_FALSE(unpack(Bytes(packed).first(size), array).ok());
    for (const size_t size : {0, 4096, 8184, 8191, 8200}) {
      Array other(size);
      EXPECT_FALSE(unpack(packed, other).ok());
    }
    packed.emplace_back();
    EXPECT_FALSE(unpack(packed, array).ok());
  }
}

}  // namespace
}  // namespace leasehold::pack
