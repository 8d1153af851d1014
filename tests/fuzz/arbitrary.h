// Makes any message from a fuzzer's input. Its names and numbers are mostly from a few, so that
// requests meet each other's jobs, queues, locks and items.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/single_keys.h"
#include "wire/item_key.h"
#include "wire/load_messages.h"
#include "wire/marker.h"

namespace leasehold::wire {

inline constexpr std::string_view kFuzzedJob = "j/";

class Arbitrary {
 public:
  explicit Arbitrary(FuzzedDataProvider& input) : input_(input) {}

  // It may come again in any later field.
  void remember(uint64_t number) { numbers_.push_back(number); }
  std::string_view text() { return texts().at(below(texts().size())); }

  template <typename T>
  T make() {
    T message{};
    fill(message);
    return message;
  }
  template <typename... Fields>
  void operator()(Fields&... fields) {
    (fill(fields), ...);
  }

 private:
  static const std::vector<std::string>& texts() {
    constexpr std::string_view kQueue = "j/q";
    const auto with_readers = [&](std::string_view part, Addition addition) {
      return PartKey{kQueue, "i", part, 1, 1, 0, false, "a,b", addition}.text();
    };
    const auto with_one_copy = [] {
      std::string key = std::string(kFuzzedJob).append(kSingleEndingSize, 'p');
      end_in_single_partition(key, kPartitions, {});
      return key;
    };
    static const std::string item = ItemKey{kQueue, 1, 1}.in(1, Hashing::kByGroup);
    static const std::vector<std::string> all{
        std::string(kQueue),
        std::string(kFuzzedJob),
        "",
        "j/a",
        std::string(kFuzzedJob).append(kLoadMark),
        queue_prefix(kQueue),
        item,
        ItemKey{kQueue, 2, 2}.in(1, Hashing::kByGroup),
        standby_key(item, 2, Hashing::kByGroup),
        PartKey{kQueue, "i", "x", 2, 1}.text(),
        PartKey{kQueue, "i", "y", 2, 2}.text(),
        PartKey{kQueue, "i", "z", 1, 1}.text(),
        with_readers("x", {}),
        with_readers("y", {Addition::Kind::kStaged, 0, 1, 1, 1}),
        with_readers("z", {Addition::Kind::kGoesOn, 0, 1, 1, 1}),
        with_readers("", {Addition::Kind::kDone, 1, 2}),
        PartKey::end_mark(kQueue, AssemblyId::of(kQueue, "i"), Addition::Kind::kDropped, 0).text(),
        ticket_key(kQueue, "a", AssemblyId::of(kQueue, "i"), 0),
        lane_name(kQueue, "a"),
        ReaderName{kQueue, "a", "a,b"}.text(),
        ReaderName{kQueue, "b", "a,b", {{"z", true}}}.text(),
        seal_key(kQueue, AssemblyId::of(kQueue, "i")),
        ReservationKey{kQueue, "i", 1, kKiB, 1}.text(),
        ReservationKey{kQueue, "k", 2, kKiB, 2, true}.text(),
        PartKey{.queue = kQueue, .item = "k", .name = "x", .parts = 1, .single = true}.text(),
        ItemKey{kQueue, 3, 3}.in(kPartitions + 1, Hashing::kByGroup),
        with_one_copy(),
        Marker::of(Marker::Kind::kLoad, kFuzzedJob, 2).key(),
        Marker::of(Marker::Kind::kRemoval, kQueue, 3).key()};
    return all;
  }

  size_t below(size_t limit) { return input_.ConsumeIntegralInRange<size_t>(0, limit - 1); }
  uint64_t number() {
    const size_t which = below(numbers_.size() + 1);
    return which < numbers_.size() ? numbers_[which] : input_.ConsumeIntegral<uint64_t>();
  }

  template <Plain T>
  void fill(T& value) {
    std::string bytes;
    while (bytes.size() < sizeof value) bytes += encode(number());
    std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  }
  template <Message T>
  void fill(T& message) {
    T::fields(message, *this);
  }
  void fill(bool& flag) { flag = input_.ConsumeBool(); }
  void fill(std::string_view& name) { name = text(); }
  void fill(std::string& name) { name = text(); }
  template <typename List, typename = typename List::value_type>
  requires(!Plain<List>) void fill(List& list) {
    for (size_t left = below(3); left > 0; --left) fill(list.emplace_back());
  }

  FuzzedDataProvider& input_;
  std::vector<uint64_t> numbers_{
      0, 1, 2, 3, 5'000'000'000, INT64_MAX, uint64_t{INT64_MAX} + 1, UINT64_MAX};
};

}  // namespace leasehold::wire
